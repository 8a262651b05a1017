package io.stagger.testing.promises;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.client.JobRequest;
import io.stagger.client.model.InputKind;
import io.stagger.client.model.JobStatus;
import io.stagger.generator.graph.GraphGenerator;
import io.stagger.generator.graph.GraphShape;
import io.stagger.reference.pagerank.ExpectedRanks;
import io.stagger.reference.pagerank.PageRankReference;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** PageRank on a generated graph. */
final class PageRankInput implements WorkloadInput {
  static final double TOLERANCE = 1e-9;

  private static final int EDGE_COUNT = 200_000;

  private final ExpectedRanks expectedRanks;

  PageRankInput(Path directory, GraphShape shape, long seed) throws IOException {
    if (!Files.exists(directory)) {
      new GraphGenerator(shape, EDGE_COUNT, seed).writeShard(directory, PART_COUNT, 0, 1);
    }
    expectedRanks = PageRankReference.of(WorkloadInput.listFiles(directory)).computeRanks();
  }

  @Override
  public JobRequest createRequest() {
    // At the default interval, so short a job would commit only its final round.
    return JobRequest.forAlgorithm("pagerank", InputKind.GRAPH)
        .putParameter("tolerance", TOLERANCE)
        .putTuning("checkpoint-interval-millis", 0);
  }

  @Override
  public synchronized OutputSummary summarizeOutput(
      Path directory, JobStatus job, MessageDigest digest) throws IOException {
    Path ranks = directory.resolve("ranks");
    List<String> rows = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(ranks)) {
      for (Path file : files) {
        rows.addAll(Files.readAllLines(file));
      }
    }
    rows.sort(null);
    double sum =
        rows.stream()
            .mapToDouble(row -> Double.parseDouble(row.substring(row.indexOf('\t'))))
            .sum();
    double errorBound = job.findMetric("errorBound").orElseThrow();
    ExpectedRanks.Report report =
        expectedRanks.verifyResult(WorkloadInput.listFiles(ranks), TOLERANCE, errorBound);
    return new OutputSummary(
        HexFormat.of().formatHex(digest.digest(String.join("\n", rows).getBytes(UTF_8))),
        report.missingVertexCount() + report.extraRowCount(),
        report.l1Distance(),
        errorBound,
        Math.abs(sum - 1));
  }
}
