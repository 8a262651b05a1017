package io.stagger.cli.job;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.JobOutput;
import io.stagger.client.JobRequest;
import io.stagger.client.RecordedOutput;
import io.stagger.client.StaggerClient;
import io.stagger.client.model.JobState;
import io.stagger.client.model.JobStatus;
import java.io.IOException;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One job of a run file, with the idempotency key that makes a repeated run safe.
 *
 * @param resultIdsByRewrittenOutput the outputs on the workers that the run's steps have written. A
 *     repeated run writes them again, so their result identifies them instead of their files.
 */
record RunStep(
    String name,
    List<String> arguments,
    AlgorithmCommand command,
    @Nullable String runId,
    LocalDate date,
    Map<String, ResultIds> resultIdsByRewrittenOutput) {
  /** {@code valuesId} identifies a result's rows, and {@code orderedId} also their order. */
  record ResultIds(String valuesId, String orderedId) {}

  JobStatus runJob(JobRunner runner, List<JobStatus> history, @Nullable Instant deadline)
      throws IOException, NoSuchAlgorithmException {
    boolean keyCoversWarmStart = RunKey.coversRewrittenWarmStart(this);
    JobStatus job = attachOrSubmit(runner, history, deadline, keyCoversWarmStart);
    if (command.outputOptions.onWorkers) {
      // A user's algorithm may compute another result from the same inputs.
      String valuesId =
          command instanceof SubmitCommand
              ? job.id()
              : ExportTarget.describeResult(job, keyCoversWarmStart);
      // The row order of a graph's result depends on its partitioning.
      resultIdsByRewrittenOutput.put(
          command.outputOptions.getOutput().location(),
          new ResultIds(valuesId, command instanceof GraphCommand ? job.id() : valuesId));
    }
    return job;
  }

  private JobStatus attachOrSubmit(
      JobRunner runner,
      List<JobStatus> history,
      @Nullable Instant deadline,
      boolean keyCoversWarmStart)
      throws IOException, NoSuchAlgorithmException {
    // Another night may become the latest one later, so the job's identity excludes that choice.
    Optional<String> warmStartTemplate =
        arguments.stream()
            .filter(RunFile::isDatedWarmStart)
            .map(argument -> argument.split("=", 2)[1])
            .findFirst();
    warmStartTemplate.ifPresent(_ -> command.warmStart = null);
    Optional<JobStatus> unfinishedJob = findUnfinishedJob(history);
    StaggerClient lookupClient =
        deadline == null ? runner.getClient() : runner.getClient().withLookupDeadline(deadline);
    if (!runner.hasTemporaryCluster()) {
      command.catalogSource = () -> lookupClient.getOutputCatalog(unfinishedJob.orElse(null));
    }
    JobRequest request = command.createRequest();
    JobOutput output = command.outputOptions.getOutput();
    RunKey runKey = new RunKey(this, runner, lookupClient, request, unfinishedJob.orElse(null));
    Optional<JobStatus> outputJob = findOutputJob(output);
    String baseKey = runKey.selectKey(Stream.concat(history.stream(), outputJob.stream()).toList());
    Map<String, String> fingerprints = runKey.computeFingerprints();
    // A job may have ended while the listing waited for a host.
    List<JobStatus> jobs = unfinishedJob.isPresent() ? runner.getClient().listJobs() : history;
    Optional<JobStatus> exported =
        findOutputJob(output)
            .filter(job ->
                job.state() == JobState.COMPLETE && job.idempotencyKey().startsWith(baseKey));
    // This machine's job.json does not show that the other machines still have their parts.
    if (exported.isPresent() && !command.outputOptions.onWorkers) {
      return reportComplete(exported.get(), output);
    }
    ExportTarget target = new ExportTarget(output, exported.orElse(null), true, keyCoversWarmStart);
    target.checkOutput();
    runner.checkNotRecorded(output);
    List<JobStatus> attempts =
        jobs.stream().filter(job -> job.idempotencyKey().startsWith(baseKey)).toList();
    // An attempt with another dated warm start is not reused, since the output's may be available.
    Predicate<JobStatus> isReusable =
        warmStartTemplate.isPresent()
            ? Predicate.not(target::hasDifferentResult)
                .or(job -> outputJob.filter(found -> found.id().equals(job.id())).isPresent())
            : _ -> true;
    Optional<JobStatus> earlierJob =
        attempts.reversed().stream()
            .filter(job ->
                !job.state().hasEnded()
                    || (job.state() == JobState.COMPLETE && isReusable.test(job)))
            .findFirst();
    earlierJob.ifPresent(this::printReuseNotice);
    if (earlierJob.isPresent() && deadline != null) {
      runner.limitWait(earlierJob.get().id(), deadline);
    }
    // A job that is not accepted may still need an upload.
    String rerunReason = null;
    if (earlierJob.isPresent() && earlierJob.get().accepted()) {
      try {
        return runner.resumeJob(earlierJob.get(), target);
      } catch (StaggerException e) {
        if (e.getCode() != ErrorCode.NOT_FOUND && e.getCode() != ErrorCode.DATA_LOST) {
          throw e;
        }
        rerunReason = e.getMessage();
        target = target.withEarlierJob(exported.orElse(earlierJob.get()));
      }
    }
    if (exported.isPresent() && canKeepOutput(lookupClient, output, exported.get())) {
      return reportComplete(exported.get(), output);
    }
    if (rerunReason != null) {
      System.err.printf("%s runs again: %s%n", name, rerunReason);
    }
    String key =
        earlierJob
            .filter(job -> !job.accepted())
            .map(JobStatus::idempotencyKey)
            .orElseGet(() -> createAttemptKey(baseKey, attempts));
    if (warmStartTemplate.isPresent()) {
      request =
          WarmStarts.createDatedRequest(
              command, warmStartTemplate.get(), date, target.earlierJob());
    }
    fingerprints.forEach(request::putFingerprint);
    request.setIdempotencyKey(key);
    if (deadline != null) {
      request.setDeadline(
          Duration.ofMillis(Math.max(1, Duration.between(Instant.now(), deadline).toMillis())));
    }
    return runner.runAttempts(request, target);
  }

  private JobStatus reportComplete(JobStatus job, JobOutput output) {
    System.err.printf("%s is already complete in %s%n", name, output.location());
    printReuseNotice(job);
    return job;
  }

  /**
   * A recomputed result may differ in its last digits and its order, which would change the jobs
   * that read it. That of k-means does not, and only its export restores the recorded centroids.
   */
  private boolean canKeepOutput(StaggerClient client, JobOutput output, JobStatus job) {
    return !output.overwrite()
        && !(command instanceof KMeansCommand)
        && RecordedOutput.findOutput(command.catalogSource.get(), output.location(), true)
            .filter(recorded -> !recorded.isDeleted())
            .map(recorded -> recorded.record().job())
            .filter(recordedJob -> recordedJob.id().equals(job.id()))
            .isPresent()
        && OutputFiles.hasAllFiles(client, output);
  }

  private Optional<JobStatus> findOutputJob(JobOutput output) {
    return command.outputOptions.onWorkers
        ? JobFile.findJobOnWorkers(output.location(), command.catalogSource.get())
        : JobFile.findJob(output.location());
  }

  private static String createAttemptKey(String baseKey, List<JobStatus> attempts) {
    Set<String> usedKeys =
        attempts.stream().map(JobStatus::idempotencyKey).collect(Collectors.toSet());
    int attempt = 1;
    while (usedKeys.contains(baseKey + attempt)) {
      attempt++;
    }
    return baseKey + attempt;
  }

  Optional<JobStatus> findUnfinishedJob(List<JobStatus> history) {
    return history.stream()
        .filter(job -> !job.state().hasEnded() && job.idempotencyKey().startsWith(getKeyPrefix()))
        .findFirst();
  }

  Optional<Duration> findLastDuration(List<JobStatus> history) {
    return history.reversed().stream()
        .filter(job ->
            job.state() == JobState.COMPLETE && job.idempotencyKey().startsWith(getKeyPrefix()))
        .findFirst()
        .map(job -> Duration.ofMillis((long) (job.seconds().total() * 1e3)));
  }

  private void printReuseNotice(JobStatus job) {
    System.err.printf(
        "%s: attached to the earlier job %s, submitted at %s. To recompute, pass a new --run-id and --overwrite.%n",
        name, job.id(), job.submitTime());
  }

  String getKeyPrefix() {
    return "run/" + name + "/";
  }
}
