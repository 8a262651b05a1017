package io.stagger.coordinator.http;

import io.stagger.api.ErrorCode;
import io.stagger.client.JobRequest;
import io.stagger.client.model.ErrorDetail;
import io.stagger.client.model.JobState;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Sync;
import io.stagger.coordinator.proto.JobView;
import io.stagger.coordinator.proto.StageView;
import io.stagger.coordinator.proto.Straggler;
import io.stagger.formats.location.Evidence;
import io.stagger.formats.location.InputVersion;
import io.stagger.formats.output.ExportTimes;
import io.stagger.transport.JobMetrics;
import io.stagger.transport.proto.Failure;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.StageStatistics;
import io.stagger.transport.proto.SyncMode;
import java.lang.reflect.RecordComponent;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts the core's view of a job to its JSON document. */
final class JobDocuments {
  /** An algorithm's metric must not shadow a field such as {@code state}. */
  private static final Set<String> RESERVED_NAMES =
      Stream.concat(
              Arrays.stream(JobStatus.class.getRecordComponents()).map(RecordComponent::getName),
              Stream.of(
                  "fingerprints",
                  "schemas",
                  "sideInputs",
                  Evidence.FIELD_NAME,
                  InputVersion.FIELD_NAME,
                  ExportTimes.FIELD_NAME))
          .collect(Collectors.toUnmodifiableSet());

  /** Below this progress, an extrapolation is mostly noise. */
  private static final double MIN_ESTIMATE_FRACTION = 0.02;

  private JobDocuments() {}

  static List<String> listSideInputs(JobSpec spec) {
    Stream<InputSpec> inputs =
        Stream.concat(Stream.of(spec.getVertexList()), spec.getVertexValuesMap().values().stream());
    Stream<String> attachmentSources =
        spec.getAttachmentsMap().keySet().stream()
            .map(name ->
                spec.getFingerprintsOrDefault(JobRequest.SOURCE_FINGERPRINT_PREFIX + name, ""));
    return Stream.concat(inputs.map(InputSpec::getLocation), attachmentSources)
        .filter(location -> !location.isEmpty())
        .sorted()
        .toList();
  }

  static JobStatus convertJob(JobView job, long nowMillis) {
    JobSpec spec = job.getSpec();
    long endMillis = job.getEndMillis() == 0 ? nowMillis : job.getEndMillis();
    StageView importStage = getStage(job, StageKind.STAGE_KIND_IMPORT);
    StageView joinStage = getStage(job, StageKind.STAGE_KIND_JOIN);
    StageView iterateStage = getStage(job, StageKind.STAGE_KIND_ITERATE);
    StageStatistics iteration = iterateStage.getStatistics();
    double workerNanos =
        (double) Math.max(1, iteration.getComputeNanos() + iteration.getWaitNanos());
    Map<String, Object> otherFields = convertMetrics(job.getSummary());
    if (spec.getFingerprintsCount() > 0) {
      otherFields.put("fingerprints", new TreeMap<>(spec.getFingerprintsMap()));
    }
    List<String> sideInputs = listSideInputs(spec);
    if (!sideInputs.isEmpty()) {
      otherFields.put("sideInputs", sideInputs);
    }
    return new JobStatus(
        job.getId(),
        JobState.valueOf(getShortName(job.getState())),
        job.getAccepted(),
        omitIfEmpty(spec.getAlgorithm()),
        omitIfEmpty(spec.getInput().getLocation()),
        omitIfEmpty(spec.getDatasetName()),
        new TreeMap<>(spec.getParametersMap()),
        spec.getSyncMode() == SyncMode.SYNC_MODE_BARRIER ? Sync.BARRIER : Sync.PARTIAL,
        spec.getIdempotencyKey(),
        formatTime(job.getSubmitMillis()),
        job.getEndMillis() == 0 ? null : formatTime(endMillis),
        estimateFinishTime(
            job, spec.getAlgorithm().isEmpty() ? importStage : iterateStage, nowMillis),
        job.getSummary().getRounds(),
        job.getSummary().getGlobalRounds(),
        job.hasCommittedRound() ? job.getCommittedRound().getRounds() : null,
        new JobStatus.Seconds(
            Math.max(0, endMillis - job.getSubmitMillis()) / 1e3,
            (getMillis(importStage, endMillis) + getMillis(joinStage, endMillis)) / 1e3,
            getMillis(iterateStage, endMillis) / 1e3,
            getMillis(getStage(job, StageKind.STAGE_KIND_EXPORT), endMillis) / 1e3),
        iteration.getWaitNanos() / workerNanos,
        iteration.getDiscardedNanos() / workerNanos,
        iteration.getReassignedPartitions(),
        new JobStatus.NetworkBytes(
            getNetworkBytes(importStage) + getNetworkBytes(joinStage),
            getNetworkBytes(iterateStage)),
        job.getStagesList().stream().map(stage -> convertStage(stage, endMillis)).toList(),
        job.getStragglersList().stream().map(JobDocuments::convertStraggler).toList(),
        omitIfEmpty(job.getWaitReason()),
        job.hasFailure() ? convertFailure(job.getFailure()) : null,
        otherFields);
  }

