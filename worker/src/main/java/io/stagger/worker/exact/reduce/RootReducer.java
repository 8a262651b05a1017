package io.stagger.worker.exact.reduce;

import io.stagger.transport.proto.BlockRef;
import io.stagger.worker.exact.proto.Update;
import io.stagger.worker.exact.reduce.CoverSelector.Cover;
import io.stagger.worker.exact.state.ResultBlocks;
import io.stagger.worker.runtime.Topology;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Has one shard updated in one reduce, from sums that cover every slice exactly once. */
final class RootReducer {
  private final Topology topology;
  private final ShardOwner<?> owner;
  private final int sliceCount;
  private final ReduceId id;
  private final int role;
  private final UpdatePublisher publisher;
  private final Consumer<List<BlockRef>> onResultBlocks;

  /** Null once the partials cover all slices, unless they name result blocks. */
  private @Nullable CoverSelector selector = new CoverSelector();

  private boolean hasStartedUpdate;

  /** {@code onResultBlocks} runs for each cover of the last round, since a loss can end one. */
  RootReducer(
      ReduceRouter router,
      Topology topology,
      ShardOwner<?> owner,
      int sliceCount,
      ReduceId id,
      int role,
      Consumer<List<BlockRef>> onResultBlocks) {
    this.topology = topology;
    this.owner = owner;
    this.sliceCount = sliceCount;
    this.id = id;
    this.role = role;
    this.onResultBlocks = onResultBlocks;
    publisher = new UpdatePublisher(router, id, role);
  }

  void onPartial(int sender, PartialSums partial) {
    publisher.addSubscriber(sender);
    if (selector != null) {
      owner.prepareTotal(id, role);
      selector.addPartial(sender, partial);
      updateIfCovered();
    }
  }

  /** The partials of other senders may have been overlapped by those of {@code sender}. */
  void removePartials(int sender) {
    if (selector != null) {
      selector.removePartials(sender);
      updateIfCovered();
    }
  }

  void removeWorker(int lostWorker) {
    publisher.removeSubscriber(lostWorker);
    removePartials(lostWorker);
  }

  private void updateIfCovered() {
    if (selector == null || selector.getReceivedSliceCount() < sliceCount) {
      return;
    }
    Cover cover =
        selector.selectCover(
            sliceCount,
            backup ->
                ResultBlocks.areAvailable(topology, backup.annotations().getResultBlocksList()));
    if (cover.slices().cardinality() == sliceCount) {
      PartialSums sums = PartialSums.mergeAll(cover.partials());
      startUpdate(sums);
      if (sums.annotations().getLastRound()) {
        onResultBlocks.accept(sums.annotations().getResultBlocksList());
      } else {
        selector = null;
      }
    }
  }

  private void startUpdate(PartialSums sums) {
    if (hasStartedUpdate) {
      return;
    }
    hasStartedUpdate = true;
    Update.Builder header =
        Update.newBuilder()
            .setRoleHints(sums.annotations().getRoleHints())
            .setHasCache(sums.annotations().getHasCache());
    owner.updateShard(id, role, sums.shards(), update -> publisher.publishUpdate(header, update));
  }
}
