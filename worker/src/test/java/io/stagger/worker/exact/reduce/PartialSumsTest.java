package io.stagger.worker.exact.reduce;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.stagger.worker.exact.proto.Annotations;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartialSumsTest {
  @Test
  void rejectsASumThatCoversASliceTwice() {
    List<PartialSums> partials = List.of(createPartial(0b011), createPartial(0b110));

    assertThatIllegalStateException()
        .isThrownBy(() -> PartialSums.mergeAll(partials))
        .withMessageContaining("{1}");
  }

  @Test
  void aMessageCarriesExactlyTheCoveredSlices() {
    for (long sliceMask = 0; sliceMask < 1 << 10; sliceMask++) {
      PartialSums sent = createPartial(sliceMask);

      PartialSums received =
          PartialSums.fromMessage(
              sent.createHeader(new ReduceId(1, false)), ByteBuffer.allocate(0));

      assertThat(received.slices()).isEqualTo(sent.slices());
    }
  }

  private static PartialSums createPartial(long sliceMask) {
    return new PartialSums(
        BitSet.valueOf(new long[] {sliceMask}),
        false,
        false,
        Annotations.getDefaultInstance(),
        List.of());
  }
}
