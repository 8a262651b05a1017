package io.stagger.coordinator.core.membership;

import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.coordinator.proto.ClockSample;
import io.stagger.coordinator.proto.IncarnationList;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.RecordMounts;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.transport.Peer;
import io.stagger.transport.proto.Heartbeat;
import io.stagger.transport.proto.MountTable;
import io.stagger.transport.proto.Registration;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks which workers answer, and declares the others down. Silence is counted in the leader's own
 * ticks, so a pause of the leader does not count against a worker.
 */
public final class WorkerSessions {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerSessions.class);
  private static final String LOCAL_CLUSTER_HOST = "127.0.0.1";

  /** A worker that is silent for this long gets no new stage or copy. */
  private static final long UNRESPONSIVE_TICKS =
      Duration.ofSeconds(3).dividedBy(Term.TICK_INTERVAL);

  /** After a registration, a stage waits this long for the other workers of a restart. */
  private static final long SETTLE_TICKS = Duration.ofSeconds(2).dividedBy(Term.TICK_INTERVAL);

  /** Registrations that follow each other within {@link #SETTLE_TICKS} share this limit. */
  private static final long MAX_SETTLE_TICKS = Duration.ofSeconds(5).dividedBy(Term.TICK_INTERVAL);

  /** Scales timeouts while many workers are late together, which indicates overload. */
  private static final int OVERLOAD_TIMEOUT_FACTOR = 6;

  private static final int MIN_OVERLOADED_WORKERS = 20;
  private static final double MAX_OVERLOADED_DOMAIN_SHARE = 0.75;

  /** The workers of one machine exit together, and should cost one placement change. */
  private static final Duration EXIT_BATCH_DELAY = Duration.ofMillis(20);

  private static final class Session {
    private Heartbeat heartbeat = Heartbeat.getDefaultInstance();
    private final ClockOffset clockOffset = new ClockOffset();
    private long lastTick;
    private long lastBusyTick;
    private long receiveNanos;
    private boolean isRecordingMounts;

    Session(long lastTick) {
      this.lastTick = lastTick;
      lastBusyTick = lastTick;
    }
  }

  private final Term term;
  private final WorkerTable workers;
  private final long failureTicks;
  private final Map<Long, Session> sessions = new HashMap<>();
  private final Map<Long, WorkerInfo> registeringWorkers = new HashMap<>();
  private final Set<Long> deferredIncarnations = new HashSet<>();
  private final Set<WorkerInfo> exitedWorkers = new LinkedHashSet<>();
  private long tickCount;
  private long settleStartTick;
  private long lastRegistrationTick;
  private long overloadEndTick;
  private long probe;

  public WorkerSessions(Term term, Duration failureTimeout) {
    this.term = term;
    workers = term.getState().getWorkers();
    failureTicks = failureTimeout.dividedBy(Term.TICK_INTERVAL);
  }

  /** Returns false for a heartbeat that a newer one has overtaken. */
  public boolean recordHeartbeat(long incarnation, Heartbeat heartbeat) {
    Session session = getSession(incarnation);
    if (heartbeat.getSequence() <= session.heartbeat.getSequence()) {
      return false;
    }
    session.heartbeat = heartbeat;
    session.receiveNanos = term.getLoop().nanoTime();
    session.clockOffset.addSample(heartbeat.getSendMillis(), term.getLoop().currentTimeMillis());
    session.lastTick = tickCount;
    if (heartbeat.hasMounts() && !session.isRecordingMounts) {
      recordMounts(incarnation, session);
    }
    return true;
  }

  /** Postpones the failure of a worker whose event loop runs, but sends no heartbeat. */
  public void recordBusySignal(long incarnation) {
    getSession(incarnation).lastBusyTick = tickCount;
  }

  private void recordMounts(long incarnation, Session session) {
    MountTable mounts = session.heartbeat.getMounts();
    if (mounts.getVersion() != workers.getMountsVersion(incarnation)) {
      session.isRecordingMounts = true;
      term.proposeEntry(
          LogEntry.newBuilder()
              .setRecordMounts(
                  RecordMounts.newBuilder().setIncarnation(incarnation).setMounts(mounts)),
          _ -> session.isRecordingMounts = false,
          _ -> session.isRecordingMounts = false);
    }
  }

  public ClockOffset getClockOffset(long incarnation) {
    return getSession(incarnation).clockOffset;
  }

  public Heartbeat getLastHeartbeat(long incarnation) {
    return getSession(incarnation).heartbeat;
  }

  /** Returns lower bounds of the present times of at most {@code maxHostCount} hosts. */
  public ClockSample sampleClocks(int maxHostCount) {
    ClockSample.Builder clocks =
        ClockSample.newBuilder().setLeaderMillis(term.getLoop().currentTimeMillis());
    long nowNanos = term.getLoop().nanoTime();
    for (WorkerRecord record : workers.listWorkers()) {
      WorkerInfo worker = record.getInfo();
      Session session = sessions.get(worker.getIncarnation());
      if (session != null
          && session.heartbeat.getSendMillis() > 0
          && (clocks.getMillisByHostCount() < maxHostCount
              || clocks.containsMillisByHost(worker.getHost()))) {
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - session.receiveNanos);
        clocks
            .putMillisByHost(worker.getHost(), session.heartbeat.getSendMillis() + elapsedMillis)
            .putMonotonicMillisByIncarnation(
                worker.getIncarnation(), session.heartbeat.getMonotonicMillis() + elapsedMillis);
      }
    }
    return clocks.build();
  }

  public void registerWorker(Registration registration, Consumer<List<WorkerInfo>> onRegistered) {
    WorkerInfo worker = registration.getWorker();
    if (!workers.isUp(worker.getIncarnation())
        && !splitsMachine(worker)
        && registeringWorkers.putIfAbsent(worker.getIncarnation(), worker) == null) {
      if (tickCount - lastRegistrationTick > SETTLE_TICKS) {
        settleStartTick = tickCount;
      }
      lastRegistrationTick = tickCount;
      term.proposeEntry(
          LogEntry.newBuilder().setRegisterWorker(registration).setNewDiskEndsDrain(true),
          _ -> {
            registeringWorkers.remove(worker.getIncarnation());
            getSession(worker.getIncarnation()).lastTick = tickCount;
            onRegistered.accept(List.of(worker));
          },
          _ -> registeringWorkers.remove(worker.getIncarnation()));
    }
  }

  /**
   * Returns whether another worker of the same host is up in another failure domain, so that both
   * copies of a block could be on one machine. {@code worker} repeats its registration until then.
   */
  private boolean splitsMachine(WorkerInfo worker) {
    // A local cluster has only one machine, and counts processes as failure domains.
    if (worker.getFailureDomain().equals(worker.getNodeId())
        || worker.getHost().equals(LOCAL_CLUSTER_HOST)) {
      return false;
    }
    Optional<WorkerInfo> conflict =
        Stream.concat(
                workers.listWorkers().stream()
                    .filter(WorkerRecord::getUp)
                    .map(WorkerRecord::getInfo),
                registeringWorkers.values().stream())
            .filter(other ->
                other.getHost().equals(worker.getHost())
                    && !other.getNodeId().equals(worker.getNodeId())
                    && !other.getFailureDomain().equals(worker.getFailureDomain()))
            .findAny();
    if (conflict.isPresent() && deferredIncarnations.add(worker.getIncarnation())) {
      LOG.warn(
          "{} cannot join with failure domain {} while {} on the same host is up with {}",
          worker.getNodeId(),
          worker.getFailureDomain(),
          conflict.get().getNodeId(),
          conflict.get().getFailureDomain());
    }
    return conflict.isPresent();
  }

  long getProbe() {
    return probe;
  }

  /** Returns a number that only the directives sent from now on carry. */
  public long startProbe() {
    return ++probe;
  }

  public boolean hasAnswered(WorkerInfo worker, long startedProbe) {
    Heartbeat heartbeat = getLastHeartbeat(worker.getIncarnation());
    return heartbeat.getTerm() == term.getNumber() && heartbeat.getProbe() >= startedProbe;
  }

  public boolean isResponsive(WorkerInfo worker) {
    return hasAnswered(worker, 0) && !isSilent(worker, UNRESPONSIVE_TICKS * getTimeoutFactor());
  }

  /**
   * Returns whether {@code worker} has been silent for {@code silence}, or longer under overload.
   */
  public boolean isLate(WorkerInfo worker, Duration silence) {
    return isSilent(
        worker, silence.toMillis() / Term.TICK_INTERVAL.toMillis() * getTimeoutFactor());
  }

  public List<WorkerInfo> listResponsive() {
    return workers.listSchedulable().stream().filter(this::isResponsive).toList();
  }

  /**
   * Returns whether more workers are likely to answer within seconds, as during a restart. It is
   * true for at most {@link #MAX_SETTLE_TICKS} in a row, whatever the workers do.
   */
  public boolean isSettling() {
    return tickCount - lastRegistrationTick < SETTLE_TICKS
        && tickCount - settleStartTick < MAX_SETTLE_TICKS
        && !workers.listWorkers().stream()
            .allMatch(worker -> worker.getUp() && isResponsive(worker.getInfo()));
  }

  public void onProcessExit(Peer peer) {
    WorkerRecord worker = workers.findIncarnation(peer.incarnation());
    if (worker != null && worker.getUp()) {
      if (exitedWorkers.isEmpty()) {
        term.getLoop().schedule(EXIT_BATCH_DELAY, this::markExitedDown);
      }
      exitedWorkers.add(worker.getInfo());
    }
  }

  private void markExitedDown() {
    markDown(List.copyOf(exitedWorkers), "process exited");
    exitedWorkers.clear();
  }

  public void onTick() {
    tickCount++;
    sessions.keySet().removeIf(incarnation -> !workers.isUp(incarnation));
    List<WorkerInfo> late =
        workers.listWorkers().stream()
            .filter(WorkerRecord::getUp)
            .map(WorkerRecord::getInfo)
            .filter(worker -> isSilent(worker, Math.min(failureTicks, UNRESPONSIVE_TICKS / 2)))
            .toList();
    if (indicatesOverload(late)) {
      overloadEndTick = tickCount + failureTicks;
    }
    List<WorkerInfo> failed = late.stream().filter(this::hasFailed).toList();
    if (!failed.isEmpty()) {
      markDown(failed, "no heartbeat");
    }
  }

  /** A busy worker gets the timeout of overload, so an endless action still counts as a failure. */
  private boolean hasFailed(WorkerInfo worker) {
    long ticks = getFailureTicks(worker);
    boolean isBusy = tickCount - getSession(worker.getIncarnation()).lastBusyTick < ticks;
    return isSilent(worker, ticks * (isBusy ? OVERLOAD_TIMEOUT_FACTOR : getTimeoutFactor()));
  }

  /**
   * The workers of one failure domain are late together when it is paused or preempted, and a few
   * others are late at any time.
   */
  private static boolean indicatesOverload(List<WorkerInfo> late) {
    if (late.size() < MIN_OVERLOADED_WORKERS) {
      return false;
    }
    Map<String, Long> countsByDomain =
        late.stream()
            .collect(Collectors.groupingBy(WorkerInfo::getFailureDomain, Collectors.counting()));
    return Collections.max(countsByDomain.values()) <= MAX_OVERLOADED_DOMAIN_SHARE * late.size();
  }

  /** A worker with a preemption notice is expected to vanish. */
  private long getFailureTicks(WorkerInfo worker) {
    return worker.getIsEphemeral() && getLastHeartbeat(worker.getIncarnation()).getIsStopping()
        ? Math.min(failureTicks, UNRESPONSIVE_TICKS)
        : failureTicks;
  }

  private int getTimeoutFactor() {
    return tickCount < overloadEndTick ? OVERLOAD_TIMEOUT_FACTOR : 1;
  }

  private boolean isSilent(WorkerInfo worker, long ticks) {
    return tickCount - getSession(worker.getIncarnation()).lastTick >= ticks;
  }

  void markDown(List<WorkerInfo> failed, String reason) {
    IncarnationList.Builder incarnations = IncarnationList.newBuilder();
    failed.forEach(worker -> incarnations.addIncarnations(worker.getIncarnation()));
    term.proposeDecision(
        "declaring %s down: %s"
            .formatted(failed.stream().map(WorkerInfo::getNodeId).toList(), reason),
        LogEntry.newBuilder().setMarkDown(incarnations));
  }

  private Session getSession(long incarnation) {
    return sessions.computeIfAbsent(incarnation, _ -> new Session(tickCount));
  }
}
