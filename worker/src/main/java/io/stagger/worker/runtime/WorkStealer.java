package io.stagger.worker.runtime;

import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.runtime.proto.Envelope;
import io.stagger.worker.runtime.proto.Grant;
import io.stagger.worker.runtime.proto.GrantedUnit;
import io.stagger.worker.runtime.proto.StealMessage;
import io.stagger.worker.runtime.proto.StealRequest;
import io.stagger.worker.stage.Placement;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Moves units from workers that would end a round late to idle holders of their partitions. It
 * decides from measured times alone. A moved unit stays with its thief, and returns the same way.
 *
 * <ol>
 *   <li>A thief reports its load to the owners of the units that it could run. An owner that would
 *       end later replies with its own load.
 *   <li>The thief asks the latest of these victims for work.
 *   <li>The victim grants the units that the thief would end sooner, with their states. Both leave
 *       a share for their other peers, so that each grant corrects the estimates before it.
 * </ol>
 *
 * <p>A unit moves only from or to its home, which therefore always knows its owner. A leaving
 * worker counts as infinitely slow: it is asked at once, grants all that it can, and takes nothing.
 */
public final class WorkStealer {
  /** What this worker and one peer know of each other. Times are on this worker's clock. */
  private static final class Peer {
    final int worker;
    int round = -1;
    long endNanos;
    double nanosPerWork;
    int reportedRound = -1;
    long reportedEndNanos;
    int deniedRound = -1;
    boolean owesGrant;
    long requestNanos;

    Peer(int worker) {
      this.worker = worker;
    }
  }

  /** Equal workers' times for a unit differ by less than this factor. */
  private static final double MIN_SLOWER_RATIO = 1.4;

  private final EventLoop loop;
  private final Topology topology;
  private final Messenger messenger;
  private final FailureDetector detector;
  private final OwnershipTable ownership;
  private final Workload workload;
  private final Channel<StealMessage> channel;
  private final Map<Integer, Peer> peers = new TreeMap<>();
  private List<Peer> victims = List.of();
  private List<Peer> leavingVictims = List.of();
  private int round;
  private long handoverNanos;

  public WorkStealer(
      EventLoop loop,
      Topology topology,
      Messenger messenger,
      FailureDetector detector,
      OwnershipTable ownership,
      Workload workload) {
    this.loop = loop;
    this.topology = topology;
    this.messenger = messenger;
    this.detector = detector;
    this.ownership = ownership;
    this.workload = workload;
    channel = messenger.getChannel(Envelope.Channel.STEALING);
  }

  /** Starts to handle messages. {@code onProgress} runs after each. */
  public void start(Runnable onProgress) {
    messenger.setReceiver(
        Envelope.Channel.STEALING,
        StealMessage.parser(),
        (sender, message, payload) -> {
          onMessage(getPeer(sender), message, payload);
          onProgress.run();
        });
  }

  /** Units move only between workers that are in the same round. */
  public void startRound(int round) {
    this.round = round;
    victims = List.of();
    findLeavingVictims();
  }

  /** Forgets a lost worker, whose slot may get another one. */
  public void removePeer(int worker) {
    peers.remove(worker);
    victims = victims.stream().filter(victim -> victim.worker != worker).toList();
    findLeavingVictims();
  }

  /** Reports this worker's load to the leaving owners of units that it could run. */
  public void findLeavingVictims() {
    leavingVictims =
        isLeaving(topology.getLocalWorker())
            ? List.of()
            : workload
                .streamStealableUnits()
                .map(ownership::getOwner)
                .filter(this::isLeaving)
                .distinct()
                .mapToObj(this::getPeer)
                .toList();
    leavingVictims.stream().filter(victim -> victim.reportedRound != round).forEach(this::sendLoad);
  }

  /** Takes the next step of moving all units off leaving workers, on either side. */
  public void relieveLeavingWorkers() {
    if (isLeaving(topology.getLocalWorker())) {
      peers.values().stream()
          .filter(peer -> peer.round == round && peer.reportedRound != round)
          .forEach(this::sendLoad);
    }
    leavingVictims.stream().filter(this::isAvailable).forEach(victim -> sendRequest(victim, 0));
  }

