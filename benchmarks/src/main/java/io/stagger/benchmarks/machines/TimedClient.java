package io.stagger.benchmarks.machines;

import io.stagger.api.StaggerException;
import io.stagger.benchmarks.timeline.TraceSummary;
import io.stagger.cli.console.ExitCodes;
import io.stagger.client.StaggerClient;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Json;
import io.stagger.files.FileOperations;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs job commands and keeps their records in {@code directory}. On every machine but the first,
 * its methods do nothing.
 */
record TimedClient(Plan plan, Machine machine, PlanClock clock, Path directory) {
  /**
   * The end of a command.
   *
   * @param status null if the command has failed or did not run on this machine
   * @param problem starts with REFUSED or FAILED; null if there is a status
   */
  record Outcome(double seconds, @Nullable JobStatus status, @Nullable String problem) {
    static final Outcome NONE = new Outcome(0, null, "FAILED: the --time-limit had passed");
  }

  /** Each command has its own output, because replacing one may need the lost machines. */
  Path getOutput(String name) {
    return machine.getOutputDirectory().resolve(name);
  }

  Path getLastRanks() {
    return getOutput("last-ranks");
  }

  /** Deletes the output of {@code name}, or keeps it for a warm start if it has ranks. */
  void discardOutput(String name) throws IOException {
    Path output = getOutput(name);
    if (name.contains("-pagerank-") && Files.exists(output)) {
      FileOperations.deleteTree(getLastRanks());
      Files.move(output, getLastRanks());
    }
    FileOperations.deleteTree(output);
  }

  /** Runs a job whose idempotency key and file names are {@code name}. */
  Outcome runJob(String name, Build build, PlannedJob job, Path input, List<String> options)
      throws IOException, InterruptedException {
    List<String> arguments =
        new ArrayList<>(List.of(job.algorithm(), "--input=" + input, "--idempotency-key=" + name));
    for (String option : Build.mergeOptions(plan.listParameters(job), options)) {
      arguments.add(option.equals(Night.WARM_START_OPTION) ? option + getLastRanks() : option);
    }
    return runCommand(name, build, arguments);
  }

  /** Exports the result of a complete job to the output of {@code name}. */
  Outcome exportResult(String name, Build build, String jobId)
      throws IOException, InterruptedException {
    return runCommand(name, build, List.of("job", "result", jobId));
  }

  private Outcome runCommand(String name, Build build, List<String> arguments)
      throws IOException, InterruptedException {
    Duration timeout = clock.limitTimeout(plan.jobTimeout);
    if (!machine.runsClient() || !timeout.isPositive()) {
      return Outcome.NONE;
    }
    Path statusFile = directory.resolve(name + ".job.json");
    Path errorFile = directory.resolve(name + ".stderr");
    List<String> options =
        List.of(
            "--json",
            "--output-on-workers",
            "--output=" + getOutput(name),
            "--cluster=" + machine.getCluster().path());
    long startNanos = System.nanoTime();
    Process process =
        build
            .createCommand(arguments, options)
            .redirectOutput(statusFile.toFile())
            .redirectError(errorFile.toFile())
            .start();
    boolean hasEnded = process.waitFor(timeout);
    if (!hasEnded) {
      process.destroyForcibly().waitFor();
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    if (process.exitValue() == 0) {
      clock.logEvent("%s: %.2f s".formatted(name, seconds));
      return new Outcome(
          seconds, Json.parse(Files.readAllBytes(statusFile), JobStatus.class), null);
    }
    List<String> lines = Files.readAllLines(errorFile);
    boolean isRefused =
        process.exitValue() == ExitCodes.NOT_ACCEPTED
            || process.exitValue() == ExitCodes.INVALID_INPUT;
    String problem =
        "%s with %s after %.2f s: %s"
            .formatted(
                isRefused ? "REFUSED" : "FAILED",
                hasEnded ? "exit code " + process.exitValue() : "a timeout",
                seconds,
                lines.subList(Math.max(0, lines.size() - 3), lines.size()));
    clock.logEvent(name + ": " + problem);
    Files.write(errorFile, Files.readAllBytes(statusFile), StandardOpenOption.APPEND);
    visitJobs(
        "cancel",
        (client, job) -> {
          if (name.equals(job.idempotencyKey())) {
            Files.writeString(statusFile, Json.formatIndented(job));
          }
          if (job.endTime() == null) {
            client.cancelJob(job.id());
          }
        });
    return new Outcome(seconds, null, problem);
  }

  /** Returns false if fewer than {@code workerCount} workers are up after {@code timeout}. */
  boolean waitForWorkers(int workerCount, Duration timeout) {
    try {
      if (machine.runsClient()) {
        machine.createClient().waitForWorkers(workerCount, timeout);
      }
      return true;
    } catch (StaggerException e) {
      clock.logEvent("Continuing, although " + e.getMessage());
      return false;
    }
  }

  void saveTraces() throws IOException {
    visitJobs(
        "save the traces of",
        (client, job) -> {
          byte[] trace = client.getTrace(job.id());
          Path file = directory.resolve(job.idempotencyKey() + ".trace.json.gz");
          try (var output = new GZIPOutputStream(Files.newOutputStream(file), 1 << 16)) {
            output.write(trace);
          }
        });
  }

  /** Writes the summary of each saved trace that has none. */
  void summarizeTraces() throws IOException {
    try (DirectoryStream<Path> traces = Files.newDirectoryStream(directory, "*.trace.json.gz")) {
      for (Path trace : traces) {
        Path summary = Path.of(trace.toString().replaceFirst("json\\.gz$", "txt"));
        if (!Files.exists(summary)) {
          Files.writeString(summary, TraceSummary.readTrace(trace).formatText() + "\n");
        }
      }
    }
  }

  /** Frees the blocks of all results. */
  void deleteJobs() throws IOException {
    visitJobs("delete", (client, job) -> client.deleteJob(job.id()));
  }

  private interface JobVisitor {
    void visitJob(StaggerClient client, JobStatus job) throws IOException;
  }

  private void visitJobs(String action, JobVisitor visitor) throws IOException {
    if (!machine.runsClient()) {
      return;
    }
    try {
      StaggerClient client = machine.createClient();
      for (JobStatus job : client.listJobs()) {
        try {
          visitor.visitJob(client, job);
        } catch (StaggerException e) {
          clock.logEvent("Cannot %s job %s: %s".formatted(action, job.id(), e.getMessage()));
        }
      }
    } catch (StaggerException e) {
      clock.logEvent("Cannot %s the jobs: %s".formatted(action, e.getMessage()));
    }
  }
}
