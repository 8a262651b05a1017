package io.stagger.worker.dataset;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class IterationMemoryTest {
  @Test
  void aWebGraphOn250WorkersTakesLessThanAGibibyteFor64MillionEdges() {
    long edgeCount = 128_000_000_000L;
    long farRowCount = edgeCount * 11 / 100;

    long byteCount =
        IterationMemory.estimateBytes(5_000_000_000L, edgeCount, farRowCount, false)
            + IterationMemory.estimateRelayBytes(farRowCount, 16);

    // A block alone has more than 2 bytes an edge, and the vertex state as much again.
    assertThat(byteCount).isBetween(4 * edgeCount, (edgeCount / 64_000_000) << 30);
  }

  @Test
  void onlySeveralGroupsNeedRelays() {
    assertThat(IterationMemory.estimateRelayBytes(1000, 1)).isZero();
    assertThat(IterationMemory.estimateRelayBytes(1000, 2)).isPositive();
  }

  @Test
  void largeArraysTakeWholeRegions() {
    // Five arrays of 1.02 MiB take 2 MiB each, and the contributions take 3 MiB.
    assertThat(
            IterationMemory.estimateHeapBytes(133_000, 0)
                + IterationMemory.estimateRegionBytes(133_000))
        .isEqualTo(13 << 20);
    assertThat(IterationMemory.estimateRegionBytes(30_000)).isZero();
  }

  /** A graph that fills a worker of 1.5 GiB with 8 threads has units of about this size. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void regionsAddUnderATenthToTheUnitsOfAWorkerWithManyThreads() {
    long regionBytes =
        IterationMemory.hasHeapRegions(1190 << 20, 8)
            ? IterationMemory.estimateRegionBytes(270_000)
            : 0;

    assertThat(regionBytes).isLessThan(IterationMemory.estimateHeapBytes(270_000, 0) / 10);
  }
}
