package io.stagger.testing.promises;

import io.stagger.client.JobInput;
import io.stagger.client.JobRequest;
import io.stagger.client.model.InputKind;
import io.stagger.client.model.JobStatus;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.InputFile;
import io.stagger.generator.graph.GraphGenerator;
import io.stagger.generator.graph.GraphShape;
import io.stagger.reference.pagerank.ExpectedRanks;
import io.stagger.reference.pagerank.PageRankReference;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** PageRank on a generated graph. */
final class PageRankInput implements WorkloadInput {
  static final double TOLERANCE = 1e-9;

  private static final int EDGE_COUNT = 200_000;

  private final Workload workload;
  private final ExpectedRanks expectedRanks;
  private final @Nullable Path teleportFile;

  /** A copy that exists only until its job is accepted. One client at a time may use it. */
  private final Path submittedTeleportFile;

  PageRankInput(Path directory, Workload workload, long seed) throws IOException {
    this.workload = workload;
    teleportFile =
        workload == Workload.PAGERANK_TELEPORT ? directory.resolveSibling("teleport.tsv") : null;
    submittedTeleportFile = directory.resolveSibling("submitted-teleport.tsv");
    if (!Files.exists(directory)) {
      GraphShape shape = workload == Workload.PAGERANK_HASHED ? GraphShape.HASHED : GraphShape.WEB;
      new GraphGenerator(shape, EDGE_COUNT, seed).writeShard(directory, PART_COUNT, 0, 1);
      for (InputFile file : WorkloadInput.listFiles(directory)) {
        if (workload == Workload.PAGERANK_USER_JAR) {
          ParquetFiles.convertEdges(Path.of(file.name()));
        } else if (workload == Workload.PAGERANK_URLS) {
          convertToCompressedUrls(Path.of(file.name()));
        }
      }
      if (teleportFile != null) {
        Files.write(
            teleportFile,
            IntStream.range(0, 1000).mapToObj(index -> 5 * index + "\t" + index % 7).toList());
      }
    }
    expectedRanks =
        new PageRankReference(
                WorkloadInput.listFiles(directory),
                ReadOptions.DEFAULT,
                List.of(),
                teleportFile == null ? List.of() : WorkloadInput.listFiles(teleportFile),
                0.85)
            .computeRanks();
  }

  @Override
  public JobRequest createRequest() {
    JobRequest request =
        JobRequest.forAlgorithm("pagerank", InputKind.GRAPH).putParameter("tolerance", TOLERANCE);
    if (workload != Workload.PAGERANK_USER_JAR && !workload.isLarge()) {
      // At the default interval, so short a job would commit only its final round.
      request.putTuning("checkpoint-interval-millis", 0);
    }
    if (teleportFile == null) {
      return request;
    }
    try {
      if (!Files.exists(submittedTeleportFile)) {
        Files.copy(teleportFile, submittedTeleportFile);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return request.putVertexValues(
        "teleport",
        new JobInput(submittedTeleportFile.toString(), Map.of("ignore-unmatched", "true")));
  }

  @Override
  public void deleteRequestFiles() {
    try {
      if (teleportFile != null) {
        Files.delete(submittedTeleportFile);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized OutputSummary summarizeOutput(
      Path directory, JobStatus job, MessageDigest digest) throws IOException {
    Path ranks = directory.resolve("ranks");
    TableRows rows = TableRows.read(ranks);
    double sum = rows.lines().stream().mapToDouble(TableRows::parseValue).sum();
    double errorBound = job.findMetric("errorBound").orElseThrow();
    ExpectedRanks.Report report =
        expectedRanks.verifyResult(WorkloadInput.listFiles(ranks), TOLERANCE, errorBound);
    return new OutputSummary(
        rows.computeDigest(digest),
        report.missingVertexCount() + report.extraRowCount(),
        report.l1Distance(),
        errorBound,
        Math.abs(sum - 1));
  }

  private static void convertToCompressedUrls(Path tsvFile) throws IOException {
    String text = Files.readString(tsvFile).replaceAll("[0-9]+", "https://example.org/$0");
    try (var output = new GZIPOutputStream(Files.newOutputStream(Path.of(tsvFile + ".gz")))) {
      output.write(text.getBytes(StandardCharsets.UTF_8));
    }
    Files.delete(tsvFile);
  }
}
