package io.stagger.worker.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.worker.input.proto.FileRange;
import io.stagger.worker.input.proto.InputMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitQueueTest {
  private static final int[] THIEVES = {1, 2, 3, 4, 5};

  @Test
  void aMemberFarBehindGrantsItsSplitsInOneRequestOfEachThief() {
    assertThat(listGrantSizes(1)).containsExactly(3, 3, 3, 3, 3);
  }

  @Test
  void aMemberThatIsNearlyDoneGrantsSingleSplits() {
    assertThat(listGrantSizes(13)).containsExactly(1, 1, 1);
  }

  private static List<Integer> listGrantSizes(int startedSplitCount) {
    List<Integer> grantSizes = new ArrayList<>();
    var queue =
        new SplitQueue(
            IntStream.range(0, 16)
                .mapToObj(index -> FileRange.newBuilder().setFileIndex(index).build())
                .toList(),
            THIEVES,
            new int[0],
            1,
            (_, _) -> true,
            (_, message) -> {
              if (message.hasStealGrant()) {
                grantSizes.add(message.getStealGrant().getSplitsCount());
              }
            });
    for (int index = 0; index < startedSplitCount; index++) {
      queue.requestSplit(_ -> {});
    }
    for (int thief : THIEVES) {
      queue.onMessage(thief, InputMessage.newBuilder().setStealRequest(true).build());
    }
    return grantSizes;
  }
}
