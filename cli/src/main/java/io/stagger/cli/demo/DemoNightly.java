package io.stagger.cli.demo;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.cli.job.JobRunner;
import io.stagger.client.JobInput;
import io.stagger.client.JobOutput;
import io.stagger.client.JobRequest;
import io.stagger.client.StaggerClient;
import io.stagger.client.model.InputKind;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Sync;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.generator.graph.GraphGenerator;
import io.stagger.generator.graph.GraphShape;
import io.stagger.generator.points.PointGenerator;
import io.stagger.generator.points.PointShape;
import io.stagger.reference.kmeans.KMeansVerifier;
import io.stagger.reference.pagerank.ExpectedRanks;
import io.stagger.reference.pagerank.PageRankReference;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * The demo's inputs, jobs and checks. The inputs grow with the core count, to keep its duration.
 */
record DemoNightly(Path directory, int coreCount) {
  private static final long EDGES_PER_CORE = 500_000;
  private static final long POINTS_PER_CORE = 150_000;
  private static final int DIMENSION_COUNT = 64;
  private static final int CLUSTER_COUNT = 128;
  private static final int MAX_ROUNDS = 10;
  private static final int PART_COUNT = 16;

  String describeInputs() {
    return "%,d links and %,d vectors of %d dimensions (k = %d)"
        .formatted(
            EDGES_PER_CORE * coreCount,
            POINTS_PER_CORE * coreCount,
            DIMENSION_COUNT,
            CLUSTER_COUNT);
  }

  void generateInputs() throws IOException {
    new GraphGenerator(GraphShape.WEB, EDGES_PER_CORE * coreCount, 1)
        .writeShard(getInput(InputKind.GRAPH), PART_COUNT, 0, 1);
    new PointGenerator(PointShape.TOPICS, POINTS_PER_CORE * coreCount, DIMENSION_COUNT, 1)
        .writeShard(getInput(InputKind.POINTS), PART_COUNT, 0, 1);
  }

  DemoCommand.Run runJobs(StaggerClient client, Sync sync) {
    long startNanos = System.nanoTime();
    JobStatus ranks =
        runJob(client, JobRequest.forAlgorithm("pagerank", InputKind.GRAPH), InputKind.GRAPH, sync);
    JobRequest request =
        JobRequest.forAlgorithm("kmeans", InputKind.POINTS)
            .putParameter("k", CLUSTER_COUNT)
            .putParameter("max-rounds", MAX_ROUNDS);
    JobStatus clusters = runJob(client, request, InputKind.POINTS, sync);
    return new DemoCommand.Run(sync, (System.nanoTime() - startNanos) / 1e9, ranks, clusters);
  }

  /** Throws unless every result of {@code runs} is right. */
  void verifyResults(List<DemoCommand.Run> runs) throws IOException {
    Path verifiedClusters = getOutput(runs.getFirst().kmeans().idempotencyKey());
    float[][] points =
        KMeansVerifier.readPoints(listFiles(getInput(InputKind.POINTS)), ReadOptions.DEFAULT);
    var clusterReport = KMeansVerifier.verifyResult(points, null, MAX_ROUNDS, verifiedClusters);
    requireMatch(clusterReport.isMatch(), clusterReport);
    ExpectedRanks expectedRanks =
        PageRankReference.of(listFiles(getInput(InputKind.GRAPH))).computeRanks();
    for (DemoCommand.Run run : runs) {
      var rankReport =
          expectedRanks.verifyResult(
              listFiles(getOutput(run.pagerank().idempotencyKey()).resolve("ranks")),
              1e-6,
              run.pagerank().findMetric("errorBound").orElseThrow());
      requireMatch(rankReport.match(), rankReport);
      for (String name : List.of("centroids.npy", "assignments.npy")) {
        Path file = getOutput(run.kmeans().idempotencyKey()).resolve(name);
        requireMatch(
            Files.mismatch(file, verifiedClusters.resolve(name)) < 0,
            name + " differs between the runs");
      }
    }
  }

  private JobStatus runJob(StaggerClient client, JobRequest request, InputKind kind, Sync sync) {
    request.setInput(JobInput.of(getInput(kind).toString())).setSync(sync);
    JobStatus job =
        new JobRunner(client, null)
            .runJob(
                request,
                new JobOutput(getOutput(request.getIdempotencyKey()).toString(), Map.of(), true));
    if (job.error() != null) {
      throw job.error().toException();
    }
    return job;
  }

  private Path getInput(InputKind kind) {
    return directory.resolve(kind.name());
  }

  private Path getOutput(String idempotencyKey) {
    return directory.resolve(idempotencyKey);
  }

  private static void requireMatch(boolean match, Object report) {
    if (!match) {
      throw new StaggerException(ErrorCode.JOB_FAILED, "verification failed: " + report);
    }
  }

  private static List<InputFile> listFiles(Path location) {
    return FileAccess.createUnrestricted().listFiles(location.toString());
  }
}
