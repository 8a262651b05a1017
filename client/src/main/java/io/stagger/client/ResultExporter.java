package io.stagger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.api.result.ResultCodec;
import io.stagger.client.model.ErrorDetail;
import io.stagger.client.model.ExportSubmission;
import io.stagger.client.model.JobState;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Json;
import io.stagger.client.model.OpenResult;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.ExportOptions;
import io.stagger.formats.output.ExportTimes;
import io.stagger.formats.output.GenerationGuard;
import io.stagger.formats.output.InputProtection;
import io.stagger.formats.output.OutputFormat;
import io.stagger.formats.output.ResultWriter;
import io.stagger.formats.output.StagedOutput;
import io.stagger.formats.output.TopRows;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** One export of one job. Each attempt writes to a staging location of its own. */
final class ResultExporter {
  private static final int BLOCKED_TIMEOUT_SECONDS = 15;

  private final long startNanos = System.nanoTime();
  private final LeaderConnection leader;
  private final JobWatcher watcher;
  private final JobStatus job;
  private final JobOutput output;
  private double lastUnblockedSeconds;

  /** Dates a download without an {@code openTime}. An export job sets it to the leader's time. */
  private Instant fallbackSubmitTime = Instant.now();

  ResultExporter(LeaderConnection leader, JobWatcher watcher, JobStatus job, JobOutput output) {
    this.leader = leader;
    this.watcher = watcher;
    this.job = job;
    this.output = output;
    String input = job.input();
    if (output.overwrite() && input != null && !input.isEmpty()) {
      InputProtection.checkInputSurvives(input, true, output.location());
    }
    if (output.overwrite() && job.metrics().get("sideInputs") instanceof List<?> locations) {
      for (Object location : locations) {
        InputProtection.checkInputSurvives(location.toString(), false, output.location());
      }
    }
  }

  JobStatus exportResult() {
    if (job.state() != JobState.COMPLETE) {
      ErrorDetail error = job.error();
      throw new StaggerException(
          job.state().hasEnded() ? ErrorCode.JOB_FAILED : ErrorCode.CONFLICT,
          "job %s has no final result, because it is %s%s"
              .formatted(job.id(), job.state(), error == null ? "" : ": " + error.message()));
    }
    while (true) {
      try {
        lastUnblockedSeconds = 0;
        return output.isOnWorkers()
            ? exportToWorkerDisks()
            : exportThroughWorkers().orElseGet(() -> downloadRound("final"));
      } catch (StaggerException e) {
        // The next export writes the recomputed result to a staging location of its own.
        if (!String.valueOf(e.getMessage()).contains(ExportOptions.RESULT_REPLACED_MESSAGE)) {
          throw e;
        }
      }
    }
  }

  /** A running job's round is downloaded, since only a lease ties {@code job.json} to one round. */
  JobStatus exportLatestRound() {
    return job.state() == JobState.COMPLETE || output.isOnWorkers()
        ? exportResult()
        : downloadRound("latest");
  }

