package io.stagger.worker.exact.reduce;

import io.stagger.transport.runtime.Cancellable;
import io.stagger.worker.exact.proto.Update;
import io.stagger.worker.exact.state.ShardUpdates;
import io.stagger.worker.exact.state.ShardUpdates.ShardUpdate;
import io.stagger.worker.runtime.Messenger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Adds one shard of a group's sums in one reduce, forwards the sum to the roots, and relays their
 * updates back.
 *
 * <p>It forwards once every healthy worker of the group has finished its maps, or after a timeout.
 * Later partials follow as further sums over other slices. A backup may duplicate a slice, so it is
 * forwarded on its own for the root to choose.
 */
final class GroupReducer {
  private final ReduceRouter router;
  private final GroupSumQueue sumQueue;
  private final Fanout upperFanout;
  private final UpdatePublisher publisher;
  private final PartialSender upperLevel;
  private final List<PartialSums> unsentPartials = new ArrayList<>();

  /**
   * The partials of workers that are still mapping. If such a worker stopped after they were
   * forwarded, they would overlap the backups that must replace it.
   */
  private final Map<Integer, List<PartialSums>> streamedBySender = new HashMap<>();

  private final BitSet finishedSenders = new BitSet();

  /** Null once the updates are published. */
  private @Nullable ShardUpdates rootUpdates;

  private @Nullable Cancellable lateTimer;

  /** Changes whenever the partials that are being added become obsolete. */
  private int generation;

  GroupReducer(ReduceRouter router, GroupSumQueue sumQueue, ReduceId id, int role) {
    this.router = router;
    this.sumQueue = sumQueue;
    upperFanout = router.createRootFanout(role);
    publisher = new UpdatePublisher(router, id, role);
    upperLevel = new PartialSender(router, upperFanout, id);
    rootUpdates = new ShardUpdates(upperFanout.shardCount());
  }

  PartialSender getUpperLevel() {
    return upperLevel;
  }

  void onPartial(int sender, PartialSums partial) {
    if (partial.isStreamed()) {
      streamedBySender.computeIfAbsent(sender, _ -> new ArrayList<>()).add(partial);
      return;
    }
    publisher.addSubscriber(sender);
    if (partial.isBackup()) {
      forwardSum(List.of(partial));
    } else {
      unsentPartials.addAll(Objects.requireNonNullElse(streamedBySender.remove(sender), List.of()));
      unsentPartials.add(partial);
      if (lateTimer == null) {
        lateTimer = router.scheduleLateTimeout(this::flushPartials);
      }
    }
    finishedSenders.set(sender);
    if (router.getGroupFanout().candidates().intStream().noneMatch(this::isAwaited)) {
      flushPartials();
    }
  }

  void onRootUpdate(ShardUpdate update) {
    int root = update.header().getRole() - upperFanout.firstRole();
    if (rootUpdates == null || !rootUpdates.addUpdate(root, update)) {
      return;
    }
    List<ShardUpdate> updates = rootUpdates.listUpdates();
    rootUpdates = null;
    Update.Builder header = updates.getFirst().header().toBuilder().clearByteCounts();
    updates.forEach(part -> header.addByteCounts(part.payload().remaining()));
    publisher.publishUpdate(
        header, Messenger.concatenateBuffers(updates.stream().map(ShardUpdate::payload).toList()));
  }

  /** Forgets all partials, so that no sum of this placement is sent under a later one. */
  void discardPartials(int[] lostWorkers) {
    generation++;
    cancelLateTimer();
    unsentPartials.clear();
    streamedBySender.clear();
    finishedSenders.clear();
    upperLevel.releasePartials();
    publisher.removeSubscribers(lostWorkers);
  }

  private boolean isAwaited(int worker) {
    return !finishedSenders.get(worker) && router.isHealthy(worker);
  }

  private void flushPartials() {
    if (!unsentPartials.isEmpty()) {
      cancelLateTimer();
      forwardSum(unsentPartials);
      unsentPartials.clear();
    }
  }

  private void cancelLateTimer() {
    if (lateTimer != null) {
      lateTimer.cancel();
      lateTimer = null;
    }
  }

  private void forwardSum(List<PartialSums> partials) {
    int taskGeneration = generation;
    sumQueue.addShards(
        PartialSums.mergeAll(partials),
        upperFanout,
        sum -> {
          if (taskGeneration == generation) {
            upperLevel.sendPartial(sum);
          }
        });
  }
}
