package io.stagger.testing.simulator;

import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.core.CoordinatorSettings;
import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.StageView;
import io.stagger.formats.output.StagedOutput;
import io.stagger.simulation.Simulator;
import io.stagger.testing.simulator.SimulatedCluster.NodeSlot;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.SyncMode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * One seeded history: PageRank and k-means run under random faults while a client reads their
 * committed rounds. Then every machine loses power, and the results must still be right.
 *
 * <p>The last 300 of each 1,000 seeds also have a {@link StragglerSchedule}, more faults, exports
 * and a breadth-first search. The last 20 have a large cluster. From 940 to 959, k-means uses panel
 * bounds. From 600 to 699, the stragglers come with a {@link DegradationSchedule}.
 */
public final class ClusterSimulation {
  private static final String JOB_JSON = "{\"%s\": 1}".formatted(StagedOutput.JOB_FILE_FIELD);

  private final Simulator simulator;
  private final RandomGenerator random;
  private final SimulatedCluster cluster;
  private final LogInvariants invariants;
  private final FaultInjector faults;
  private final SimulatedClient client;
  private final boolean hasStragglers;
  private final boolean hasDegradedWorkers;
  private final boolean hasExport;
  private final boolean usesPanelBounds;
  private final boolean hasTinySplits;

  /** 0 if the seed draws the cluster and the tuning switches. */
  private final int machineCount;

  private ClusterSimulation(long seed, int machineCount) {
    this.machineCount = machineCount;
    boolean isLarge = seed % 1000 >= 980;
    hasExport = seed % 1000 >= 700;
    hasDegradedWorkers = seed % 1000 >= 600 && !hasExport;
    hasStragglers = hasDegradedWorkers || (hasExport && !isLarge);
    usesPanelBounds = seed % 1000 >= 940 && seed % 1000 < 960;
    hasTinySplits = hasStragglers && !usesPanelBounds && seed % 3 == 0;
    simulator = new Simulator(seed);
    random = simulator.createRandom();
    cluster =
        new SimulatedCluster(
            simulator,
            machineCount > 0
                ? _ ->
                    new SimulatedCluster.Shape(
                        CoordinatorSettings.DEFAULT, machineCount, machineCount, 3L << 30)
                : isLarge
                    ? SimulatedCluster.Shape::drawLargeShape
                    : SimulatedCluster.Shape::drawShape,
            this::onLogEntry);
    invariants = new LogInvariants(cluster);
    faults = new FaultInjector(simulator, cluster);
    client = new SimulatedClient(simulator, cluster);
    simulator.addInvariant(invariants::checkNewEntries);
  }

  /** The size of a history. Equal seeds give equal outcomes. */
  public record Outcome(long eventCount, int faultCount) {}

  /** Runs {@code seed} with input files in {@code directory}, and throws if an invariant breaks. */
  public static Outcome runSeed(long seed, Path directory) throws IOException {
    return runSeed(seed, 0, directory);
  }

  /**
   * Runs {@code seed} on {@code machineCount} machines, with the default design and larger inputs.
   */
  public static Outcome runSeed(long seed, int machineCount, Path directory) throws IOException {
    return new ClusterSimulation(seed, machineCount).run(directory);
  }

  private Outcome run(Path directory) throws IOException {
    cluster.listNodes().forEach(NodeSlot::startIfStopped);
    simulator.runFor(Duration.ofMillis(200));
    PageRankWorkload pageRank = new PageRankWorkload(directory, random, 20 * machineCount);
    KMeansWorkload kMeans =
        new KMeansWorkload(directory, random, usesPanelBounds, 40 * machineCount);
    long uploadId = client.call(ClusterService::openUpload);
    BlockRef init =
        client.call(service -> service.uploadBlock(uploadId, kMeans.encodeInitialCentroids()));
    JobSpec pageRankSpec = randomizeSpec(pageRank.createSpec());
    // A slow reader hands over its unread points only if it has thousands of splits.
    JobSpec kMeansSpec =
        randomizeSpec(kMeans.createSpec().putAttachments("init", init)).toBuilder()
            .putAllTuning(
                hasTinySplits
                    ? Map.of("split-bytes", "1", "partitions-per-worker", "16")
                    : Map.of())
            .build();
    if (random.nextBoolean()) {
      client.call(service -> service.submitJob(kMeansSpec));
    }
    StragglerSchedule stragglers =
        hasStragglers ? new StragglerSchedule(simulator, cluster, faults) : null;
    DegradationSchedule degradation =
        hasDegradedWorkers ? new DegradationSchedule(simulator, cluster) : null;
    String pageRankId = runJob(pageRankSpec, pageRank);
    String kMeansId = runJob(kMeansSpec, kMeans);
    if (stragglers != null) {
      stragglers.stop();
    }
    if (degradation != null) {
      degradation.stop();
    }

    cluster.listNodes().forEach(NodeSlot::losePower);
    cluster.listNodes().forEach(NodeSlot::startIfStopped);
    faults.stop();
    pageRank.checkFinalResult(client.readRound(pageRankId, false));
    kMeans.checkFinalResult(client.readRound(kMeansId, false));
    if (hasExport) {
      Path output = directory.resolve("output");
      exportResult(kMeansId, output);
      faults.stop();
      kMeans.checkExportedResult(output);
      checkBreadthFirstSearch(new BreadthFirstWorkload(directory, random), output);
    }
    if (random.nextInt(8) == 0) {
      checkGarbageCollection();
    }
    return new Outcome(simulator.getEventCount(), faults.getInjectedCount());
  }

