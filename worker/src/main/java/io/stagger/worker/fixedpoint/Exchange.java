package io.stagger.worker.fixedpoint;

import static java.util.Objects.requireNonNullElse;

import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.fixedpoint.proto.Coverage;
import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.fixedpoint.proto.Frame;
import io.stagger.worker.fixedpoint.proto.Message;
import io.stagger.worker.fixedpoint.proto.Report;
import io.stagger.worker.fixedpoint.unit.ExchangeMode;
import io.stagger.worker.fixedpoint.unit.Outbox;
import io.stagger.worker.fixedpoint.unit.UnitJob;
import io.stagger.worker.runtime.TaskExecutor;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends this worker's sections, and those that it relays or forwards. A section goes to the slot of
 * this group in its owner's column, and from there to the owner. A target list precedes its first
 * section on each link, so a move or a new worker needs no set-up.
 */
final class Exchange {

  /** Less than this share of a lane's mean residual is not worth a frame. */
  private static final double MIN_RESIDUAL_SHARE = 1.0 / 64;

  private static final double MIN_URGENT_SHARE = 1.0 / 32;

  /** Hops are not evenly spaced, so a lane may get a frame this early. */
  private static final double MIN_HOP_SHARE = 0.7;

  private static final int MAX_WITHHELD_PERIODS = 8;

  /** A frame leaves a rounding remainder that is about this many times smaller than its change. */
  private static final double DRAIN_PASS_FACTOR = 128;

  /** The fixed cost of a message, as the bytes that take as long to send. */
  private static final int MESSAGE_COST_BYTES = 4096;

  /** The part of a link for every n-th unit. One task at a time encodes a lane's frame. */
  private static final class Lane {
    final int peer;
    final LongSet sentLists = new LongOpenHashSet();
    final Queue<Batch> batches = new ArrayDeque<>();

    /** Under the current routes: the destinations of this worker's own changes. */
    int[] units = new int[0];

    int[] urgentUnits = new int[0];

    /** The inboxes that are ready for this lane, and their change with that of {@link #units}. */
    final IntList forwardedUnits = new IntArrayList();

    double pendingChange;

    /** What the last flush has left as negligible beside {@link #flushResidual}. */
    double withheldChange;

    double flushResidual;
    boolean isEncoding;

    int flushCount;
    int drainCount;
    long flushNanos;
    long sendNanos;
    long frameBytes;

    Lane(int peer, long nowNanos) {
      this.peer = peer;
      flushNanos = nowNanos;
      sendNanos = nowNanos;
    }
  }

  /** This worker's part of the counted exchange for one lane. */
  private record Batch(List<Outlet> outlets, int[] units, int unitCount, long token) {}

  private record Plan(Lane lane, Flush flush, Frame frame, double change) {}

  private final Grid grid;
  private final UnitJob job;
  private final EventLoop loop;
  private final TaskExecutor executor;
  private final Links links;
  private final StatusBoard board;
  private final Inboxes inboxes;
  private final UnitTable table;
  private final Runnable onEvent;
  private final int lanesPerLink;

  /** A lane sends the changes for other groups in one of this many frames. */
  private final int groupRounds;

  private final Int2ObjectSortedMap<Lane> lanes = new Int2ObjectAVLTreeMap<>();
  private @Nullable Routes laneRoutes;
  private int activeLaneCount = 1;
  private int neighborLaneCount = 1;
  private int encodingCount;
  private boolean hasDeferredLane;
  private double encodingChange;
  private int batchCount;
  private long changeFrameCount;
  private long exchangeBytes;
  private long certificateBytes;

  Exchange(
      Grid grid,
      UnitJob job,
      EventLoop loop,
      TaskExecutor executor,
      Links links,
      StatusBoard board,
      Inboxes inboxes,
      UnitTable table,
      int groupRounds,
      Runnable onEvent) {
    this.groupRounds = groupRounds;
    this.grid = grid;
    this.job = job;
    this.loop = loop;
    this.executor = executor;
    this.links = links;
    this.board = board;
    this.inboxes = inboxes;
    this.table = table;
    this.onEvent = onEvent;
    lanesPerLink =
        Math.ceilDiv(executor.getThreadCount(), grid.listSlots(grid.getLocalGroup()).length - 1);
  }

