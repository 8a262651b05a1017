package io.stagger.benchmarks.machines;

import io.stagger.api.StaggerException;
import io.stagger.benchmarks.page.CentroidDigest;
import io.stagger.benchmarks.page.LabelCheck;
import io.stagger.benchmarks.page.RankCheck;
import io.stagger.client.model.JobStatus;
import io.stagger.reference.kmeans.LabelReport;
import io.stagger.reference.pagerank.RankReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the results of {@code page}: each machine checks its own parts, and the first merges the
 * reports. All machines call each method together, and only the first has a job's status.
 */
final class PartVerifier {
  private static final int CHUNK_BYTES = 4 << 20;

  /** Restores the input and the workers after a loss. */
  interface Repair {
    void repairCluster() throws IOException, InterruptedException;
  }

  /** The outcome on one machine. A machine without parts has empty lists. */
  record Report(List<RankReport> ranks, List<LabelReport> labels, List<String> errors) {}

  private final Plan plan;
  private final Machine machine;
  private final InputShards inputs;
  private final StepBarrier barrier;
  private final TimedClient client;
  private final Map<List<?>, CentroidDigest> firstDigests = new HashMap<>();

  PartVerifier(
      Plan plan, Machine machine, InputShards inputs, StepBarrier barrier, TimedClient client) {
    this.plan = plan;
    this.machine = machine;
    this.inputs = inputs;
    this.barrier = barrier;
    this.client = client;
  }

  /**
   * Checks and deletes the output of the job {@code name}. Returns, on the first machine, why a
   * complete job is wrong or unverified, and otherwise null.
   *
   * @param mayHaveLostParts whether a machine has lost its disk since the job's start
   */
  @Nullable String findProblem(
      String name,
      Build build,
      PlannedJob job,
      List<String> options,
      @Nullable JobStatus status,
      boolean mayHaveLostParts,
      Repair repair)
      throws IOException, InterruptedException {
    if (!barrier.broadcastDecision(status != null)) {
      client.discardOutput(name);
      return null;
    }
    Path centroidFile = getCentroidFile(name);
    try {
      String problem = checkOutput(name, build, job, status, mayHaveLostParts, null);
      if (job.readsGraph()) {
        return problem;
      }
      CentroidDigest digest = null;
      if (status != null && problem == null) {
        digest = CentroidDigest.computeDigest(inputs.getDirectory(job), centroidFile);
        List<?> key = List.of(build.home(), job, status.parameters());
        CentroidDigest first = firstDigests.putIfAbsent(key, digest);
        if (first != null && !first.equals(digest)) {
          problem = "WRONG: the centroids differ from the first run's";
        }
      }
      long rounds = status == null ? 0 : status.rounds();
      if (barrier.broadcastDecision(
          !plan.skipsMeans
              && problem == null
              && digest != null
              && rounds > 0
              && !digest.hasVerifiedMeans())) {
        List<String> previousOptions =
            Build.mergeOptions(options, List.of("--max-rounds=" + (rounds - 1)));
        problem = checkMeans(name, build, job, previousOptions, repair);
        if (problem == null && digest != null) {
          digest.recordVerifiedMeans();
        }
      }
      return problem;
    } finally {
      Files.deleteIfExists(centroidFile);
    }
  }