  /** Counts become JSON integers. JSON has no number for a value that is not finite. */
  static Map<String, Object> convertMetrics(JobSummary summary) {
    Map<String, Object> metrics = new TreeMap<>();
    if (summary.getInputVersionsCount() > 0) {
      metrics.put(InputVersion.FIELD_NAME, new TreeMap<>(summary.getInputVersionsMap()));
    }
    if (summary.getInputEvidenceCount() > 0) {
      metrics.put(Evidence.FIELD_NAME, new TreeMap<>(summary.getInputEvidenceMap()));
    }
    if (summary.getSchemasCount() > 0) {
      metrics.put("schemas", new TreeMap<>(summary.getSchemasMap()));
    }
    summary
        .getMetricsMap()
        .forEach((name, value) -> {
          if (Double.isFinite(value)) {
            boolean integral = value == Math.rint(value) && Math.abs(value) < 0x1p53;
            metrics.put(
                RESERVED_NAMES.contains(name) ? JobMetrics.ALGORITHM_PREFIX + name : name,
                integral ? (Object) value.longValue() : value);
          }
        });
    return metrics;
  }

  /**
   * Returns the last word of a Protocol Buffers constant: {@code UP} for {@code WORKER_STATE_UP}.
   */
  static String getShortName(Enum<?> constant) {
    return constant.name().substring(constant.name().lastIndexOf('_') + 1);
  }

  /** Extrapolates the progress of the job's last stage. Earlier stages say nothing about it. */
  private static @Nullable String estimateFinishTime(
      JobView job, StageView lastStage, long nowMillis) {
    if (job.getEndMillis() != 0
        || !job.getWaitReason().isEmpty()
        || lastStage.getFraction() < MIN_ESTIMATE_FRACTION) {
      return null;
    }
    double durationMillis = getMillis(lastStage, nowMillis) / Math.min(1, lastStage.getFraction());
    return formatTime(lastStage.getStartMillis() + (long) durationMillis);
  }

  private static JobStatus.Stage convertStage(StageView stage, long jobEndMillis) {
    boolean complete = stage.getEndMillis() != 0;
    return new JobStatus.Stage(
        getShortName(stage.getKind()).toLowerCase(Locale.ROOT),
        complete ? 1 : stage.getFraction(),
        complete,
        getMillis(stage, jobEndMillis) / 1e3,
        stage.getAttemptCount(),
        stage.getStatistics().getMessageCount(),
        stage.getStatistics().getMessageBytes(),
        stage.getStatistics().getBlockBytes());
  }

  private static JobStatus.Straggler convertStraggler(Straggler worker) {
    long slowMillis = worker.getSlowMillis();
    long productiveMillis =
        slowMillis
            + worker.getPausedMillis()
            + worker.getLostMillis()
            + worker.getExcludedMillis()
            - worker.getMissedMillis();
    return new JobStatus.Straggler(
        worker.getNodeId(),
        slowMillis / 1e3,
        slowMillis == 0
            ? null
            : Math.round(10.0 * slowMillis / Math.max(1, productiveMillis)) / 10.0,
        worker.getPausedMillis() / 1e3,
        worker.getLostMillis() / 1e3,
        worker.getExcludedMillis() / 1e3,
        Math.round(worker.getDelayMillis()) / 1e3);
  }

  private static ErrorDetail convertFailure(Failure failure) {
    ErrorCode code =
        switch (failure.getKind()) {
          case FAILURE_KIND_INVALID_INPUT -> ErrorCode.INVALID_INPUT;
          case FAILURE_KIND_PATH_NOT_VISIBLE -> ErrorCode.PATH_NOT_VISIBLE;
          case FAILURE_KIND_REFUSED -> ErrorCode.REFUSED;
          case FAILURE_KIND_DATA_LOST -> ErrorCode.DATA_LOST;
          case FAILURE_KIND_DEADLINE_EXCEEDED -> ErrorCode.DEADLINE_EXCEEDED;
          case FAILURE_KIND_JOB_ERROR, FAILURE_KIND_UNSPECIFIED, UNRECOGNIZED ->
              ErrorCode.JOB_FAILED;
        };
    return new ErrorDetail(code, failure.getMessage(), omitIfEmpty(failure.getStackTrace()));
  }

  /** Returns an empty view for a stage that has not started. */
  private static StageView getStage(JobView job, StageKind kind) {
    return job.getStagesList().stream()
        .filter(stage -> stage.getKind() == kind)
        .findFirst()
        .orElse(StageView.getDefaultInstance());
  }

  private static long getMillis(StageView stage, long jobEndMillis) {
    long endMillis = stage.getEndMillis() == 0 ? jobEndMillis : stage.getEndMillis();
    return stage.getStartMillis() == 0 ? 0 : Math.max(0, endMillis - stage.getStartMillis());
  }

  private static long getNetworkBytes(StageView stage) {
    return stage.getStatistics().getMessageBytes() + stage.getStatistics().getBlockBytes();
  }

  private static String formatTime(long epochMillis) {
    return Instant.ofEpochMilli(epochMillis).toString();
  }

  private static @Nullable String omitIfEmpty(String text) {
    return text.isEmpty() ? null : text;
  }
}