  /** With {@code keepsChanges}, the new epoch continues the additive state. */
  void startEpoch(boolean keepsChanges) {
    for (Lane lane : lanes.values()) {
      lane.batches.clear();
      lane.drainCount = 0;
    }
    batchCount = 0;
    changeFrameCount = 0;
    inboxes.clearSections(keepsChanges);
  }

  /** A new worker of {@code slot} has none of the lists. */
  void resetSlot(int slot) {
    for (int index = 0; index < lanesPerLink; index++) {
      Lane lane = lanes.remove(slot * lanesPerLink + index);
      batchCount -= lane == null ? 0 : lane.batches.size();
    }
    laneRoutes = null;
  }

  private int getLaneIndex(int peer, int unit) {
    return peer * lanesPerLink + unit % lanesPerLink;
  }

  private Map<Integer, Lane> getLanes(int peer) {
    return lanes.subMap(peer * lanesPerLink, (peer + 1) * lanesPerLink);
  }

  private Lane getLane(int peer, int unit) {
    return lanes.computeIfAbsent(getLaneIndex(peer, unit), _ -> new Lane(peer, loop.nanoTime()));
  }

  private Map<Lane, IntList> groupUnitsByLane(IntUnaryOperator peerOfUnit) {
    @Nullable IntList[] unitLists = new IntList[grid.getSlotCount() * lanesPerLink];
    Map<Lane, IntList> unitsByLane = new LinkedHashMap<>();
    for (int unit = 0; unit < grid.getUnitCount(); unit++) {
      int peer = peerOfUnit.applyAsInt(unit);
      if (peer >= 0) {
        IntList units = unitLists[getLaneIndex(peer, unit)];
        if (units == null) {
          units = new IntArrayList();
          unitLists[getLaneIndex(peer, unit)] = units;
          unitsByLane.put(getLane(peer, unit), units);
        }
        units.add(unit);
      }
    }
    return unitsByLane;
  }

  /**
   * Queues the contributions of {@code unitCount} published units for every unit. The whole group
   * takes the relays from the epoch, so a relay knows when it has all of the group's units.
   */
  void queueCountedBatch(List<Outlet> outlets, int unitCount, long token) {
    Epoch epoch = links.getEpoch();
    Routes epochRoutes =
        new Routes(
            grid,
            Grid.toBitSet(epoch.getAvoidedSlotsList()),
            Grid.toBitSet(epoch.getMovedUnitsList()));
    Routes routes = board.getRoutes();
    groupUnitsByLane(unit ->
            (grid.getUnitGroup(unit) == grid.getLocalGroup() ? routes : epochRoutes)
                .getFirstHop(unit))
        .forEach((lane, units) -> {
          lane.batches.add(new Batch(outlets, units.toIntArray(), unitCount, token));
          batchCount++;
        });
  }

  /** Starts one task of the counted exchange, and returns whether there was one. */
  boolean startCountedFlush() {
    Map<Lane, IntList> readyUnits = new LinkedHashMap<>();
    for (int unit : inboxes.listCountedUnits()) {
      boolean isReady =
          grid.isHeld(unit)
              ? table.isOwnedByOtherHolder(unit)
              : inboxes.getInbox(unit).getCoveredCount()
                  >= grid.listUnits(grid.getLocalGroup()).length;
      if (isReady) {
        Lane lane = getLane(board.getRoutes().getTarget(unit), unit);
        readyUnits.computeIfAbsent(lane, _ -> new IntArrayList()).add(unit);
      }
    }
    if (batchCount == 0 && readyUnits.isEmpty()) {
      return false;
    }
    // Each worker starts with its next slot, so that no receiver gets all first frames.
    List<Lane> ready =
        lanes.values().stream()
            .filter(lane -> !lane.isEncoding)
            .filter(lane -> !lane.batches.isEmpty() || readyUnits.containsKey(lane))
            .sorted(
                Comparator.comparingInt(lane ->
                    Math.floorMod(lane.peer - grid.getLocalSlot() - 1, grid.getSlotCount())))
            .toList();
    return startFlushes(
        ready.stream()
            .limit(1)
            .map(lane -> planCountedFlush(lane, readyUnits.getOrDefault(lane, IntList.of())))
            .toList());
  }

