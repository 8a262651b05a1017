package io.stagger.benchmarks.nightly;

import static io.stagger.benchmarks.nightly.Workload.listFiles;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.model.JobStatus;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.InputFile;
import io.stagger.reference.kmeans.KMeansVerifier;
import io.stagger.reference.pagerank.ExpectedRanks;
import io.stagger.reference.pagerank.PageRankReference;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Verifies outputs, and computes each reference answer only once. */
public final class ResultChecker implements NightChecker {
  /** How k-means results are verified. */
  public enum Mode {
    /** The reference repeats every round. */
    FULL,
    /** The reference labels the points from the final centroids, and all runs must be identical. */
    LABELS
  }

  private final Workload workload;
  private final Mode mode;
  private @Nullable ExpectedRanks expectedRanks;
  private @Nullable String clusteringDigest;

  public ResultChecker(Workload workload, Mode mode) {
    if (workload.isPage()) {
      throw StaggerException.invalidInput("--workload page-32 does not apply to this subcommand");
    }
    this.workload = workload;
    this.mode = mode;
  }

  @Override
  public void checkResults(
      Map<String, Path> inputs, Path outputDirectory, Map<String, TimedJob> jobs)
      throws IOException, NoSuchAlgorithmException {
    for (Map.Entry<String, TimedJob> job : jobs.entrySet()) {
      Path input = Objects.requireNonNull(inputs.get(job.getKey()));
      checkResult(
          job.getKey(), input, outputDirectory.resolve(job.getKey()), job.getValue().status());
    }
  }

  private void checkResult(String algorithm, Path input, Path output, JobStatus job)
      throws IOException, NoSuchAlgorithmException {
    if (algorithm.equals("kmeans")) {
      checkClustering(listFiles(input), output);
      return;
    }
    if (expectedRanks == null) {
      expectedRanks = loadExpectedRanks(listFiles(input));
    }
    var report =
        expectedRanks.verifyResult(
            listFiles(output.resolve("ranks")), 1e-6, job.findMetric("errorBound").orElseThrow());
    requireMatch(report.match(), report);
  }

  private void checkClustering(List<InputFile> inputFiles, Path output)
      throws IOException, NoSuchAlgorithmException {
    MessageDigest hash = hashInput(inputFiles);
    hash.update(Files.readAllBytes(output.resolve("centroids.npy")));
    String digest =
        HexFormat.of()
            .formatHex(hash.digest(Files.readAllBytes(output.resolve("assignments.npy"))));
    if (clusteringDigest != null) {
      requireMatch(
          digest.equals(clusteringDigest), "the k-means result differs from the first run's");
      return;
    }
    Path marker =
        Files.createDirectories(workload.cacheDirectory.resolve("verified"))
            .resolve(digest + "." + mode);
    if (!Files.exists(marker) && !Files.exists(marker.resolveSibling(digest + "." + Mode.FULL))) {
      System.err.println("Running the k-means reference");
      float[][] points = KMeansVerifier.readPoints(inputFiles, ReadOptions.DEFAULT);
      float[][] centroids =
          KMeansVerifier.readPoints(
              listFiles(output.resolve("centroids.npy")), ReadOptions.DEFAULT);
      var report =
          mode == Mode.FULL
              ? KMeansVerifier.verifyResult(points, null, workload.maxRounds, output)
              : KMeansVerifier.verifyResult(points, centroids, 0, output);
      requireMatch(report.isMatch(), report);
      Files.writeString(marker, report + "\n");
    }
    System.err.println("The k-means result " + digest.substring(0, 12) + " matches the reference");
    clusteringDigest = digest;
  }

  static void requireMatch(boolean match, Object report) {
    if (!match) {
      throw new StaggerException(ErrorCode.JOB_FAILED, "wrong answer: " + report);
    }
  }

  private ExpectedRanks loadExpectedRanks(List<InputFile> inputFiles)
      throws IOException, NoSuchAlgorithmException {
    Path file =
        Files.createDirectories(workload.cacheDirectory.resolve("verified"))
            .resolve(HexFormat.of().formatHex(hashInput(inputFiles).digest()) + ".ranks");
    if (Files.exists(file)) {
      return ExpectedRanks.loadRanks(file);
    }
    System.err.println("Running the PageRank reference");
    ExpectedRanks ranks = PageRankReference.of(inputFiles).computeRanks();
    if (workload.graphInput == null) {
      Path partialFile = Path.of(file + ".partial");
      ranks.saveRanks(partialFile);
      Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
    return ranks;
  }

  private MessageDigest hashInput(List<InputFile> inputFiles) throws NoSuchAlgorithmException {
    MessageDigest hash = MessageDigest.getInstance("SHA-256");
    for (InputFile file : inputFiles) {
      hash.update(
          List.of(file.size(), file.fingerprint(), workload.maxRounds)
              .toString()
              .getBytes(StandardCharsets.UTF_8));
    }
    return hash;
  }
}
