package io.stagger.benchmarks.nightly;

import static io.stagger.benchmarks.page.LabelCheck.CENTROID_FILE;

import io.stagger.benchmarks.page.CentroidDigest;
import io.stagger.benchmarks.page.LabelCheck;
import io.stagger.benchmarks.page.RankCheck;
import io.stagger.client.JobRequest;
import io.stagger.client.model.JobStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Verifies the outputs of {@code page-32}, which are too large for the plain references. */
final class PageResultChecker implements NightChecker {
  private final Workload workload;
  private final ClusterExecutor executor;
  private final SplittableRandom random;
  private @Nullable CentroidDigest firstDigest;

  PageResultChecker(Workload workload, ClusterExecutor executor) {
    this.workload = workload;
    this.executor = executor;
    random = new SplittableRandom(workload.seed);
  }

  @Override
  public void checkResults(
      Map<String, Path> inputs, Path outputDirectory, Map<String, TimedJob> jobs)
      throws IOException, InterruptedException {
    for (Map.Entry<String, TimedJob> job : jobs.entrySet()) {
      Path output = outputDirectory.resolve(job.getKey());
      JobStatus status = job.getValue().status();
      if (job.getKey().equals("kmeans")) {
        checkClustering(Objects.requireNonNull(inputs.get("kmeans")), output, status);
      } else {
        var check = new RankCheck(workload.graphShape, workload.getEdgeCount(), workload.seed);
        requireNoFailure(
            RankCheck.listFailures(check.checkParts(output).stream().toList(), status));
      }
    }
  }

  private void checkClustering(Path input, Path output, JobStatus job)
      throws IOException, InterruptedException {
    checkLabels(output, job, null);
    Path centroidFile = output.resolve(CENTROID_FILE);
    CentroidDigest digest = CentroidDigest.computeDigest(input, centroidFile);
    firstDigest = Objects.requireNonNullElse(firstDigest, digest);
    ResultChecker.requireMatch(
        digest.equals(firstDigest), "the centroids differ from the first run's");
    if (job.rounds() > 0 && !digest.hasVerifiedMeans()) {
      System.err.println("Running k-means with one round fewer, to check the means");
      Path previous = output.resolveSibling("previous");
      JobRequest request =
          workload.createRequest("kmeans", input).putParameter("max-rounds", job.rounds() - 1);
      checkLabels(previous, executor.runUntimedJob(request, previous), centroidFile);
      digest.recordVerifiedMeans();
    }
    System.err.println("The centroids " + digest.hash() + " have passed");
  }

  private void checkLabels(Path output, JobStatus job, @Nullable Path nextCentroidFile)
      throws IOException {
    var check =
        new LabelCheck(
            workload.pointShape,
            workload.getPointCount(),
            workload.dimensionCount,
            workload.seed,
            random.nextLong());
    requireNoFailure(
        check.listFailures(
            check.checkParts(output).stream().toList(),
            job,
            output.resolve(CENTROID_FILE),
            nextCentroidFile));
  }

  private static void requireNoFailure(List<String> failures) {
    ResultChecker.requireMatch(failures.isEmpty(), String.join("; ", failures));
  }
}
