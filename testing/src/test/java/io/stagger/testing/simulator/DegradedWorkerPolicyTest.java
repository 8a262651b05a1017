package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.coordinator.core.health.DegradedWorkerPolicy;
import io.stagger.coordinator.core.term.ReplicatedLog;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.metadata.EntryApplier;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.simulation.SimulatedNetwork;
import io.stagger.simulation.SimulatedProcess;
import io.stagger.simulation.Simulator;
import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import io.stagger.transport.proto.LeaderMessage;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.health.WaitMeter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The workers' meters and the leader's policy, under traffic that no small job produces. */
class DegradedWorkerPolicyTest {
  private static final int WORKER_COUNT = 12;
  private static final long NANOS_PER_BYTE_AT_100_MBIT = 80;
  private static final Duration DURATION = Duration.ofSeconds(20);

  private final Simulator simulator = new Simulator(1);
  private final SimulatedNetwork network = new SimulatedNetwork(simulator);
  private final SimulatedProcess leader = new SimulatedProcess(simulator);
  private final ClusterState state = new ClusterState();
  private final Term term =
      new Term(1, state, leader, network.attach(leader, new Peer("leader", 0, 1)), new Log());
  private final DegradedWorkerPolicy policy = new DegradedWorkerPolicy(term);
  private final List<Worker> workers = new ArrayList<>();

  /** The incarnation of each exclusion. */
  private final List<Long> excluded = new ArrayList<>();

  private Worker suspect;

  private final class Log implements ReplicatedLog {
    @Override
    public void appendEntry(
        byte[] encoded, Consumer<byte[]> onApplied, Consumer<Throwable> onFailure) {
      try {
        LogEntry entry = LogEntry.parseFrom(encoded);
        if (!entry.getSetExclusion().getReason().isEmpty()) {
          excluded.addAll(entry.getSetExclusion().getIncarnationsList());
        }
        onApplied.accept(new EntryApplier(state).applyEntry(entry).toByteArray());
      } catch (InvalidProtocolBufferException e) {
        throw new AssertionError(e);
      }
    }

    @Override
    public void awaitCurrentState(Runnable onCurrent, Consumer<Throwable> onFailure) {
      onCurrent.run();
    }
  }

  private final class Worker {
    private final SimulatedProcess process = new SimulatedProcess(simulator);
    private final WorkerInfo info;
    private final WaitMeter meter;
    private long loopCpuNanos;
    private long processCpuNanos;

    Worker(int index) {
      info =
          WorkerInfo.newBuilder()
              .setNodeId("worker-" + index)
              .setHost("host-" + index)
              .setIncarnation(100L + index)
              .build();
      meter =
          new WaitMeter(
              process,
              () -> loopCpuNanos,
              () -> processCpuNanos,
              network.attach(process, Peer.of(info)));
      meter.getNetwork().setReceiver(Service.STAGE, (_, _, _) -> {});
      meter.getNetwork().setReceiver(Service.STORAGE, (_, _, _) -> {});
      meter.getNetwork().setReceiver(Service.CONTROL, (_, header, _) -> runLinkTest(header));
    }

    private void runLinkTest(byte[] header) {
      try {
        meter.runLinkTest(LeaderMessage.parseFrom(header).getLinkTest(), policy::recordTestResult);
      } catch (InvalidProtocolBufferException e) {
        throw new AssertionError(e);
      }
    }

    void sendBytes(Worker target, int byteCount) {
      if (!target.equals(this)) {
        meter
            .getNetwork()
            .send(Peer.of(target.info), Service.STAGE, new byte[1], ByteBuffer.allocate(byteCount));
      }
    }

    void setNanosPerByte(long nanos) {
      network.setLinkNanosPerByte(info.getHost(), nanos);
    }
  }

  @BeforeEach
  void startWorkers() {
    for (int index = 0; index < WORKER_COUNT; index++) {
      Worker worker = registerWorker(index);
      workers.add(worker);
      repeat(worker.process, 200, () -> workers.forEach(peer -> worker.sendBytes(peer, 100)));
      simulator.runFor(Duration.ofMillis(40));
    }
    repeat(leader, 100, policy::onTick);
    simulator.runFor(Duration.ofSeconds(1));
    suspect = workers.get(3);
  }

  private Worker registerWorker(int index) {
    var worker = new Worker(index);
    LogEntry.Builder entry = LogEntry.newBuilder();
    entry.getRegisterWorkerBuilder().setWorker(worker.info);
    term.proposeDecision("registering", entry);
    repeat(
        worker.process,
        500,
        () -> policy.recordReport(worker.info.getIncarnation(), worker.meter.takeReport()));
    return worker;
  }

  private static void repeat(EventLoop loop, long intervalMillis, Runnable action) {
    loop.schedule(
        Duration.ofMillis(intervalMillis),
        () -> {
          repeat(loop, intervalMillis, action);
          action.run();
        });
  }