  /** Reports this worker's load to the possible victims that have not had it in this round. */
  public void reportLoad() {
    victims =
        workload
            .streamStealableUnits()
            .map(ownership::getOwner)
            .distinct()
            .mapToObj(this::getPeer)
            .toList();
    victims.stream().filter(victim -> victim.reportedRound != round).forEach(this::sendLoad);
  }

  /** Reports this worker's load to the thieves that underestimate its lag behind them by half. */
  public void reportLag() {
    long nowNanos = loop.nanoTime();
    long endNanos = nowNanos + workload.estimateRemainingNanos();
    long minGainNanos = workload.getMinGainNanos() / 2;
    for (Peer peer : peers.values()) {
      long lagNanos = endNanos - Math.max(nowNanos + handoverNanos, peer.endNanos);
      if (peer.round == round
          && lagNanos > getMinGainNanos(workload.getNanosPerWork(), peer.nanosPerWork) / 2
          && (peer.reportedRound != round
              || endNanos - peer.reportedEndNanos > Math.max(minGainNanos, lagNanos / 2))) {
        sendLoad(peer);
      }
    }
  }

  /**
   * Asks the latest victim for work, if it lags and no recent request is unanswered. A running unit
   * cannot move, so it asks before the victim starts one that would outlast {@code busyNanos}, the
   * time until this worker has an idle thread.
   */
  public void requestWork(long busyNanos) {
    if (isLeaving(topology.getLocalWorker())) {
      return;
    }
    long nowNanos = loop.nanoTime();
    long endNanos = nowNanos + Math.max(handoverNanos, workload.estimateRemainingNanos());
    long latestEndNanos = endNanos;
    Peer latest = null;
    for (Peer victim : victims) {
      if (victim.owesGrant && nowNanos - victim.requestNanos <= 2 * handoverNanos) {
        return;
      }
      if (victim.endNanos > latestEndNanos
          && victim.endNanos - endNanos
              > getMinGainNanos(victim.nanosPerWork, workload.getNanosPerWork()) / 2
          && (double) (busyNanos - 2 * handoverNanos) <= victim.nanosPerWork
          && isAvailable(victim)) {
        latest = victim;
        latestEndNanos = victim.endNanos;
      }
    }
    if (latest != null) {
      sendRequest(latest, endNanos + (latestEndNanos - endNanos) / 2);
    }
  }

  /** Returns whether a responsive victim has yet to answer a request, and probes it if silent. */
  public boolean isExpectingGrant() {
    for (Peer victim : victims) {
      if (victim.owesGrant && detector.isResponsive(victim.worker)) {
        detector.probeIfSilent(victim.worker);
        return true;
      }
    }
    return false;
  }

  /** Returns the time until {@code worker} is idle, if it has reported its load in this round. */
  public OptionalLong findRemainingNanos(int worker) {
    Peer peer = peers.get(worker);
    return peer == null || peer.round != round
        ? OptionalLong.empty()
        : OptionalLong.of(Math.max(0, peer.endNanos - loop.nanoTime()));
  }

  /** Returns the smoothed time from a request to its grant. */
  public long getHandoverNanos() {
    return handoverNanos;
  }

  /** Returns this worker's time for its work over that of its median peer, or 1 if unknown. */
  public double measureSlowdown() {
    double[] peerTimes =
        peers.values().stream()
            .filter(peer -> peer.round == round && peer.nanosPerWork > 0)
            .mapToDouble(peer -> peer.nanosPerWork)
            .sorted()
            .toArray();
    return peerTimes.length == 0 || workload.getNanosPerWork() == 0
        ? 1
        : workload.getNanosPerWork() / peerTimes[(peerTimes.length - 1) / 2];
  }

  /** The lag of a slower worker is no error of an estimate, so any gain justifies a move. */
  private long getMinGainNanos(double victimNanosPerWork, double thiefNanosPerWork) {
    return isSlower(victimNanosPerWork, thiefNanosPerWork) ? 0 : workload.getMinGainNanos();
  }