  private void checkBreadthFirstSearch(BreadthFirstWorkload workload, Path earlierOutput)
      throws IOException {
    var stragglers = new StragglerSchedule(simulator, cluster, faults);
    String jobId = runJob(randomizeSpec(workload.createSpec()), workload);
    workload.checkFinalResult(client.readRound(jobId, false));
    overwriteOnWorkers(jobId, earlierOutput);
    stragglers.stop();
    faults.stop();
    workload.checkExportedResult(earlierOutput);
    LogInvariants.require(
        Files.notExists(earlierOutput.resolve("centroids.npy")),
        "OverwriteLeavesNoOldFile",
        "centroids.npy");
  }

  private JobSpec randomizeSpec(JobSpec.Builder spec) {
    if (machineCount > 0) {
      // These switches only let a small input reach every machine.
      return spec.setIdempotencyKey(spec.getAlgorithm())
          .putTuning("partitions-per-worker", "4")
          .putTuning("split-bytes", "100")
          .putTuning("min-slice-rows", "10")
          .build();
    }
    return spec.setIdempotencyKey(spec.getAlgorithm())
        .setSyncMode(
            random.nextInt(4) == 0 ? SyncMode.SYNC_MODE_BARRIER : SyncMode.SYNC_MODE_PARTIAL)
        .putTuning("partitions-per-worker", Integer.toString(random.nextInt(1, 5)))
        .putTuning("split-bytes", Integer.toString(random.nextInt(500, 8_000)))
        .putTuning("min-slice-rows", "10")
        .putTuning("slices-per-thread", Integer.toString(random.nextInt(1, 9)))
        .putTuning("checkpoint-interval-millis", Integer.toString(random.nextInt(10, 200)))
        .putTuning("group-rounds", Integer.toString(random.nextInt(1, 5)))
        .build();
  }

  private String runJob(JobSpec spec, Workload workload) {
    faults.allowExtraFaults(4);
    JobView job = client.call(service -> service.submitJob(spec));
    JobSummary checkedRound = JobSummary.getDefaultInstance();
    while (job.getState() != JobState.JOB_STATE_COMPLETE) {
      JobView previous = job;
      if (job.hasFailure()) {
        requireRefusal(job);
      } else if (!job.getCommittedRound().equals(checkedRound)) {
        checkedRound = job.getCommittedRound();
        workload.checkCommittedRound(client.readRound(job.getId(), true));
      }
      client.sleep(Duration.ofMillis(random.nextInt(5, 200)), () -> describeWait(previous));
      job = client.call(service -> service.submitJob(spec));
      LogInvariants.require(
          !previous.getAccepted() || job.getId().equals(previous.getId()),
          "OneJobPerKey",
          job.getId());
    }
    return job.getId();
  }

  private void exportResult(String jobId, Path output) {
    try (StagedOutput staged = StagedOutput.create(output.toString(), false)) {
      runExport(
          ExportSpec.newBuilder().setSourceJobId(jobId).setLocation(staged.getStagingLocation()));
      staged.publish(JOB_JSON.getBytes(StandardCharsets.UTF_8));
    }
  }

  private void overwriteOnWorkers(String jobId, Path output) {
    runExport(
        ExportSpec.newBuilder()
            .setSourceJobId(jobId)
            .setLocation(output.toString())
            .putAllOptions(
                Map.of("on-workers", "true", "overwrite", "true", "job-json", JOB_JSON)));
  }

  private void runExport(ExportSpec.Builder export) {
    JobSpec spec =
        JobSpec.newBuilder().setIdempotencyKey(export.getSourceJobId()).setExport(export).build();
    JobView job = client.call(service -> service.submitJob(spec));
    faults.allowExtraFaults(3);
    for (int index = 0; index < 3; index++) {
      faults.injectExtraFault();
    }
    while (job.getState() != JobState.JOB_STATE_COMPLETE) {
      if (job.hasFailure()) {
        requireRefusal(job);
      }
      client.sleep(Duration.ofMillis(100), job::toString);
      job = client.call(service -> service.submitJob(spec));
    }
  }

  private static void requireRefusal(JobView job) {
    LogInvariants.require(
        job.getFailure().getKind() == FailureKind.FAILURE_KIND_REFUSED,
        "ValidJobsDoNotFail",
        job.getFailure().getMessage() + "\n" + job.getFailure().getStackTrace());
  }

  private static String describeWait(JobView job) {
    List<StageKind> unfinished =
        job.getStagesList().stream()
            .filter(stage -> stage.getEndMillis() == 0)
            .map(StageView::getKind)
            .toList();
    return "%s %s %s%n%s"
        .formatted(job.getSpec().getAlgorithm(), unfinished, job.getWaitReason(), job);
  }

  /** Without faults, the disks must come to hold only referenced blocks, each in two domains. */
  private void checkGarbageCollection() {
    simulator.runFor(Duration.ofSeconds(45));
    BlockTable blocks = invariants.getState().getBlocks();
    LogInvariants.require(
        blocks.listBlocks().stream().noneMatch(blocks::isUnderReplicated),
        "LostCopiesAreRepaired",
        "");
    Set<String> garbage = invariants.listUnreferencedBlocks();
    LogInvariants.require(garbage.isEmpty(), "GarbageIsDeleted", garbage.toString());
  }

  private void onLogEntry(byte[] encoded) {
    LogEntry entry = LogInvariants.parseEntry(encoded);
    if (entry.hasMarkDown()) {
      faults.onWorkerDeclaredDown();
    }
    invariants.recordEntry(entry);
    if (!invariants.getState().getJobs().listJobs().isEmpty()) {
      faults.onLogEntry();
    }
  }
}
