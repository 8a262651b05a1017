package io.stagger.worker.stage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkQueueTest {
  private static final int[] THIEVES = {1, 2, 3, 4, 5};

  private final List<Integer> grantSizes = new ArrayList<>();
  private final List<Integer> notifiedPeers = new ArrayList<>();

  @Test
  void aWorkerFarBehindGrantsItsTasksInOneRequestOfEachThief() {
    requestFromEachThief(1);

    assertThat(grantSizes).containsExactly(3, 3, 3, 3, 3);
    assertThat(notifiedPeers).containsExactly(1, 2, 3, 4, 5);
  }

  @Test
  void aWorkerThatIsNearlyDoneGrantsSingleTasks() {
    requestFromEachThief(13);

    assertThat(grantSizes).containsExactly(1, 1, 1, 0, 0);
  }

  private void requestFromEachThief(int startedTaskCount) {
    var queue =
        new WorkQueue<>(
            IntStream.range(0, 16).boxed().toList(), THIEVES, new int[0], 1, new RecordingPeers());
    for (int index = 0; index < startedTaskCount; index++) {
      queue.requestTask(_ -> {});
    }
    IntStream.of(THIEVES).forEach(queue::onRequest);
  }

  private final class RecordingPeers implements WorkQueue.Peers<Integer> {
    @Override
    public boolean canRunTask(int peer, Integer task) {
      return true;
    }

    @Override
    public void sendRequest(int peer) {
      throw new AssertionError("the queue has no victims");
    }

    @Override
    public void sendGrant(int peer, List<Integer> tasks) {
      grantSizes.add(tasks.size());
    }

    @Override
    public void sendDrained(int peer) {
      notifiedPeers.add(peer);
    }
  }
}