  /**
   * Returns nothing if the workers cannot write the output. Whatever the cause, a download may
   * still succeed, because it needs only one copy of each block; if not, it reports the cause
   * itself.
   */
  private Optional<JobStatus> exportThroughWorkers() {
    try (StagedOutput staged = createStagedOutput()) {
      JobStatus export =
          runExportJob(staged.getStagingLocation(), output.options(), this::isBlocked);
      fallbackSubmitTime = Instant.parse(export.submitTime());
      if (!export.state().hasEnded()) {
        leader.trySendRequest(ApiRequest.of("POST", "/v1/jobs/%s/cancel", export.id()));
      }
      ErrorDetail error = export.error();
      if (error != null && error.code() == ErrorCode.DATA_LOST) {
        // A download would lack the same block, and would not say why it was not recomputed.
        throw error.toException();
      }
      return export.state() == JobState.COMPLETE
          ? Optional.of(
              publishOutput(staged, getExportedStatus(export), Instant.parse(export.submitTime())))
          : Optional.empty();
    } catch (StaggerException e) {
      if (e.getCode() == ErrorCode.REFUSED) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private StagedOutput createStagedOutput() {
    checkNotRecorded();
    return StagedOutput.create(
        output.location(), ExportOptions.parse(output.listAllOptions()).createPolicy(job.id()));
  }

  private JobStatus exportToWorkerDisks() {
    Map<String, String> options = new TreeMap<>(output.listAllOptions());
    options.put(ExportOptions.JOB_JSON, Json.formatIndented(job) + "\n");
    JobStatus export =
        runExportJob(JobSubmitter.resolveLocation(output.location()), options, _ -> false);
    if (export.state() != JobState.COMPLETE) {
      throw export.error() == null
          ? new StaggerException(
              ErrorCode.JOB_FAILED, "the export of job %s was cancelled".formatted(job.id()))
          : export.error().toException();
    }
    return addExportTime(getExportedStatus(export));
  }

  /** The export has the metrics of its source, whose recomputation may have raised the bound. */
  private JobStatus getExportedStatus(JobStatus export) {
    return export.findMetric("errorBound").orElse(0) > job.findMetric("errorBound").orElse(0)
        ? watcher.retryThroughOutage(
            job,
            () ->
                leader.sendRequest(ApiRequest.of("GET", "/v1/jobs/%s", job.id()), JobStatus.class))
        : job;
  }

  private JobStatus runExportJob(
      String location, Map<String, String> options, Predicate<JobStatus> abandonCondition) {
    ApiRequest request =
        ApiRequest.of("POST", "/v1/jobs/%s/exports?staged=%s", job.id(), !output.isOnWorkers())
            .withJson(new ExportSubmission(UUID.randomUUID().toString(), location, options));
    Supplier<JobStatus> submission = () -> leader.sendRequest(request, JobStatus.class);
    // No download can replace an export to the workers' disks, so its refusal is an outage.
    JobStatus export =
        output.isOnWorkers()
            ? watcher.retryThroughRefusal(job, submission)
            : watcher.retryThroughOutage(job, submission);
    return watcher.waitForUnlistedJob(job, export, abandonCondition);
  }

  private boolean isBlocked(JobStatus export) {
    String waitReason = export.waitReason();
    if (waitReason == null || waitReason.endsWith(ExportOptions.RECOMPUTING_SUFFIX)) {
      lastUnblockedSeconds = export.seconds().total();
    }
    return export.seconds().total() - lastUnblockedSeconds > BLOCKED_TIMEOUT_SECONDS;
  }

  private JobStatus downloadRound(String round) {
    ApiRequest request = ApiRequest.of("POST", "/v1/jobs/%s/results?round=%s", job.id(), round);
    return watcher.retryThroughOutage(
        job, () -> downloadResult(leader.sendRequest(request, OpenResult.class)));
  }

  private JobStatus downloadResult(OpenResult result) {
    try (StagedOutput staged = createStagedOutput();
        var writer =
            new ResultWriter(
                FileAccess.createUnrestricted(),
                staged.getStagingLocation(),
                OutputFormat.parse(output.options()),
                result.resultScale());
        var top = new TopRows(output.options())) {
      // The model of a custom job may have no result parts before its last round.
      var hasResult = new AtomicBoolean(result.job().state() == JobState.COMPLETE);
      ParallelTransfer.transferAll(
          result.blockIndexes(),
          index -> {
            MemorySegment block = readBlock(result, index);
            if (!hasResult.get() && !ResultCodec.decode(block).isEmpty()) {
              hasResult.set(true);
            }
            writer.writeBlock(index, block, top);
            return index;
          });
      if (!hasResult.get()) {
        throw new StaggerException(
            ErrorCode.NOT_FOUND,
            "job %s has not committed a round with a result".formatted(job.id()));
      }
      writer.finish();
      writer.writeTopRows(top);
      String openTime = result.openTime();
      return publishOutput(
          staged, result.job(), openTime == null ? fallbackSubmitTime : Instant.parse(openTime));
    } finally {
      leader.trySendRequest(ApiRequest.of("DELETE", "/v1/leases/%s?staged=true", result.leaseId()));
    }
  }

  private MemorySegment readBlock(OpenResult result, int index) {
    try {
      return MemorySegment.ofArray(
          leader.sendRequest(
              ApiRequest.of("GET", "/v1/leases/%s/blocks/%s", result.leaseId(), index)
                  .asBlockTransfer()));
    } catch (StaggerException e) {
      // The lease has expired. The download starts again, so it never mixes two rounds.
      throw e.getCode() == ErrorCode.NOT_FOUND
          ? new StaggerException(ErrorCode.UNAVAILABLE, String.valueOf(e.getMessage()), e)
          : e;
    }
  }

  private JobStatus addExportTime(JobStatus status) {
    return status.withExportSeconds(
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis() / 1e3);
  }

  private void checkNotRecorded() {
    watcher.retryThroughOutage(
        job,
        () -> {
          new CatalogClient(leader, watcher, null).checkNotRecorded(output);
          return job;
        });
  }

  private JobStatus publishOutput(
      StagedOutput staged, JobStatus exportedRound, Instant submitTime) {
    JobStatus status = addExportTime(exportedRound);
    String jobJson = ExportTimes.setSubmitTime(Json.formatIndented(status) + "\n", submitTime);
    checkNotRecorded();
    staged.publish(jobJson.getBytes(UTF_8), Set.of(), new GenerationGuard(output.location()));
    if (status.state() == JobState.COMPLETE) {
      // If this request is lost, the cluster keeps the result until its job is deleted.
      leader.trySendRequest(ApiRequest.of("POST", "/v1/jobs/%s/exported", job.id()));
    }
    return status;
  }
}
