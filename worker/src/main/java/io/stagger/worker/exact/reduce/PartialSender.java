package io.stagger.worker.exact.reduce;

import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.exact.proto.Partial;
import it.unimi.dsi.fastutil.ints.Int2IntArrayMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The sending side of one level of one reduce. It scatters partial sums over the reducers of a
 * {@link Fanout}, and retains them, so that a substitute for a silent reducer can get them too.
 */
final class PartialSender {
  /**
   * Workers that exchange no message can disagree on the role hints and the reducers. After this
   * many timeouts of the failure detector without a message of the reduce, each also sends to the
   * default reducers, on which all agree.
   */
  private static final int TIMEOUTS_UNTIL_DEFAULT_ROUTES = 5;

  private final ReduceRouter router;
  private final Fanout fanout;
  private final ReduceId id;
  private final List<PartialSums> partials = new ArrayList<>();
  private final List<Partial> headers = new ArrayList<>();

  /** For each shard, how many of the partials each worker has been sent. */
  private final List<Int2IntMap> sentCounts;

  private int[] reducers = {};
  private int waitTicks;
  private boolean usesDefaultRoutes;

  PartialSender(ReduceRouter router, Fanout fanout, ReduceId id) {
    this.router = router;
    this.fanout = fanout;
    this.id = id;
    sentCounts =
        Stream.<Int2IntMap>generate(Int2IntArrayMap::new).limit(fanout.shardCount()).toList();
  }

  void sendPartial(PartialSums partial) {
    partials.add(partial);
    headers.add(partial.createHeader(id));
    waitTicks = 0;
    usesDefaultRoutes = false;
    updateRoutes();
  }

  /** Sends each shard's current reducer the partials that it lacks. */
  void updateRoutes() {
    reducers = router.assignRoles(fanout, !usesDefaultRoutes);
    for (int offset = 0; offset < reducers.length; offset++) {
      // Workers start at different shards, so that they do not all load one link at a time.
      int shard = (router.getLocalWorker() + offset) % reducers.length;
      int sentCount = sentCounts.get(shard).put(reducers[shard], partials.size());
      for (int index = sentCount; index < partials.size(); index++) {
        sendShard(index, shard);
      }
    }
  }

  /** Called on each tick during which this worker has no work. */
  void onWaitTick() {
    router.probeWorkers(Arrays.stream(reducers));
    if (!usesDefaultRoutes
        && ++waitTicks >= TIMEOUTS_UNTIL_DEFAULT_ROUTES * router.getTimeoutTicks()) {
      usesDefaultRoutes = true;
      updateRoutes();
    }
  }

  /** Restarts the timeout of the routes. */
  void recordProgress() {
    waitTicks = 0;
  }

  /** Has every reducer that received a partial forget it. */
  void retractPartials() {
    for (int shard = 0; shard < sentCounts.size(); shard++) {
      Partial.Builder header =
          Partial.newBuilder()
              .setRound(id.round())
              .setAbsolute(id.isAbsolute())
              .setRole(fanout.firstRole() + shard)
              .setRetraction(true);
      for (Int2IntMap.Entry sent : sentCounts.get(shard).int2IntEntrySet()) {
        if (sent.getIntValue() > 0) {
          router.sendMessage(
              sent.getIntKey(),
              ExactMessage.newBuilder().setPartial(header),
              ByteBuffer.allocate(0));
        }
      }
    }
    releasePartials();
  }

  /** The next worker of a lost reducer's slot has received nothing. */
  void removeReducer(int lostWorker) {
    sentCounts.forEach(counts -> counts.remove(lostWorker));
  }

  /** Frees the partials, which no reducer needs again. */
  void releasePartials() {
    partials.clear();
    headers.clear();
    sentCounts.forEach(Int2IntMap::clear);
  }

  private void sendShard(int index, int shard) {
    PartialSums partial = partials.get(index);
    Partial.Builder header = headers.get(index).toBuilder().setRole(fanout.firstRole() + shard);
    if (shard == 0) {
      header.setAnnotations(partial.annotations());
    }
    ExactMessage.Builder message = ExactMessage.newBuilder().setPartial(header);
    router.sendMessage(reducers[shard], message, partial.shards().get(shard));
  }
}
