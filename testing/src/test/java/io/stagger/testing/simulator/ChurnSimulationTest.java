package io.stagger.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.core.CoordinatorSettings;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.simulation.Simulator;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.SyncMode;
import io.stagger.transport.proto.WorkerInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Workers vanish with their disks, one at a time and in a burst, and empty ones join. The churn
 * never ends, so a job that completes has made progress in spite of it.
 */
class ChurnSimulationTest {
  private static final int MACHINE_COUNT = 120;
  private static final Duration NOTICE = Duration.ofSeconds(3);

  /** Makes a task of 1 ms take long enough for a job to see many losses. */
  private int slowdown = 60;

  private final List<WorkerSlot> runningWorkers = new ArrayList<>();
  private Simulator simulator;
  private RandomGenerator random;
  private SimulatedCluster cluster;
  private SimulatedClient client;
  private LogInvariants invariants;
  private List<BlockRef> attachments = List.of();
  private int startedCount;
  private int lossCount;
  private boolean isChurning;

  /** {@code -Dchurn.seeds=N} runs more. */
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("churn.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void pageRankMatchesTheReference(long seed, @TempDir Path directory) throws IOException {
    startCluster(seed);
    PageRankWorkload workload = new PageRankWorkload(directory, random, 2_000);

    workload.checkFinalResult(runJob(workload.createSpec()));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void kMeansMatchesTheReference(long seed, @TempDir Path directory) throws IOException {
    startCluster(seed);
    KMeansWorkload workload = new KMeansWorkload(directory, random, false, 5_000);
    long leaseId = client.call(ClusterService::openUpload);
    BlockRef centroids =
        client.call(service -> service.uploadBlock(leaseId, workload.encodeInitialCentroids()));
    attachments = List.of(centroids);

    workload.checkFinalResult(runJob(workload.createSpec().putAttachments("init", centroids)));
  }

  /** A round takes longer than the mean interval between two losses. */
  @Test
  void kMeansWithLongRoundsCompletes(@TempDir Path directory) throws IOException {
    for (long seed : new long[] {8, 2, 3, 4, 5}) {
      ChurnSimulationTest simulation = new ChurnSimulationTest();
      simulation.slowdown = 300;
      simulation.kMeansMatchesTheReference(
          seed, Files.createDirectory(directory.resolve("seed-" + seed)));
    }
  }

  private void startCluster(long seed) {
    simulator = new Simulator(seed);
    random = simulator.createRandom();
    cluster =
        new SimulatedCluster(
            simulator,
            _ ->
                new SimulatedCluster.Shape(
                    new CoordinatorSettings(Duration.ofSeconds(2), 1),
                    MACHINE_COUNT,
                    MACHINE_COUNT,
                    3L << 30),
            entry -> invariants.recordEntry(LogInvariants.parseEntry(entry)));
    invariants = new LogInvariants(cluster);
    simulator.addInvariant(invariants::checkNewEntries);
    client = new SimulatedClient(simulator, cluster);
    cluster.listCoordinators().forEach(NodeSlot::startIfStopped);
    startWorkers(random.nextInt(6, 13));
    simulator.runFor(Duration.ofSeconds(1));
  }

  private SimulatedClient.Round runJob(JobSpec.Builder template) {
    JobSpec spec =
        template
            .setIdempotencyKey("job")
            .setSyncMode(
                random.nextInt(5) == 0 ? SyncMode.SYNC_MODE_BARRIER : SyncMode.SYNC_MODE_PARTIAL)
            .putTuning("group-size", Integer.toString(random.nextInt(3, 17)))
            .putTuning("partitions-per-worker", "4")
            .putTuning("split-bytes", "4000")
            .putTuning("min-slice-rows", "50")
            .putTuning("checkpoint-interval-millis", "3000")
            .build();
    String jobId = client.call(service -> service.submitJob(spec)).getId();
    isChurning = true;
    simulator.schedule(Duration.ofMillis(random.nextInt(1_000)), () -> loseWorkers(1));
    scheduleLoss();
    simulator.schedule(
        Duration.ofMillis(random.nextInt(15_000)), () -> loseWorkers(runningWorkers.size() / 3));
    simulator.schedule(
        Duration.ofMillis(random.nextInt(15_000)), () -> startWorkers(random.nextInt(1, 9)));
    JobView job;
    do {
      JobView current = client.call(service -> service.awaitJob(jobId, Duration.ofSeconds(1)));
      client.sleep(Duration.ofMillis(1), current::toString);
      job = current;
    } while (job.getEndMillis() == 0);
    isChurning = false;

    assertThat(job.getState()).as("%s", job.getFailure()).isEqualTo(JobState.JOB_STATE_COMPLETE);
    assertThat(lossCount).isPositive();
    return client.readRound(jobId, false);
  }

  private void scheduleLoss() {
    simulator.schedule(
        Duration.ofMillis(random.nextInt(1_000, 8_000)),
        () -> {
          loseWorkers(1);
          scheduleLoss();
        });
  }

  /** Half of the losses have a notice. An empty machine replaces each lost one. */
  private void loseWorkers(int count) {
    if (!isChurning || runningWorkers.size() - count < 3) {
      return;
    }
    Collections.shuffle(runningWorkers, random);
    List<WorkerSlot> victims = List.copyOf(runningWorkers.subList(0, count));
    runningWorkers.removeAll(victims);
    boolean hasNotice = random.nextBoolean();
    for (WorkerSlot victim : victims) {
      lossCount++;
      if (hasNotice) {
        victim.requestStop();
      }
      simulator.schedule(hasNotice ? NOTICE : Duration.ZERO, () -> stopWorker(victim));
      simulator.schedule(Duration.ofMillis(random.nextInt(1, 10_000)), () -> startWorkers(1));
    }
  }

  /** Nothing can recompute an attachment, or a result without its export, so one copy survives. */
  private void stopWorker(WorkerSlot victim) {
    ClusterState state = invariants.getState();
    boolean isComplete =
        state.getJobs().listJobs().stream()
            .anyMatch(job -> job.getState() == JobState.JOB_STATE_COMPLETE);
    Set<String> otherHosts =
        cluster.listWorkers().stream()
            .filter(worker -> worker != victim && worker.getProcess().isAlive())
            .map(WorkerSlot::getHost)
            .collect(Collectors.toSet());
    if (!isComplete
        && attachments.stream()
            .allMatch(block ->
                state.getBlocks().listLiveHolders(block).stream()
                    .map(WorkerInfo::getHost)
                    .anyMatch(otherHosts::contains))) {
      victim.losePower();
    }
  }

  private void startWorkers(int count) {
    for (int index = 0; index < count && startedCount < MACHINE_COUNT; index++) {
      WorkerSlot worker = cluster.listWorkers().get(startedCount++);
      worker.setEphemeral(true);
      worker.startIfStopped();
      worker.getProcess().setSlowdown(slowdown);
      runningWorkers.add(worker);
    }
  }
}
