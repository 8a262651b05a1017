package io.stagger.benchmarks.machines;

import io.stagger.api.StaggerException;
import io.stagger.benchmarks.timeline.TraceSummary;
import io.stagger.client.StaggerClient;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Runs job commands on the first machine, and keeps their records in {@code directory}. */
record TimedClient(Machine machine, Path directory, Duration timeout) {
  /** The {@code status} is null if the command has failed or did not run on this machine. */
  record Outcome(double seconds, @Nullable JobStatus status) {
    static final Outcome NONE = new Outcome(0, null);
  }

  /** Runs a job whose idempotency key and file names are {@code name}. */
  Outcome runJob(String name, Build build, List<String> arguments)
      throws IOException, InterruptedException {
    Path statusFile = directory.resolve(name + ".job.json");
    Path errorFile = directory.resolve(name + ".stderr");
    List<String> options =
        List.of("--json", "--idempotency-key=" + name, "--cluster=" + machine.getCluster().path());
    long startNanos = System.nanoTime();
    Process process =
        build
            .createCommand(arguments, options)
            .redirectOutput(statusFile.toFile())
            .redirectError(errorFile.toFile())
            .start();
    if (!process.waitFor(timeout)) {
      process.destroyForcibly().waitFor();
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    if (process.exitValue() == 0) {
      System.out.printf("%s: %.2f s%n", name, seconds);
      return new Outcome(seconds, Json.parse(Files.readAllBytes(statusFile), JobStatus.class));
    }
    List<String> lines = Files.readAllLines(errorFile);
    System.out.printf(
        "%s: FAILED with exit code %d after %.2f s: %s%n",
        name,
        process.exitValue(),
        seconds,
        lines.subList(Math.max(0, lines.size() - 3), lines.size()));
    try {
      StaggerClient client = machine.createClient();
      client.listJobs().stream()
          .filter(job -> job.endTime() == null)
          .forEach(job -> client.cancelJob(job.id()));
    } catch (StaggerException e) {
      System.out.println("Cannot cancel the job: " + e.getMessage());
    }
    return new Outcome(seconds, null);
  }

  /** Saves the trace of every job and its summary, and deletes the job to free its blocks. */
  void archiveJobs() throws IOException {
    try {
      StaggerClient client = machine.createClient();
      for (JobStatus job : client.listJobs()) {
        byte[] trace = client.getTrace(job.id());
        Path traceFile = directory.resolve(job.idempotencyKey() + ".trace.json.gz");
        try (var output = new GZIPOutputStream(Files.newOutputStream(traceFile))) {
          output.write(trace);
        }
        Files.writeString(
            directory.resolve(job.idempotencyKey() + ".trace.txt"),
            TraceSummary.readTrace(traceFile).formatText() + "\n");
        client.deleteJob(job.id());
      }
    } catch (StaggerException e) {
      System.out.println("Cannot archive the jobs: " + e.getMessage());
    }
  }
}
