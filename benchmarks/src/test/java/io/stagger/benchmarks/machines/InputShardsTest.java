package io.stagger.benchmarks.machines;

import static io.stagger.benchmarks.machines.InputShards.PARTS_PER_SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InputShardsTest {
  @Test
  void spreadsTheFilesOfALostMachineOverManyOthers() {
    BitSet liveWorkers = new BitSet();
    liveWorkers.set(0, 800);
    liveWorkers.clear(7);
    int[] firstCopyCounts = new int[800];
    for (int part = 0; part < 800 * PARTS_PER_SHARD; part++) {
      int[] holders = InputShards.streamHolders(part, 800, liveWorkers, 2).toArray();
      assertThat(holders).hasSize(2).doesNotHaveDuplicates().doesNotContain(7);
      firstCopyCounts[holders[0]]++;
    }
    assertThat(IntStream.of(firstCopyCounts).max()).hasValue(PARTS_PER_SHARD + 1);
  }
}
