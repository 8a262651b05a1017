package io.stagger.worker.exact;

import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.exact.proto.Signal;
import io.stagger.worker.exact.state.GlobalSums;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.FailureDetector;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.TaskExecutor.Priority;
import io.stagger.worker.runtime.Topology;
import java.util.random.RandomGenerator;

/**
 * Brings a worker that missed a total up to date with the round state of a worker that is ahead. A
 * total is missed after a long pause, or when a reducer fails after replying to only some workers.
 */
final class SnapshotExchange<M> {
  private static final int TIMEOUTS_PER_RETRY = 3;

  private final Topology topology;
  private final FailureDetector detector;
  private final TaskExecutor executor;
  private final RandomGenerator random;
  private final Channel<ExactMessage.Builder> channel;
  private final GlobalSums<M> sums;
  private int round;
  private int newestRound;
  private int newestWorker;
  private int waitTicks;
  private int retryTicks;

  SnapshotExchange(
      Topology topology,
      FailureDetector detector,
      TaskExecutor executor,
      RandomGenerator random,
      Channel<ExactMessage.Builder> channel,
      GlobalSums<M> sums) {
    this.topology = topology;
    this.detector = detector;
    this.executor = executor;
    this.random = random;
    this.channel = channel;
    this.sums = sums;
  }

  void startRound(int round) {
    this.round = round;
    waitTicks = 0;
    retryTicks = 0;
  }

  void recordPeerRound(int worker, int workerRound) {
    if (workerRound >= newestRound || !detector.isResponsive(newestWorker)) {
      newestRound = workerRound;
      newestWorker = worker;
    }
  }

  /** Called on each tick until this worker has the round's total. */
  void onTick(boolean isWaiting) {
    int timeoutTicks = detector.getTimeoutTicks();
    if (newestRound <= round) {
      // The only workers that are ahead may be ones with which this worker exchanges nothing.
      if (isWaiting && ++retryTicks >= TIMEOUTS_PER_RETRY * timeoutTicks) {
        retryTicks = 0;
        requestSnapshot(random.nextInt(topology.getWorkerCount()));
      }
      return;
    }
    detector.probeIfSilent(newestWorker);
    // If a worker is ahead while this one still maps, backups have completed the round.
    boolean mayGetTotal = isWaiting && newestRound == round + 1;
    if (++waitTicks > (mayGetTotal ? timeoutTicks : 0)) {
      waitTicks = -TIMEOUTS_PER_RETRY * timeoutTicks;
      requestSnapshot(
          detector.isResponsive(newestWorker)
              ? newestWorker
              : random.nextInt(topology.getWorkerCount()));
    }
  }

  void onRequest(int worker, int workerRound) {
    if (workerRound < round) {
      executor.submitTask(
          Priority.URGENT,
          "encode snapshot",
          sums::encodeSnapshot,
          snapshot ->
              channel.send(
                  worker,
                  ExactMessage.newBuilder().setSnapshot(snapshot.header()),
                  snapshot.payload()));
    }
  }

  private void requestSnapshot(int worker) {
    channel.send(worker, ExactMessage.newBuilder().setSnapshotRequest(Signal.getDefaultInstance()));
  }
}
