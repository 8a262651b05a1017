package io.stagger.worker.fixedpoint.view;

import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.fixedpoint.proto.Heartbeat;
import io.stagger.worker.fixedpoint.proto.LoadPolicy;
import io.stagger.worker.fixedpoint.proto.MemberProgress;
import io.stagger.worker.stage.StageContext;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/**
 * Exchanges heartbeats along the tree of a view, and issues a new policy when a member is silent,
 * is slow or has recovered. Parents watch their children, and the root's children watch the root.
 * Only the root compares speeds. A wrong decision costs time, and never affects the result.
 */
public final class LagMonitor {
  private static final int TIMEOUT_TICKS = 40;

  /**
   * A suspension loses the rounds since the last standby copy, so the timeout is at least their
   * duration, up to this limit. A slow member's garbage collection can take half a second.
   */
  private static final int MAX_STANDBY_TIMEOUT_MILLIS = 1000;

  private static final int MIN_DELAY_MILLIS = 15;

  /**
   * In a larger cluster or on several hosts, some member always lags briefly, and a view change
   * waits for the slowest link. See journal/fixed-point-handover.md.
   */
  private static final int MAX_MEMBERS_FOR_MIN_DELAY = 64;

  private static final int DELAY_MILLIS_PER_MEMBER = 3;
  private static final int MAX_DELAY_MILLIS = 1000;
  private static final int MAX_BACKOFF = 5;
  private static final long BACKOFF_RESET_NANOS = 30_000_000_000L;

  /**
   * What a view change could gain.
   *
   * @param round the last round that this member has started in the view
   * @param changeNanos the duration of the last view change for speed, or 0
   * @param remainingRounds the rounds that a change could shorten, or 0 if the view must continue
   */
  public record Forecast(int round, long changeNanos, double remainingRounds) {}

  /** The stage that the monitor observes and steers. */
  public interface Subject {
    MemberProgress getProgress();

    Forecast getForecast();

    /** Returns the age of the values from which a silent member's partitions would restart. */
    long getStandbyAgeNanos();

    void issuePolicy(LoadPolicy.Builder policy);
  }

  private final StageContext context;
  private final Subject subject;
  private final int member;
  private final int tickMillis;
  private final int memberCount;
  private final Duration minDelay;

  /** Counted in this member's ticks, so that its own pause does not make others look silent. */
  private final Map<Integer, Integer> silentTicks = new TreeMap<>();

  /** The root keeps each member's latest progress. Others keep it until the next heartbeat. */
  private final Map<Integer, MemberProgress> progress = new TreeMap<>();

  private View view;
  private LoadBalancer balancer;
  private int parent;
  private long viewStartNanos;

  public LagMonitor(StageContext context, Subject subject, View view) {
    this.context = context;
    this.subject = subject;
    this.view = view;
    member = context.getMemberIndex();
    memberCount = context.getAssignment().getMembersCount();
    tickMillis = Math.clamp(memberCount / 2, 10, 50);
    long hostCount =
        context.getAssignment().getMembersList().stream()
            .map(WorkerInfo::getHost)
            .distinct()
            .count();
    boolean networkBound = hostCount > 1 || memberCount > MAX_MEMBERS_FOR_MIN_DELAY;
    minDelay =
        Duration.ofMillis(
            Math.clamp(
                networkBound ? (long) DELAY_MILLIS_PER_MEMBER * memberCount : 0,
                MIN_DELAY_MILLIS,
                MAX_DELAY_MILLIS));
    balancer = new LoadBalancer(view, memberCount, minDelay, 0);
  }

  public void start() {
    enterView(view);
    // Members start at different times, and their first messages wait for new connections.
    silentTicks.replaceAll((_, _) -> -2 * TIMEOUT_TICKS);
    scheduleTick();
  }

  public void enterView(View nextView) {
    view = nextView;
    viewStartNanos = context.getEventLoop().nanoTime();
    balancer = new LoadBalancer(view, memberCount, minDelay, viewStartNanos);
    parent = view.getParent(member);
    progress.clear();
    silentTicks.clear();
    for (int child : view.listChildren(member)) {
      silentTicks.put(child, 0);
    }
    if (view.isActive(member) && parent == view.getRoot() && parent != member) {
      silentTicks.put(parent, 0);
    }
  }

  /** Notes a message of any kind and any view. */
  public void recordContact(int sender) {
    silentTicks.replace(sender, 0);
  }

  /** Handles a heartbeat of the current view. */
  public void onHeartbeat(Heartbeat heartbeat) {
    for (MemberProgress entry : heartbeat.getMembersList()) {
      progress.put(entry.getMember(), entry);
    }
  }

  private void scheduleTick() {
    context.getEventLoop().schedule(Duration.ofMillis(tickMillis), this::onTick);
  }

  private void onTick() {
    scheduleTick();
    progress.put(member, subject.getProgress());
    if (member == view.getRoot()) {
      silentTicks.keySet().forEach(child -> sendHeartbeat(child, Heartbeat.newBuilder()));
    } else if (view.isActive(member) || view.getCapacity(member) == 0) {
      sendHeartbeat(parent, Heartbeat.newBuilder().addAllMembers(progress.values()));
      progress.clear();
    }
    silentTicks.replaceAll((_, ticks) -> ticks + 1);
    revisePolicy();
  }

  private void sendHeartbeat(int receiver, Heartbeat.Builder heartbeat) {
    context.send(receiver, view.createEnvelope().setHeartbeat(heartbeat).build());
  }

  private void revisePolicy() {
    LoadPolicy policy = view.getPolicy();
    long nowNanos = context.getEventLoop().nanoTime();
    int backoff = nowNanos - viewStartNanos > BACKOFF_RESET_NANOS ? 0 : policy.getBackoff();
    Map<Integer, Float> capacities = new TreeMap<>(policy.getCapacitiesMap());
    long standbyAgeMillis = Duration.ofNanos(subject.getStandbyAgeNanos()).toMillis();
    int standbyTicks = Math.clamp(standbyAgeMillis, 0, MAX_STANDBY_TIMEOUT_MILLIS) / tickMillis;
    suspendSilentMembers(capacities, Math.max(TIMEOUT_TICKS << backoff, standbyTicks));
    if (member == view.getRoot() && capacities.equals(policy.getCapacitiesMap())) {
      if (capacities
          .entrySet()
          .removeIf(entry -> entry.getValue() == 0 && progress.containsKey(entry.getKey()))) {
        backoff = Math.min(MAX_BACKOFF, backoff + 1);
      } else if (progress.size() > view.listActiveMembers().length / 2) {
        balancer
            .revisePolicy(progress, subject.getForecast(), nowNanos)
            .ifPresent(subject::issuePolicy);
      }
    }
    if (!capacities.equals(policy.getCapacitiesMap())) {
      subject.issuePolicy(
          policy.toBuilder()
              .clearLastRound()
              .clearCapacities()
              .putAllCapacities(capacities)
              .setBackoff(backoff));
    }
  }

  private void suspendSilentMembers(Map<Integer, Float> capacities, int timeoutTicks) {
    silentTicks.forEach((watched, ticks) -> {
      // The root's children use different timeouts, so that few of them issue a policy.
      int extraTicks = watched == view.getRoot() ? member % 7 : 0;
      if (ticks > timeoutTicks + extraTicks) {
        capacities.put(watched, 0f);
      }
    });
  }
}
