package io.stagger.client;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.model.ErrorDetail;
import io.stagger.client.model.JobState;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.LookupSubmission;
import io.stagger.client.model.OpenResult;
import io.stagger.formats.file.ByteSource;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.output.OutputLookup;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Runs the job of an {@link OutputLookup}, and downloads its result. */
record OutputLookupClient(LeaderConnection leader, JobWatcher watcher) {
  Optional<FoundOutput> findOutput(List<String> locations, boolean readsCentroids) {
    var body =
        new LookupSubmission(
            locations.stream().map(JobSubmitter::resolveLocation).toList(),
            readsCentroids,
            null,
            false);
    JobStatus submitted =
        leader.sendRequest(
            ApiRequest.of("POST", "/v1/output-lookups").withJson(body), JobStatus.class);
    JobStatus job = watcher.waitForLookup(submitted);
    if (job.state() != JobState.COMPLETE) {
      ErrorDetail error = job.error();
      throw error == null
          ? new StaggerException(
              ErrorCode.JOB_FAILED, "the lookup of %s was cancelled".formatted(job.input()))
          : error.toException();
    }
    try {
      if (!(job.metrics().get("schemas") instanceof Map<?, ?> schemas
          && schemas.get(OutputLookup.GENERATION) instanceof String generation)) {
        return Optional.empty();
      }
      boolean hasHolder = job.findMetric(OutputLookup.LACKS_CENTROIDS_METRIC).isEmpty();
      return Optional.of(
          new FoundOutput(
              locations.get((int) job.findMetric(OutputLookup.INDEX_METRIC).orElseThrow()),
              Long.parseLong(generation),
              Long.parseLong(
                  job.getStringMap("schemas").getOrDefault(OutputLookup.EXPORT_MILLIS, "0")),
              readsCentroids && hasHolder
                  ? watcher.retryLookupRequest(job, () -> downloadFiles(job))
                  : List.of(),
              // A repeated run exports again if no copy of its output can be confirmed.
              hasHolder ? job.getStringMap("schemas").get(OutputLookup.JOB_JSON) : null));
    } finally {
      leader.trySendRequest(ApiRequest.of("DELETE", "/v1/jobs/%s", job.id()));
    }
  }

  private List<InputFile> downloadFiles(JobStatus job) {
    OpenResult result =
        leader.sendRequest(
            ApiRequest.of("POST", "/v1/jobs/%s/results", job.id()), OpenResult.class);
    try {
      return result.blockIndexes().stream().map(index -> downloadFile(result, index)).toList();
    } finally {
      leader.trySendRequest(ApiRequest.of("DELETE", "/v1/leases/%s", result.leaseId()));
    }
  }

  private InputFile downloadFile(OpenResult result, int index) {
    byte[] content =
        leader.sendRequest(
            ApiRequest.of("GET", "/v1/leases/%s/blocks/%s", result.leaseId(), index)
                .asBlockTransfer());
    ByteSource source =
        (position, target) -> {
          int offset = (int) Math.min(position, content.length);
          target.put(content, offset, Math.min(target.remaining(), content.length - offset));
        };
    return new InputFile(
        "%s (worker copy, part %d).npy".formatted(result.job().input(), index),
        content.length,
        0,
        () -> source);
  }
}
