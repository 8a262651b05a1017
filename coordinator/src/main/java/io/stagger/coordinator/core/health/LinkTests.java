package io.stagger.coordinator.core.health;

import io.stagger.coordinator.core.term.Term;
import io.stagger.transport.Peer;
import io.stagger.transport.proto.LeaderMessage;
import io.stagger.transport.proto.LinkTest;
import io.stagger.transport.proto.LinkTestResult;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.DoubleConsumer;

/** Has workers measure the rates of links, and keeps the rate between two healthy workers. */
final class LinkTests {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);
  private static final long REFERENCE_INTERVAL_TICKS = 3;
  private static final int MAX_REFERENCE_COUNT = 256;

  /** A test passes at this share of the rate between healthy workers. */
  private static final double MIN_REFERENCE_SHARE = 0.25;

  /** A test also passes at this rate, above which it mostly measures the delays of scheduling. */
  private static final double SUFFICIENT_BYTES_PER_SECOND = 20e6;

  private final Term term;
  private final Map<Long, DoubleConsumer> callbacksByTestId = new HashMap<>();
  private final NavigableMap<Long, Double> referenceRatesByTick = new TreeMap<>();
  private long lastTestId;
  private boolean isMeasuringReference;
  private int referenceCount;

  LinkTests(Term term) {
    this.term = term;
    // A result for an earlier leader must not match a test of this one.
    lastTestId = term.getNumber() << Integer.SIZE;
  }

  /** Returns those of {@code testers} on other hosts than {@code peer}, or all if none is. */
  static List<WorkerInfo> selectRemote(List<WorkerInfo> testers, WorkerInfo peer) {
    List<WorkerInfo> remote =
        testers.stream().filter(tester -> !tester.getHost().equals(peer.getHost())).toList();
    return remote.isEmpty() ? testers : remote;
  }

  /** Calls {@code onRate} once, with bytes per second, or with 0 after a timeout. */
  void measureRate(WorkerInfo tester, WorkerInfo peer, DoubleConsumer onRate) {
    long testId = ++lastTestId;
    callbacksByTestId.put(testId, onRate);
    term.sendMessage(
        Peer.of(tester),
        LeaderMessage.newBuilder()
            .setLinkTest(LinkTest.newBuilder().setTestId(testId).setPeer(peer)));
    term.getLoop().schedule(TIMEOUT, () -> completeTest(testId, 0));
  }

  void recordResult(LinkTestResult result) {
    completeTest(result.getTestId(), 1e9 * result.getByteCount() / Math.max(1, result.getNanos()));
  }

  private void completeTest(long testId, double rate) {
    DoubleConsumer onRate = callbacksByTestId.remove(testId);
    if (onRate != null) {
      onRate.accept(rate);
    }
  }

  /** Returns the median rate between healthy workers since {@code tick}, or 0 without a test. */
  double getReferenceRate(long tick) {
    List<Double> rates = referenceRatesByTick.tailMap(tick).values().stream().sorted().toList();
    return rates.isEmpty() ? 0 : rates.get(rates.size() / 2);
  }

  /** Judges the {@code rate} of a test that began at {@code tick}. */
  boolean isHealthyRate(double rate, long tick) {
    double referenceRate = getReferenceRate(tick - WaitHistory.RECENT_TICKS);
    return rate >= SUFFICIENT_BYTES_PER_SECOND
        || (referenceRate > 0 && rate >= MIN_REFERENCE_SHARE * referenceRate);
  }

  /** Tests another pair of {@code healthy} workers, unless a test is running or recent. */
  void refreshReference(List<WorkerInfo> healthy, long tick) {
    if (isMeasuringReference
        || referenceRatesByTick.higherKey(tick - REFERENCE_INTERVAL_TICKS) != null
        || healthy.isEmpty()) {
      return;
    }
    // Each pair gets two tests, since the first may have to open its connection.
    int index = Math.floorMod(referenceCount++ / 2, healthy.size());
    WorkerInfo tester = healthy.get(index);
    // Loopback says nothing about the links between hosts.
    boolean isSingleHost = term.getState().getWorkers().listHosts().size() == 1;
    for (int offset = 1; offset < healthy.size(); offset++) {
      WorkerInfo peer = healthy.get((index + offset) % healthy.size());
      if (isSingleHost || !peer.getHost().equals(tester.getHost())) {
        isMeasuringReference = true;
        measureRate(
            tester,
            peer,
            rate -> {
              isMeasuringReference = false;
              referenceRatesByTick.put(tick, rate);
              if (referenceRatesByTick.size() > MAX_REFERENCE_COUNT) {
                referenceRatesByTick.pollFirstEntry();
              }
            });
        return;
      }
    }
  }
}
