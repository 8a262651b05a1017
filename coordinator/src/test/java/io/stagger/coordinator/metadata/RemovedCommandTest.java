package io.stagger.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.Snapshot;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays commands that only the logs of earlier releases have. */
class RemovedCommandTest {
  /** Fields 60 and 66 with the lost disk of host "a", and field 62 with the cloned disk 7. */
  @ParameterizedTest
  @ValueSource(strings = {"e203050a030a0161", "9204050a030a0161", "f1030700000000000000"})
  void succeedsAndChangesOnlyTheStateVersion(String encodedCommand)
      throws InvalidProtocolBufferException {
    var state = new ClusterState();
    Snapshot before = state.toSnapshot();
    LogEntry entry =
        LogEntry.newBuilder()
            .mergeFrom(HexFormat.of().parseHex(encodedCommand))
            .setFormatVersion(ClusterState.FORMAT_VERSION)
            .build();

    assertThat(new EntryApplier(state).applyEntry(entry).getErrorCode()).isEmpty();

    assertThat(state.toSnapshot())
        .isEqualTo(before.toBuilder().setStateVersion(before.getStateVersion() + 1).build());
  }
}
