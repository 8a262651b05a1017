package io.stagger.storage.replication;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.storage.PartialSuccessException;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.transport.runtime.Cancellable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs transfers with the first candidates until enough failure domains have succeeded. For each
 * failed or late transfer it starts another with the next candidate.
 */
abstract class HedgedOperation<R> implements Cancellable, Transfer.Listener<R> {
  private static final Logger LOG = LoggerFactory.getLogger(HedgedOperation.class);
  private static final int MAX_ACTIVE_TRANSFERS = 8;
  private static final int MAX_REPORTED_FAILURES = 4;
  private static final int SILENCE_TIMEOUT_TICKS = 10 * Ticker.TICKS_PER_SECOND;
  private static final int STALL_TIMEOUT_TICKS = 60 * Ticker.TICKS_PER_SECOND;

  private final OperationQueue queue;
  private final List<WorkerInfo> candidates;
  private final int requiredCount;
  private final Consumer<Throwable> onFailure;
  private final BitSet triedCandidates = new BitSet();
  private final List<Transfer<R>> transfers = new ArrayList<>();
  private final List<WorkerInfo> succeededWorkers = new ArrayList<>();
  private final Set<String> succeededDomains = new HashSet<>();
  private final List<String> failures = new ArrayList<>();
  private @Nullable OutOfMemoryError allocationError;
  private int timeoutCount;
  private boolean hedgedForSlowness;
  private boolean finished;

  HedgedOperation(
      OperationQueue queue,
      List<WorkerInfo> candidates,
      int requiredCount,
      Consumer<Throwable> onFailure) {
    this.queue = queue;
    this.candidates = List.copyOf(candidates);
    this.requiredCount = requiredCount;
    this.onFailure = onFailure;
  }

  /** Called when the queue admits the operation. It leads to {@link #startTransfers}. */
  abstract void start();

  abstract Transfer<R> createTransfer(WorkerInfo worker);

  /** Gets the result of the last transfer, and the successful workers in candidate order. */
  abstract void reportResult(R result, List<WorkerInfo> workers);

  /** Returns what the operation does, as in "read block 1_0_2_3". */
  abstract String describeGoal();

  @Override
  public final void cancel() {
    if (!finished) {
      finished = true;
      transfers.forEach(Transfer::close);
      transfers.clear();
      queue.removeOperation(this);
    }
  }

  @Override
  public final void handleSuccess(Transfer<R> transfer, R result) {
    if (!transfers.remove(transfer)) {
      return;
    }
    transfer.close();
    queue.getHistory().recordSuccess(transfer, queue.getEventLoop().nanoTime());
    if (succeededDomains.add(transfer.worker.getFailureDomain())) {
      succeededWorkers.add(transfer.worker);
    }
    if (succeededDomains.size() < requiredCount) {
      startTransfers();
      return;
    }
    cancel();
    succeededWorkers.sort(Comparator.comparingInt(candidates::indexOf));
    reportResult(result, succeededWorkers);
  }

  @Override
  public final void handleFailure(Transfer<R> transfer, String reason) {
    if (transfers.remove(transfer)) {
      transfer.close();
      if (failures.size() < MAX_REPORTED_FAILURES) {
        failures.add(transfer.worker.getNodeId() + ": " + reason);
      }
      startTransfers();
    }
  }

  @Override
  public final void handleException(Transfer<R> transfer, Throwable cause) {
    if (cause instanceof OutOfMemoryError error) {
      allocationError = error;
    }
    handleFailure(transfer, cause.toString());
  }

  final void failOperation(Throwable cause) {
    if (!finished) {
      cancel();
      onFailure.accept(cause);
    }
  }

  /** Starts transfers until enough failure domains have succeeded or are on time. */
  final void startTransfers() {
    if (finished) {
      return;
    }
    long nowNanos = queue.getEventLoop().nanoTime();
    Set<String> coveredDomains = new HashSet<>(succeededDomains);
    for (Transfer<R> transfer : transfers) {
      if (!transfer.late) {
        coveredDomains.add(transfer.worker.getFailureDomain());
      }
    }
    for (int index = triedCandidates.nextClearBit(0);
        index < candidates.size() && coveredDomains.size() < requiredCount && canAddTransfer();
        index = triedCandidates.nextClearBit(index + 1)) {
      WorkerInfo worker = candidates.get(index);
      if (!coveredDomains.contains(worker.getFailureDomain())) {
        triedCandidates.set(index);
        Transfer<R> transfer = createTransfer(worker);
        transfers.add(transfer);
        transfer.startNanos = nowNanos;
        transfer.start();
        transfer.late = transfer.isPeerSilent();
        if (!transfer.late) {
          coveredDomains.add(worker.getFailureDomain());
        }
      }
    }
    if (transfers.isEmpty()) {
      failOperation(
          new StaggerException(
              ErrorCode.UNAVAILABLE,
              "Cannot %s: %d of %d required failure domains succeeded, among %d workers. %s"
                  .formatted(
                      describeGoal(),
                      succeededDomains.size(),
                      requiredCount,
                      candidates.size(),
                      String.join("; ", failures)),
              succeededWorkers.isEmpty()
                  ? allocationError
                  : new PartialSuccessException(succeededWorkers, allocationError)));
    }
  }

  /** Advances the timeouts by one tick, retransmits, and hedges the late transfers. */
  final void checkTransfers() {
    for (Transfer<R> transfer : List.copyOf(transfers)) {
      if (transfer.isPaused()) {
        if (!hedgedForSlowness && transfer.isBlocked()) {
          hedgedForSlowness = true;
          transfer.late = true;
          startTransfers();
        }
        continue;
      }
      boolean isSilent = transfer.isPeerSilent();
      int timeoutTicks = isSilent ? SILENCE_TIMEOUT_TICKS : STALL_TIMEOUT_TICKS;
      transfer.idleTicks++;
      transfer.stalledTicks = transfer.pollQueueProgress() ? 0 : transfer.stalledTicks + 1;
      if (transfer.stalledTicks > timeoutTicks) {
        timeoutCount++;
        handleFailure(transfer, "no progress for " + timeoutTicks / Ticker.TICKS_PER_SECOND + " s");
        continue;
      }
      if (!isSilent && Ticker.isRetransmissionDue(transfer.idleTicks)) {
        transfer.retransmit();
      }
      if (!transfer.late && (isSilent || isFirstSlowTransfer(transfer))) {
        LOG.debug(
            "Hedging the attempt to {}: {} is {}",
            describeGoal(),
            transfer.worker.getNodeId(),
            isSilent ? "silent" : "slow");
        hedgedForSlowness |= !isSilent;
        transfer.late = true;
        startTransfers();
      }
    }
  }

  /** One hedge for slowness bounds the extra load when the judgement is wrong. */
  private boolean isFirstSlowTransfer(Transfer<R> transfer) {
    return !hedgedForSlowness
        && queue.getHistory().isSlow(transfer, requiredCount > 1, queue.getEventLoop().nanoTime());
  }

  /** Timed-out transfers keep their slots, which bounds the duration of the operation. */
  private boolean canAddTransfer() {
    return transfers.size() + timeoutCount < MAX_ACTIVE_TRANSFERS;
  }
}