  private Plan planCountedFlush(Lane lane, IntList forwardedUnits) {
    Frame.Builder frame = Frame.newBuilder();
    Batch batch = lane.batches.poll();
    if (batch != null) {
      batchCount--;
      frame
          .addCoveragesBuilder()
          .setUnitCount(batch.unitCount())
          .setToken(batch.token())
          .addAllDestinations(IntList.of(batch.units()));
    }
    List<Flush.Forward> forwards = new ArrayList<>();
    Map<Coverage, Coverage.Builder> coverages = new LinkedHashMap<>();
    for (int unit : forwardedUnits) {
      Inbox inbox = inboxes.getInbox(unit);
      if (!grid.isHeld(unit)) {
        inbox.createCombiner(job, grid.getSourceId(Grid.Source.RELAY), unit);
      }
      Inbox.Counted counted = inboxes.takeCounted(unit);
      forwards.add(new Flush.Forward(counted.parcels(), inbox.findCombiner()));
      Coverage coverage =
          Coverage.newBuilder().setUnitCount(counted.unitCount()).setToken(counted.token()).build();
      coverages.computeIfAbsent(coverage, Coverage::toBuilder).addDestinations(unit);
    }
    coverages.values().forEach(frame::addCoverages);
    Epoch epoch = links.getEpoch();
    Flush flush =
        new Flush(
            lane.sentLists,
            batch == null ? List.of() : batch.outlets(),
            batch == null ? new int[0] : batch.units(),
            forwards,
            epoch.getGeneration(),
            epoch.getContent() == Epoch.Content.CHANGES ? board.getResidual() : 0,
            epoch.getContent() == Epoch.Content.TOTALS
                ? Flush.Kind.TOTALS
                : Flush.Kind.ALL_CHANGES);
    return new Plan(lane, flush, frame.build(), 0);
  }

  /** Returns the number of lanes that had changes at the last flush, at least 1. */
  int getActiveLaneCount() {
    return activeLaneCount;
  }

  /**
   * Starts one task for at most {@code maxLaneCount} lanes, and returns whether any has changes. It
   * takes those with the greatest change times age for each byte.
   *
   * @param periodNanos the usual time between two such frames of a lane
   * @param minAgeNanos the least time between them
   */
  boolean startChangeFlush(int maxLaneCount, long periodNanos, long minAgeNanos) {
    updatePendingChanges();
    long nowNanos = loop.nanoTime();
    double residual = job.getMode() == ExchangeMode.CHANGES ? board.getResidual() : 0;
    double minChange = MIN_RESIDUAL_SHARE * computeLaneResidual(lanes.size());
    List<Lane> candidates = new ArrayList<>();
    activeLaneCount = 0;
    for (Lane lane : lanes.values()) {
      if (2 * residual < lane.flushResidual
          || nowNanos - lane.flushNanos > MAX_WITHHELD_PERIODS * periodNanos) {
        lane.withheldChange = 0;
      }
      if (lane.pendingChange - lane.withheldChange > minChange || hasQueuedChanges(lane)) {
        activeLaneCount++;
        if (isWritable(lane) && isAccepting(lane) && isDue(lane, lane.flushNanos, minAgeNanos)) {
          candidates.add(lane);
        }
      }
    }
    activeLaneCount = Math.max(1, activeLaneCount);
    candidates.sort(
        Comparator.comparingDouble(lane ->
            (lane.withheldChange - lane.pendingChange)
                * (double) (nowNanos - lane.flushNanos)
                / (double) (lane.frameBytes + MESSAGE_COST_BYTES)));
    return startFlushes(
        candidates.stream()
            .limit(maxLaneCount)
            .map(lane -> planChangeFlush(lane, board.getResidual()))
            .toList());
  }