  private static boolean isSlower(double nanosPerWork, double otherNanosPerWork) {
    return otherNanosPerWork > 0 && nanosPerWork > MIN_SLOWER_RATIO * otherNanosPerWork;
  }

  private boolean isAvailable(Peer victim) {
    return victim.round == round
        && victim.deniedRound != round
        && !victim.owesGrant
        && detector.isResponsive(victim.worker)
        && !preparePartitions(victim).isEmpty();
  }

  /** Returns whether {@code worker} would own {@code unit} after the loss of this worker. */
  private boolean isSuccessor(int worker, int unit) {
    Placement placement = topology.getPlacement();
    int partition = ownership.getPartition(unit);
    return ownership.getHome(unit) == topology.getLocalWorker()
        ? worker == placement.getHomeSlot(partition)
            || worker == placement.getStandbySlot(partition)
        : worker == ownership.getHome(unit);
  }

  private boolean isLeaving(int worker) {
    return topology.getPlacement().isLeaving(worker);
  }

  private Peer getPeer(int worker) {
    return peers.computeIfAbsent(worker, Peer::new);
  }

  private void onMessage(Peer peer, StealMessage message, ByteBuffer payload) {
    peer.round = message.getRound();
    peer.endNanos = loop.nanoTime() + message.getRemainingNanos();
    peer.nanosPerWork = message.getNanosPerWork();
    switch (message.getBodyCase()) {
      case REQUEST -> sendGrant(peer, message.getRequest());
      case GRANT -> onGrant(peer, message.getGrant(), payload);
      case BODY_NOT_SET -> peer.deniedRound = -1;
    }
    reportLag();
  }

  /** A thief that had to load a partition after the grant would end the round for everyone. */
  private List<Integer> preparePartitions(Peer victim) {
    return workload
        .streamStealableUnits()
        .filter(unit -> ownership.getOwner(unit) == victim.worker)
        .map(ownership::getPartition)
        .distinct()
        .filter(workload::preparePartition)
        .boxed()
        .toList();
  }

  private void sendRequest(Peer victim, long midpointNanos) {
    long victimCount =
        victims.stream()
            .filter(peer -> peer.round != round || peer.endNanos >= midpointNanos)
            .count();
    StealRequest.Builder request =
        StealRequest.newBuilder()
            .setMovedNanosPerWork(workload.estimateMovedNanosPerWork())
            .setBatchIndex(workload.getBatchIndex())
            .setMaxWork(workload.getAcceptableWork())
            .setVictimCount((int) victimCount)
            .addAllPartitions(preparePartitions(victim));
    victim.owesGrant = true;
    victim.requestNanos = loop.nanoTime();
    channel.send(victim.worker, describeLoad(victim).setRequest(request).build());
  }

