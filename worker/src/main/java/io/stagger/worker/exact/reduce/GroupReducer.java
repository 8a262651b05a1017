package io.stagger.worker.exact.reduce;

import io.stagger.transport.runtime.Cancellable;
import io.stagger.worker.exact.proto.Update;
import io.stagger.worker.exact.state.ShardUpdates;
import io.stagger.worker.exact.state.ShardUpdates.ShardUpdate;
import io.stagger.worker.runtime.Messenger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds one shard of a group's sums in one reduce, forwards the sum to the roots, and relays their
 * updates back.
 *
 * <p>It forwards once every healthy worker of the group has finished its maps, or after a timeout.
 * Later partials follow as further sums over other slices. A backup may duplicate a slice, so it is
 * forwarded on its own for the root to choose.
 *
 * <p>It retains the partials until the round ends. It can therefore remove a lost worker's from its
 * sums, and no other worker sends anything again.
 */
final class GroupReducer {
  private record Contribution(int sender, PartialSums partial) {}

  private final ReduceRouter router;
  private final GroupSumQueue sumQueue;
  private final Fanout upperFanout;
  private final UpdatePublisher publisher;
  private final PartialSender upperLevel;

  /**
   * The partials of workers that are still mapping. If such a worker stopped after they were
   * forwarded, they would overlap the backups that must replace it.
   */
  private final List<Contribution> streamed = new ArrayList<>();

  private final List<Contribution> unsent = new ArrayList<>();
  private final List<Contribution> forwarded = new ArrayList<>();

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
      streamed.add(new Contribution(sender, partial));
      return;
    }
    publisher.addSubscriber(sender);
    if (!partial.isBackup()) {
      unsent.addAll(removeContributions(streamed, sender));
      finishedSenders.set(sender);
    }
    unsent.add(new Contribution(sender, partial));
    forwardReadyPartials();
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

  /**
   * Forgets the partials of {@code sender}, and replaces the forwarded sums if they include any.
   */
  void removePartials(int sender) {
    removeContributions(streamed, sender);
    removeContributions(unsent, sender);
    finishedSenders.clear(sender);
    if (!removeContributions(forwarded, sender).isEmpty()) {
      generation++;
      upperLevel.retractPartials();
      unsent.addAll(0, forwarded);
      forwarded.clear();
    }
    forwardReadyPartials();
  }

  void removeWorker(int lostWorker) {
    publisher.removeSubscriber(lostWorker);
    upperLevel.removeReducer(lostWorker);
    removePartials(lostWorker);
  }

  /** Frees the forwarded partials of a round that is complete. */
  void releasePartials() {
    forwarded.clear();
    upperLevel.releasePartials();
  }

  /** Stops forwarding, since the round has expired. */
  void close() {
    generation++;
    cancelLateTimer();
  }

  private static List<Contribution> removeContributions(List<Contribution> source, int sender) {
    List<Contribution> removed = source.stream().filter(item -> item.sender() == sender).toList();
    source.removeIf(item -> item.sender() == sender);
    return removed;
  }

  private void forwardReadyPartials() {
    for (Iterator<Contribution> pending = unsent.iterator(); pending.hasNext(); ) {
      Contribution next = pending.next();
      if (next.partial().isBackup()) {
        pending.remove();
        forwardSum(List.of(next));
      }
    }
    if (router.getGroupFanout().candidates().intStream().noneMatch(this::isAwaited)) {
      flushPartials();
    } else if (lateTimer == null && !unsent.isEmpty()) {
      lateTimer = router.scheduleLateTimeout(this::flushPartials);
    }
  }

  private boolean isAwaited(int worker) {
    return !finishedSenders.get(worker) && router.isHealthy(worker);
  }

  private void flushPartials() {
    cancelLateTimer();
    if (!unsent.isEmpty()) {
      forwardSum(unsent);
      unsent.clear();
    }
  }

  private void cancelLateTimer() {
    if (lateTimer != null) {
      lateTimer.cancel();
      lateTimer = null;
    }
  }

  private void forwardSum(List<Contribution> contributions) {
    int taskGeneration = generation;
    forwarded.addAll(contributions);
    sumQueue.addShards(
        PartialSums.mergeAll(contributions.stream().map(Contribution::partial).toList()),
        upperFanout,
        sum -> {
          if (taskGeneration == generation) {
            upperLevel.sendPartial(sum);
          }
        });
  }
}