  /**
   * Starts tasks that send all changes of a worker which gets no more, and their rounding
   * remainders until these are negligible beside the tolerance. Returns whether it has sent them.
   */
  boolean drainChanges() {
    updatePendingChanges();
    double passCount =
        job.getMode() == ExchangeMode.CHANGES
            ? 1 + Math.max(1, -Math.log(job.getJob().getTolerance()) / Math.log(DRAIN_PASS_FACTOR))
            : Double.POSITIVE_INFINITY;
    List<Lane> pendingLanes =
        lanes.values().stream()
            .filter(lane ->
                hasQueuedChanges(lane) || (lane.pendingChange > 0 && lane.drainCount < passCount))
            .toList();
    List<Lane> readyLanes =
        pendingLanes.stream().filter(lane -> isWritable(lane) && isAccepting(lane)).toList();
    int batchSize = Math.ceilDiv(readyLanes.size(), executor.getThreadCount());
    for (int from = 0; from < readyLanes.size() && executor.hasFreeThread(); from += batchSize) {
      List<Lane> batch = readyLanes.subList(from, Math.min(readyLanes.size(), from + batchSize));
      batch.forEach(lane -> lane.drainCount++);
      startFlushes(batch.stream().map(lane -> planChangeFlush(lane, 0)).toList());
    }
    return pendingLanes.isEmpty() && !isEncoding() && inboxes.listCountedUnits().length == 0;
  }

  /** The receiver's hops may be longer than {@code intervalNanos}. */
  private boolean isDue(Lane lane, long lastNanos, long intervalNanos) {
    long hopNanos = board.getWorkerStatus(lane.peer).getHopNanos();
    boolean isDue =
        loop.nanoTime() - lastNanos >= MIN_HOP_SHARE * (double) Math.max(intervalNanos, hopNanos);
    hasDeferredLane |= !isDue;
    return isDue;
  }

  /** Returns whether a lane with changes had to wait for its time since the last call. */
  boolean takeDeferral() {
    boolean result = hasDeferredLane;
    hasDeferredLane = false;
    return result;
  }

  private boolean isWritable(Lane lane) {
    return !lane.isEncoding && links.isWritable(lane.peer);
  }

  /**
   * Starts one task for all lanes with urgent changes, and returns whether there is such a lane.
   */
  boolean startUrgentFlush(long hopNanos, LongConsumer onDuration) {
    Routes routes = updateLaneUnits();
    List<Outbox> outboxes = table.listOutboxes();
    for (Lane lane : lanes.values()) {
      lane.forwardedUnits.clear();
      lane.pendingChange = sumUrgentChanges(outboxes, lane.urgentUnits);
    }
    for (int unit : inboxes.listUnits()) {
      Inbox inbox = inboxes.getInbox(unit);
      if (inbox.hasUrgentChanges() && isForwarded(unit)) {
        Lane lane = getLane(routes.getTarget(unit), unit);
        lane.forwardedUnits.add(unit);
        lane.pendingChange += inbox.getUrgentChange();
      }
    }
    double minChange = MIN_URGENT_SHARE * computeLaneResidual(neighborLaneCount);
    List<Plan> plans = new ArrayList<>();
    for (Lane lane : lanes.values()) {
      if (lane.pendingChange > minChange
          && isWritable(lane)
          && (board.isDominant(lane.pendingChange) || isDue(lane, lane.sendNanos, hopNanos))) {
        plans.add(planUrgentFlush(lane));
      }
    }
    return startFlushes(plans, onDuration);
  }

  private double computeLaneResidual(int laneCount) {
    return job.getMode() == ExchangeMode.CHANGES
        ? board.getResidual() / grid.getSlotCount() / laneCount
        : 0;
  }

  private Plan planUrgentFlush(Lane lane) {
    List<Flush.Forward> forwards = new ArrayList<>();
    for (int unit : lane.forwardedUnits) {
      Inbox inbox = inboxes.getInbox(unit);
      forwards.add(new Flush.Forward(inbox.takeUrgentChanges(), inbox.findCombiner()));
    }
    Flush flush =
        new Flush(
            lane.sentLists,
            table.listUrgentOutlets(),
            lane.urgentUnits,
            forwards,
            links.getEpoch().getGeneration(),
            0,
            Flush.Kind.URGENT_CHANGES);
    return new Plan(lane, flush, Frame.getDefaultInstance(), lane.pendingChange);
  }

  private static double sumUrgentChanges(List<Outbox> outboxes, int[] units) {
    double sum = 0;
    for (Outbox outbox : outboxes) {
      for (int unit : units) {
        sum += outbox.getUrgentChange(unit);
      }
    }
    return sum;
  }

  private boolean isForwarded(int unit) {
    return !grid.isHeld(unit) || table.isOwnedByOtherHolder(unit);
  }

