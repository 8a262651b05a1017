package io.stagger.benchmarks.page;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PageWorkloadTest {
  @ParameterizedTest
  @CsvSource({
    "128000000000, 4000",
    "16384000000, 512",
    "4000000000, 125",
    "500000000, 16",
    "20000000, 4"
  })
  void keepsTheBaseGraphNear32MillionEdges(long edgeCount, int expectedCopyCount) {
    assertThat(PageWorkload.chooseCopyCount(edgeCount)).isEqualTo(expectedCopyCount);
  }

  @Test
  void refusesAPrimeEdgeCount() {
    assertThatThrownBy(() -> PageWorkload.chooseCopyCount(1_000_003))
        .hasMessageContaining("1000003");
  }

  @ParameterizedTest
  @CsvSource({"6", "31", "32", "250"})
  void keepsEachShardInTwoPoolsAfterALoss(int slotCount) {
    var slots = new BitSet();
    slots.set(0, slotCount);
    slots.clear(3);

    List<List<Integer>> shardHolders = PageWorkload.listShardHolders(slotCount, slots, 2);

    assertThat(shardHolders)
        .hasSize(slotCount)
        .allSatisfy(holders -> {
          assertThat(holders).hasSize(2).doesNotContain(3);
          assertThat(holders).map(PageWorkload::getPoolName).doesNotHaveDuplicates();
        });
  }
}