  /** Chooses the units for {@code thief}, its own first, and adds their time to its load. */
  private int[] selectUnits(Peer thief, StealRequest request) {
    if (thief.round != round) {
      return new int[0];
    }
    long endNanos = loop.nanoTime() + workload.estimateRemainingNanos();
    thief.endNanos = Math.max(thief.endNanos, loop.nanoTime() + handoverNanos / 2);
    long midpointNanos = thief.endNanos + (endNanos - thief.endNanos) / 2;
    long thiefCount =
        peers.values().stream()
            .filter(peer -> peer.round == round && peer.endNanos <= midpointNanos)
            .count();
    int[] candidates =
        workload
            .streamMovableUnits()
            .filter(unit -> request.getPartitionsList().contains(ownership.getPartition(unit)))
            .toArray();
    if (isLeaving(topology.getLocalWorker())) {
      return IntStream.of(candidates).filter(unit -> isSuccessor(thief.worker, unit)).toArray();
    }

    double movedNanosPerWork =
        request.getMovedNanosPerWork() > 0
            ? request.getMovedNanosPerWork()
            : workload.estimateColdNanosPerWork();
    IntList units = new IntArrayList();
    double lagNanos = (double) (endNanos - thief.endNanos);
    double acceptableWork = request.getMaxWork();
    for (int home : new int[] {thief.worker, topology.getLocalWorker()}) {
      // A return ends the cost of a second cache, so any gain justifies it, unless the home is
      // slow.
      long minGainNanos =
          home == thief.worker && !isSlower(thief.nanosPerWork, workload.getNanosPerWork())
              ? 0
              : getMinGainNanos(workload.getNanosPerWork(), thief.nanosPerWork);
      for (int unit : candidates) {
        double work = workload.getWork(unit);
        double movedNanos = work * movedNanosPerWork;
        if (ownership.getHome(unit) == home
            && movedNanos + (double) minGainNanos < lagNanos
            && work <= acceptableWork) {
          double addedNanos = movedNanos / countThreads(thief.worker);
          double savedNanos =
              work * workload.getNanosPerWork() / countThreads(topology.getLocalWorker());
          lagNanos -= addedNanos * request.getVictimCount() + savedNanos * (double) thiefCount;
          acceptableWork -= work;
          thief.endNanos += (long) addedNanos;
          units.add(unit);
        }
      }
    }
    return units.toIntArray();
  }

  private int countThreads(int worker) {
    return topology.getWorker(worker).getThreadCount();
  }

  private void sendGrant(Peer thief, StealRequest request) {
    int[] units = selectUnits(thief, request);
    if (units.length == 0) {
      channel.send(thief.worker, describeLoad(thief).setGrant(Grant.getDefaultInstance()).build());
      return;
    }
    int grantRound = round;
    Grant.Builder grant = Grant.newBuilder();
    for (int unit : units) {
      grant.addUnitsBuilder().setUnit(unit).setEpoch(ownership.assignUnit(unit, thief.worker));
    }
    workload.releaseUnits(
        units,
        request.getBatchIndex(),
        states -> {
          if (!thief.equals(peers.get(thief.worker))) {
            // The thief is lost and its units have returned. Its slot may have another worker.
            return;
          }
          IntStream.range(0, units.length)
              .forEach(index ->
                  grant.getUnitsBuilder(index).setStateBytes(states.get(index).remaining()));
          channel.send(
              thief.worker,
              describeLoad(thief).setRound(grantRound).setGrant(grant).build(),
              Messenger.concatenateBuffers(states));
        });
  }

  private void onGrant(Peer victim, Grant grant, ByteBuffer payload) {
    victim.owesGrant = false;
    // One pause must not raise the estimate so far that no later request corrects it.
    long sampleNanos =
        Math.min(loop.nanoTime() - victim.requestNanos, 2 * workload.getMinGainNanos());
    handoverNanos = handoverNanos == 0 ? sampleNanos : (3 * handoverNanos + sampleNanos) / 4;
    IntList units = new IntArrayList();
    List<ByteBuffer> states = new ArrayList<>();
    int position = payload.position();
    for (GrantedUnit granted : grant.getUnitsList()) {
      if (ownership.mergeEntry(granted.getUnit(), topology.getLocalWorker(), granted.getEpoch())) {
        units.add(granted.getUnit());
        states.add(payload.slice(position, granted.getStateBytes()).order(ByteOrder.LITTLE_ENDIAN));
      }
      position += granted.getStateBytes();
    }
    if (units.isEmpty()) {
      victim.deniedRound = victim.round;
    } else {
      workload.acceptUnits(victim.worker, victim.round, units.toIntArray(), states);
    }
  }

  private void sendLoad(Peer peer) {
    channel.send(peer.worker, describeLoad(peer).build());
  }

  private StealMessage.Builder describeLoad(Peer receiver) {
    long remainingNanos = workload.estimateRemainingNanos();
    receiver.reportedRound = round;
    receiver.reportedEndNanos = loop.nanoTime() + remainingNanos;
    return StealMessage.newBuilder()
        .setRound(round)
        .setRemainingNanos(remainingNanos)
        .setNanosPerWork(workload.getNanosPerWork());
  }
}
