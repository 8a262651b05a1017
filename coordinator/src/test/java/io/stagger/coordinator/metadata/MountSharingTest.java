package io.stagger.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.transport.proto.MountTable;
import io.stagger.transport.proto.WorkerInfo;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MountSharingTest {
  private static final WorkerRecord PRESENT =
      createWorker("present", Map.of("/local", 1L, "/a", 10L, "/a/nested", 11L, "/b", 20L));

  @Test
  void aPathIsSharedOnlyIfEveryAbsentHostHasAMembersMount() {
    List<WorkerRecord> workers =
        List.of(
            PRESENT,
            createWorker("first", Map.of("/local", 2L, "/a", 10L, "/b", 20L)),
            createWorker("second", Map.of("/local", 3L, "/a", 10L, "/b", 4L)));

    assertThat(MountSharing.compareMounts(workers, Set.of("first", "second")))
        .isEqualTo(Map.of("/local", false, "/a", true, "/a/nested", false, "/b", false));
  }

  @Test
  void aHostThatHasReportedNoMountsSharesNothing() {
    WorkerRecord unreported = createWorker("absent", Map.of()).toBuilder().clearMounts().build();

    assertThat(MountSharing.compareMounts(List.of(PRESENT, unreported), Set.of("absent")))
        .isEqualTo(Map.of("/", false));
  }

  private static WorkerRecord createWorker(String host, Map<String, Long> identitiesByPath) {
    return WorkerRecord.newBuilder()
        .setInfo(WorkerInfo.newBuilder().setHost(host))
        .setUp(host.equals("present"))
        .setMounts(MountTable.newBuilder().putAllIdentitiesByPath(identitiesByPath))
        .build();
  }
}