  private static double sumPendingChanges(List<Outbox> outboxes, int[] units) {
    double sum = 0;
    for (Outbox outbox : outboxes) {
      for (int unit : units) {
        sum += outbox.getPendingChange(unit);
      }
    }
    return sum;
  }

  private boolean hasQueuedChanges(Lane lane) {
    return lane.forwardedUnits.intStream().anyMatch(unit -> inboxes.getInbox(unit).hasChanges());
  }

  /** Relayed sections always go on, or two congested relays would wait for each other. */
  private boolean isAccepting(Lane lane) {
    return !board.getWorkerStatus(lane.peer).getIsCongested()
        || (hasQueuedChanges(lane) && inboxes.isCongested());
  }

  @SuppressWarnings("ReferenceEquality")
  private Routes updateLaneUnits() {
    Routes routes = board.getRoutes();
    if (routes != laneRoutes) {
      laneRoutes = routes;
      for (Lane lane : lanes.values()) {
        lane.units = new int[0];
        lane.urgentUnits = new int[0];
      }
      // A unit's task takes the changes of its own worker straight from the outboxes.
      IntPredicate isLocal = unit -> routes.getTarget(unit) == grid.getLocalSlot();
      groupUnitsByLane(unit -> isLocal.test(unit) ? -1 : routes.getFirstHop(unit))
          .forEach((lane, units) -> lane.units = units.toIntArray());
      groupUnitsByLane(unit -> isLocal.test(unit) ? -1 : routes.getUrgentHop(unit))
          .forEach((lane, units) -> lane.urgentUnits = units.toIntArray());
      neighborLaneCount = lanesPerLink * routes.listNeighbors().length;
    }
    return routes;
  }

  private void updatePendingChanges() {
    Routes routes = updateLaneUnits();
    List<Outbox> outboxes = table.listOutboxes();
    for (Lane lane : lanes.values()) {
      lane.forwardedUnits.clear();
      lane.pendingChange = sumPendingChanges(outboxes, lane.units);
    }
    for (int unit : inboxes.listUnits()) {
      Inbox inbox = inboxes.getInbox(unit);
      if ((inbox.hasChanges() || inbox.getPendingChange() > 0) && isForwarded(unit)) {
        Lane lane = getLane(routes.getTarget(unit), unit);
        lane.forwardedUnits.add(unit);
        lane.pendingChange += inbox.getPendingChange();
      }
    }
  }

  /** Changes that are negligible beside {@code residual} stay behind. */
  private Plan planChangeFlush(Lane lane, double residual) {
    boolean isBypassed = board.getRoutes().getRelay(lane.peer) != grid.getLocalSlot();
    List<Flush.Forward> forwards = new ArrayList<>();
    for (int unit : lane.forwardedUnits) {
      Inbox inbox = inboxes.getInbox(unit);
      forwards.add(new Flush.Forward(inbox.takeChanges(), inbox.findCombiner()));
    }
    Flush flush =
        new Flush(
            lane.sentLists,
            table.listOutlets(),
            lane.flushCount++ % groupRounds == 0 || lane.drainCount > 0
                ? lane.units
                : IntStream.of(lane.units)
                    .filter(unit -> grid.getUnitGroup(unit) == grid.getLocalGroup())
                    .toArray(),
            forwards,
            links.getEpoch().getGeneration(),
            residual,
            isBypassed ? Flush.Kind.LAST_CHANGES : Flush.Kind.ALL_CHANGES);
    lane.flushNanos = loop.nanoTime();
    lane.flushResidual = residual;
    return new Plan(
        lane, flush, Frame.getDefaultInstance(), lane.pendingChange - lane.withheldChange);
  }

  private boolean startFlushes(List<Plan> plans) {
    return startFlushes(plans, _ -> {});
  }

  private boolean startFlushes(List<Plan> plans, LongConsumer onDuration) {
    if (plans.isEmpty()) {
      return false;
    }
    long epochId = links.getEpoch().getId();
    plans.forEach(plan -> plan.lane().isEncoding = true);
    encodingCount++;
    double change = plans.stream().mapToDouble(Plan::change).sum();
    encodingChange += change;
    executor.submitTimedTask(
        TaskExecutor.Priority.NORMAL,
        "flush",
        () -> plans.stream().map(plan -> plan.flush().encodeFrame()).toList(),
        (results, nanos) -> {
          onDuration.accept(nanos);
          encodingChange = --encodingCount == 0 ? 0 : encodingChange - change;
          table.markOutboxesChanged();
          board.markChanged();
          // All balances change before the first message, so the status is computed once.
          List<Runnable> senders = new ArrayList<>();
          for (int index = 0; index < plans.size(); index++) {
            finishFlush(plans.get(index), results.get(index), epochId, senders);
          }
          senders.forEach(Runnable::run);
          onEvent.run();
        });
    return true;
  }