  /** The centroids of {@code name} must be the means under the labels of the previous round. */
  private @Nullable String checkMeans(
      String name, Build build, PlannedJob job, List<String> options, Repair repair)
      throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      repair.repairCluster();
      int changeCount = barrier.getChangeCount();
      String previousName = name + "-previous" + attempt;
      TimedClient.Outcome outcome =
          client.runJob(previousName, build, job, inputs.getDirectory(job), options);
      boolean isComplete = barrier.broadcastDecision(outcome.status() != null);
      boolean hasChanged = changeCount != barrier.getChangeCount();
      if (isComplete) {
        try {
          return checkOutput(
              previousName, build, job, outcome.status(), hasChanged, getCentroidFile(name));
        } finally {
          Files.deleteIfExists(getCentroidFile(previousName));
        }
      }
      if (!hasChanged) {
        return "UNVERIFIED: the labels have passed, but the job for the means has not completed: "
            + outcome.problem();
      }
    }
  }

  /** Exports the job's durable result again while parts are missing after a loss. */
  private @Nullable String checkOutput(
      String name,
      Build build,
      PlannedJob job,
      @Nullable JobStatus status,
      boolean mayHaveLostParts,
      @Nullable Path nextCentroidFile)
      throws IOException, InterruptedException {
    LabelCheck labelCheck = job.readsGraph() ? null : createLabelCheck(job, name);
    String outputName = name;
    boolean isAfterLoss = mayHaveLostParts;
    int changeCount = barrier.getChangeCount();
    for (int exportCount = 2; ; exportCount++) {
      Path output = client.getOutput(outputName);
      Report report =
          mergeReports(barrier.gatherValues(checkParts(job, labelCheck, output), Report.class));
      boolean hasCentroids =
          labelCheck == null
              || new FileTransfer(barrier, machine.getHost(), CHUNK_BYTES)
                  .fetchFile(output.resolve(LabelCheck.CENTROID_FILE), getCentroidFile(name));
      client.discardOutput(outputName);
      boolean hasAllParts =
          hasCentroids
              && (labelCheck == null
                  ? RankCheck.hasAllRows(report.ranks())
                  : labelCheck.hasAllRows(report.labels()));
      isAfterLoss |= changeCount != barrier.getChangeCount();
      if (!barrier.broadcastDecision(isAfterLoss && !hasAllParts && report.errors().isEmpty())) {
        return status == null
            ? null
            : describeFailures(report, labelCheck, status, getCentroidFile(name), nextCentroidFile);
      }
      isAfterLoss = false;
      changeCount = barrier.getChangeCount();
      outputName = name + "-export" + exportCount;
      String problem =
          status == null ? null : client.exportResult(outputName, build, status.id()).problem();
      boolean hasFailed = barrier.broadcastDecision(problem != null);
      if (hasFailed && changeCount == barrier.getChangeCount()) {
        return "UNVERIFIED: parts were lost, and the next export has not completed: " + problem;
      }
    }
  }

  /** Reports an unreadable part, because this machine's exit would pass for a loss. */
  private Report checkParts(PlannedJob job, @Nullable LabelCheck labelCheck, Path output) {
    try {
      if (labelCheck != null) {
        return new Report(List.of(), labelCheck.checkParts(output).stream().toList(), List.of());
      }
      var check = new RankCheck(job.getGraphShape(), inputs.getRowCount(job), plan.seed);
      return new Report(check.checkParts(output).stream().toList(), List.of(), List.of());
    } catch (IOException | StaggerException e) {
      return new Report(List.of(), List.of(), List.of(machine.getHost() + ": " + e.getMessage()));
    } finally {
      // The worker beside this process needs the memory.
      System.gc();
    }
  }

  private static @Nullable String describeFailures(
      Report report,
      @Nullable LabelCheck labelCheck,
      JobStatus status,
      Path centroidFile,
      @Nullable Path nextCentroidFile) {
    List<String> failures = new ArrayList<>(report.errors());
    try {
      failures.addAll(
          labelCheck == null
              ? RankCheck.listFailures(report.ranks(), status)
              : labelCheck.listFailures(report.labels(), status, centroidFile, nextCentroidFile));
    } catch (IOException | StaggerException e) {
      failures.add(Objects.toString(e.getMessage()));
    }
    return failures.isEmpty() ? null : "WRONG: " + String.join("; ", failures);
  }

  private static Report mergeReports(List<Report> reports) {
    return new Report(
        reports.stream().flatMap(report -> report.ranks().stream()).toList(),
        reports.stream().flatMap(report -> report.labels().stream()).toList(),
        reports.stream().flatMap(report -> report.errors().stream()).toList());
  }

  /** Each job has its own samples. */
  private LabelCheck createLabelCheck(PlannedJob job, String name) {
    return new LabelCheck(
        job.getPointShape(),
        inputs.getRowCount(job),
        plan.dimensionCount,
        plan.seed,
        plan.seed + name.hashCode());
  }

  /** Returns the first machine's copy of the centroids of the job {@code name}. */
  private Path getCentroidFile(String name) {
    return client.getOutput(name + ".centroids.npy");
  }
}
