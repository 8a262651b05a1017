package io.stagger.benchmarks.machines;

import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Collects the digests of results and references. All machines call each method together. */
record ResultVerifier(
    Plan plan, InputShards inputs, StepBarrier barrier, TimedClient client, PlanReport report) {

  /**
   * Digests and deletes the output of the job {@code name}. If parts of it are missing and a
   * machine was lost since {@code initialChangeCount}, the job's durable result is exported again.
   */
  ResultDigest gatherDigest(
      String name, Build build, @Nullable JobStatus status, int initialChangeCount)
      throws IOException, InterruptedException {
    int changeCount = initialChangeCount;
    ResultDigest digest = digestOutput(name);
    for (int exportCount = 2; needsExport(status, digest, changeCount); exportCount++) {
      changeCount = barrier.getChangeCount();
      String exportName = name + "-export" + exportCount;
      if (status != null) {
        client.exportResult(exportName, build, status.id());
      }
      barrier.awaitMachines();
      digest = digestOutput(exportName);
    }
    if (status != null) {
      Files.writeString(client.directory().resolve(name + ".digest.json"), Json.format(digest));
    }
    return digest;
  }

  private boolean needsExport(@Nullable JobStatus status, ResultDigest digest, int changeCount)
      throws IOException, InterruptedException {
    return barrier.broadcastDecision(
        status != null && !digest.hasAllRows(status) && changeCount != barrier.getChangeCount());
  }

  private ResultDigest digestOutput(String name) throws IOException, InterruptedException {
    Path output = client.getOutput(name);
    ResultDigest digest =
        Files.exists(output) ? ResultDigest.readDirectory(output) : ResultDigest.EMPTY;
    client.discardOutput(name);
    return ResultDigest.mergeDigests(barrier.gatherValues(digest, ResultDigest.class)).sumParts();
  }

  /**
   * Gives the report the expected digest, which the first machine stores beside the input. If there
   * is none yet, it comes from a barrier night's k-means, or else from a new job called {@code
   * name}.
   */
  void loadReference(String name, Build build, PlannedJob job)
      throws IOException, InterruptedException {
    Path file =
        Path.of(inputs.getDirectory(job) + String.join("", plan.listParameters(job)) + ".json");
    if (plan.ignoresStoredReferences && !report.hasReference(job)) {
      Files.deleteIfExists(file);
    }
    // A barrier night's PageRank may itself be 1e-6 from the fixed point, so it is no reference.
    Optional<ResultDigest> barrierDigest = report.findBarrierDigest(job);
    if (!job.readsGraph() && barrierDigest.isPresent() && !Files.exists(file)) {
      Files.writeString(file, Json.format(barrierDigest.get()));
    }
    if (barrier.broadcastDecision(!Files.exists(file))) {
      int initialChangeCount = barrier.getChangeCount();
      List<String> options =
          job.readsGraph()
              ? List.of(Night.BARRIER_OPTION, "--tolerance=1e-8")
              : List.of(Night.BARRIER_OPTION);
      JobStatus status =
          client.runJob(name, build, job, inputs.getDirectory(job), options).status();
      barrier.awaitMachines();
      ResultDigest digest = gatherDigest(name, build, status, initialChangeCount);
      if (status != null && digest.hasAllRows(status)) {
        Files.writeString(file, Json.format(digest));
      }
      client.deleteJobs();
    }
    if (Files.exists(file)) {
      report.setReference(job, Json.parse(Files.readAllBytes(file), ResultDigest.class));
    }
  }
}