  /** Each transfer would take 7 s at 100 Mbit/s, and all end at the same time. */
  private void startHubTraffic(boolean isSender) {
    workers.forEach(
        peer -> (isSender ? suspect : peer).sendBytes(isSender ? peer : suspect, 8 << 20));
  }

  private void pauseSuspect(
      long pauseMillis, long runMillis, double loopShare, double processShare) {
    repeat(
        leader,
        pauseMillis + runMillis,
        () -> {
          suspect.process.pause();
          simulator.schedule(
              Duration.ofMillis(pauseMillis),
              () -> {
                suspect.loopCpuNanos += (long) (1e6 * loopShare * (double) pauseMillis);
                suspect.processCpuNanos += (long) (1e6 * processShare * (double) pauseMillis);
                suspect.process.resume();
              });
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHubWithAnOrdinaryLinkStays(boolean isSender) {
    workers.forEach(worker -> worker.setNanosPerByte(NANOS_PER_BYTE_AT_100_MBIT));
    startHubTraffic(isSender);
    simulator.runFor(Duration.ofSeconds(5));
    // Its earlier waits must not be compared with the later rate of the other links.
    workers.forEach(worker -> worker.setNanosPerByte(0));

    simulator.runFor(DURATION);

    assertThat(excluded).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHubWithASlowLinkIsExcludedBeforeAnyEchoReturns(boolean isSender) {
    suspect.setNanosPerByte(10 * NANOS_PER_BYTE_AT_100_MBIT);
    startHubTraffic(isSender);

    simulator.runFor(Duration.ofSeconds(3));

    assertThat(excluded).containsExactly(suspect.info.getIncarnation());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongWaitOnOneLinkExcludesItsSlowEnd(boolean isSender) {
    suspect.setNanosPerByte(10 * NANOS_PER_BYTE_AT_100_MBIT);
    Worker peer = workers.getFirst();
    (isSender ? suspect : peer).sendBytes(isSender ? peer : suspect, 8 << 20);

    simulator.runFor(Duration.ofSeconds(4));

    assertThat(excluded).containsExactly(suspect.info.getIncarnation());
  }

  @ParameterizedTest
  @CsvSource({"1, 0.03", "0.16, 0.01", "0.05, 1", "0.02, 0.33"})
  void aWorkerWhoseOwnWorkDelaysItsEventLoopStays(double loopShare, double processShare) {
    pauseSuspect(900, 10, loopShare, processShare);

    simulator.runFor(DURATION);

    assertThat(excluded).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 900, 1800, 5000})
  void aWorkerThatIsMostlyPausedIsExcludedOnce(long pauseMillis) {
    pauseSuspect(pauseMillis, pauseMillis / 9, 0.02, 0.1);

    simulator.runFor(DURATION.multipliedBy(3));

    assertThat(excluded).containsExactly(suspect.info.getIncarnation());
  }

  @ParameterizedTest
  @ValueSource(longs = {7, 500, 1000, 3000})
  void aWorkerThatIsPausedBrieflyOrRarelyStays(long pauseMillis) {
    pauseSuspect(pauseMillis, pauseMillis < 10 ? 3 : 3 * pauseMillis, 0, 0);

    simulator.runFor(DURATION);

    assertThat(excluded).isEmpty();
  }

  @Test
  void halfOfTheWorkersAreNotExcluded() {
    for (Worker worker : workers.subList(0, WORKER_COUNT / 2)) {
      worker.setNanosPerByte(100_000);
      workers.forEach(peer -> worker.sendBytes(peer, 10_000));
    }

    simulator.runFor(DURATION);

    assertThat(excluded).isEmpty();
  }

  /** Three peers wait behind a cut all the time, and 300 workers raise the limit to 3.5 s. */
  @ParameterizedTest
  @CsvSource({"2500, 0", "20000, 1"})
  void earlierWaitsDoNotCountAgainstALinkThatHasPassedATest(int slowMillis, int exclusionCount) {
    for (int index = WORKER_COUNT; index < 300; index++) {
      registerWorker(index);
    }
    workers.subList(6, 9).forEach(peer -> network.cutLink("host-3", peer.info.getHost()));
    simulator.runFor(DURATION);

    suspect.setNanosPerByte(10 * NANOS_PER_BYTE_AT_100_MBIT);
    simulator.runFor(Duration.ofMillis(slowMillis));

    assertThat(excluded).hasSize(exclusionCount);
  }

  /** Brief pauses make some echoes late, and the end of the cut answers all others. */
  @ParameterizedTest
  @ValueSource(longs = {4, 100})
  void theEndsOfACutAreLeftToTheDetectorOfCuts(long cutSeconds) {
    workers.subList(6, 9).forEach(peer -> network.cutLink("host-3", peer.info.getHost()));
    simulator.schedule(Duration.ofSeconds(cutSeconds), network::healLinks);
    pauseSuspect(150, 800, 0, 0);

    simulator.runFor(DURATION);

    assertThat(excluded).isEmpty();
  }
}
