package io.stagger.worker.exact.reduce;

import io.stagger.worker.exact.proto.Annotations;
import io.stagger.worker.exact.proto.Update;
import io.stagger.worker.exact.reduce.CoverSelector.Cover;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Has one shard updated in one reduce, from sums that cover every slice exactly once. */
final class RootReducer {
  private final ShardOwner<?> owner;
  private final int sliceCount;
  private final ReduceId id;
  private final int role;
  private final UpdatePublisher publisher;
  private final Consumer<Annotations> onCover;

  /** Null once the partials of the current placement cover all slices. */
  private @Nullable CoverSelector selector = new CoverSelector();

  private boolean hasStartedUpdate;

  /** {@code onCover} runs again under each new placement, with that placement's result blocks. */
  RootReducer(
      ReduceRouter router,
      ShardOwner<?> owner,
      int sliceCount,
      ReduceId id,
      int role,
      Consumer<Annotations> onCover) {
    this.owner = owner;
    this.sliceCount = sliceCount;
    this.id = id;
    this.role = role;
    this.onCover = onCover;
    publisher = new UpdatePublisher(router, id, role);
  }

  void onPartial(int sender, PartialSums partial) {
    publisher.addSubscriber(sender);
    if (selector == null) {
      return;
    }
    owner.prepareTotal(id, role);
    selector.addPartial(sender, partial);
    if (selector.getReceivedSliceCount() < sliceCount) {
      return;
    }
    Cover cover = selector.selectCover();
    if (cover.slices().cardinality() == sliceCount) {
      selector = null;
      PartialSums sums = PartialSums.mergeAll(cover.partials());
      startUpdate(sums);
      onCover.accept(sums.annotations());
    }
  }

  void discardPartials(int[] lostWorkers) {
    selector = new CoverSelector();
    publisher.removeSubscribers(lostWorkers);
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