  /** Adds the actions that send the messages of {@code result} to {@code senders}. */
  private void finishFlush(Plan plan, Flush.Result result, long epochId, List<Runnable> senders) {
    Lane lane = plan.lane();
    lane.isEncoding = false;
    if (!getLanes(lane.peer).containsValue(lane)) {
      return;
    }
    boolean isRemote = lane.peer != grid.getLocalSlot();
    ByteBuffer lists = result.lists();
    if (lists != null) {
      exchangeBytes += isRemote ? lists.remaining() : 0;
      senders.add(() -> links.send(lane.peer, Message.newBuilder().setHasLists(true), lists, null));
    }
    boolean isCounted = plan.frame().getCoveragesCount() > 0;
    boolean hasAllChanges = !isCounted && plan.flush().kind() != Flush.Kind.URGENT_CHANGES;
    if (hasAllChanges && job.getMode() == ExchangeMode.CHANGES) {
      lane.withheldChange = sumPendingChanges(table.listOutboxes(), plan.flush().units());
      for (Flush.Forward forward : plan.flush().forwards()) {
        lane.withheldChange +=
            forward.combiner() == null ? 0 : forward.combiner().getPendingChange();
      }
    }
    boolean isCurrent =
        isCounted
            ? epochId == links.getEpoch().getId()
            : plan.flush().generation() == links.getEpoch().getGeneration();
    if (!isCurrent || (result.sections() == null && !isCounted)) {
      return;
    }
    ByteBuffer payload = requireNonNullElse(result.sections(), ByteBuffer.allocate(0));
    long remoteBytes = isRemote ? payload.remaining() : 0;
    if (isCounted && links.getEpoch().getContent() == Epoch.Content.TOTALS) {
      certificateBytes += remoteBytes;
    } else {
      exchangeBytes += remoteBytes;
      lane.frameBytes = hasAllChanges ? payload.remaining() : lane.frameBytes;
    }
    Message.Builder message = Message.newBuilder().setFrame(plan.frame());
    links.addToBalance(1, isCounted ? 0 : result.change());
    if (isCounted) {
      // An epoch has one counted exchange, which bounds these frames.
      senders.add(() -> links.send(lane.peer, message, payload, null));
      return;
    }
    if (hasAllChanges && (grid.getGroupCount() == 1 || !grid.isInLocalGroup(lane.peer))) {
      changeFrameCount++;
    }
    lane.sendNanos = loop.nanoTime();
    senders.add(() -> links.sendInWindow(lane.peer, message, payload));
  }

  /** Returns the change that running tasks have taken from the inboxes and outboxes. */
  double getEncodingChange() {
    return encodingChange;
  }

  boolean isEncoding() {
    return encodingCount > 0;
  }

  boolean isEncodingFor(int peer) {
    return getLanes(peer).values().stream().anyMatch(lane -> lane.isEncoding);
  }

  boolean hasQueuedBatches() {
    return batchCount > 0;
  }

  boolean hasUnsentBatches() {
    return hasQueuedBatches() || isEncoding();
  }

  /**
   * Returns how often this worker has sent changes to each other group in this epoch, or to each
   * other worker if there is one group.
   */
  long countChangeExchanges() {
    int peerCount =
        grid.getGroupCount() == 1
            ? grid.getSlotCount() - 1
            : grid.hasDirectRoutes()
                ? grid.getSlotCount() - grid.listSlots(grid.getLocalGroup()).length
                : grid.getGroupCount() - 1;
    return changeFrameCount / ((long) peerCount * lanesPerLink);
  }

  /** Adds the bytes that this worker has sent since the last call to {@code report}. */
  void takeByteCounts(Report.Builder report) {
    report.setExchangeBytes(exchangeBytes).setCertificateBytes(certificateBytes);
    exchangeBytes = 0;
    certificateBytes = 0;
  }
}
