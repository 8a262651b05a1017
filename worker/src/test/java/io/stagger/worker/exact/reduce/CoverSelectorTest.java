package io.stagger.worker.exact.reduce;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.worker.exact.proto.Annotations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CoverSelectorTest {
  @Test
  void backupFillsOnlyAGap() {
    CoverSelector selector = new CoverSelector();
    selector.addPartial(2, createPartial(true, 1));
    selector.addPartial(2, createPartial(true, 2));
    selector.addPartial(3, createPartial(true, 2));
    selector.addPartial(1, createPartial(false, 0, 1));
    assertThat(listCoveredSlices(selector, 3)).containsExactlyInAnyOrder(0, 1, 2);
  }

  @Test
  void substituteReplacesTheLargerSumOfItsPredecessor() {
    CoverSelector selector = new CoverSelector();
    selector.addPartial(1, createPartial(false, 0, 1, 2));
    selector.addPartial(2, createPartial(false, 2, 3));
    assertThat(listCoveredSlices(selector, 4)).containsExactlyInAnyOrder(2, 3);
    selector.addPartial(2, createPartial(false, 0, 1));
    assertThat(listCoveredSlices(selector, 4)).containsExactlyInAnyOrder(0, 1, 2, 3);
  }

  @Test
  void usesASeriesWhoseDuplicateIsReplacedLater() {
    CoverSelector selector = new CoverSelector();
    selector.addPartial(1, createPartial(false, 0, 1, 2));
    selector.addPartial(2, createPartial(false, 0, 1));
    selector.addPartial(3, createPartial(false, 2, 3));
    assertThat(listCoveredSlices(selector, 4)).containsExactlyInAnyOrder(0, 1, 2, 3);
  }

  @Test
  void findsTheBackupsThatFillAGapAmongOverlappingOnes() {
    CoverSelector selector = new CoverSelector();
    selector.addPartial(1, createPartial(true, 0, 1, 2));
    selector.addPartial(1, createPartial(true, 4, 5));
    selector.addPartial(2, createPartial(true, 0, 1));
    selector.addPartial(2, createPartial(true, 4));
    assertThat(listCoveredSlices(selector, 6)).isEmpty();
    selector.addPartial(3, createPartial(true, 2, 3));
    assertThat(listCoveredSlices(selector, 6)).containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5);
  }

  @Test
  void coversNoSliceTwiceInAnyOrderOfArrival() {
    Random random = new Random(1);
    for (int trial = 0; trial < 300; trial++) {
      List<Map.Entry<Integer, PartialSums>> arrivals = new ArrayList<>();
      for (int sender = 0; sender < 3; sender++) {
        int[] partialOfSlice = random.ints(12, 0, 5).toArray();
        for (int index : new int[] {0, 1, 2}) {
          int[] slices =
              IntStream.range(0, 12).filter(slice -> partialOfSlice[slice] == index).toArray();
          arrivals.add(Map.entry(sender, createPartial(false, slices)));
          arrivals.add(Map.entry(sender, createPartial(true, random.nextInt(12))));
        }
      }
      Collections.shuffle(arrivals, random);
      CoverSelector selector = new CoverSelector();
      for (Map.Entry<Integer, PartialSums> arrival : arrivals) {
        selector.addPartial(arrival.getKey(), arrival.getValue());
        assertThat(listCoveredSlices(selector, 12))
            .containsExactlyInAnyOrder(
                selector.selectCover(12, _ -> true).slices().stream().toArray());
      }
    }
  }

  private static int[] listCoveredSlices(CoverSelector selector, int sliceCount) {
    return selector.selectCover(sliceCount, _ -> true).partials().stream()
        .flatMapToInt(partial -> partial.slices().stream())
        .toArray();
  }

  private static PartialSums createPartial(boolean isBackup, int... slices) {
    BitSet bits = new BitSet();
    IntStream.of(slices).forEach(bits::set);
    return new PartialSums(bits, isBackup, false, Annotations.getDefaultInstance(), List.of());
  }
}
