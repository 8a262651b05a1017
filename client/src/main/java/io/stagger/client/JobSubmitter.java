package io.stagger.client;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.model.ErrorDetail;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.JobSubmission;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.location.FileCount;
import io.stagger.formats.location.ShardNames;
import io.stagger.formats.output.PartialOutputs;
import io.stagger.formats.output.ResultParts;
import io.stagger.formats.output.StagedOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Takes one request to its acceptance, and uploads the inputs that no worker can read. */
final class JobSubmitter {

  private static final Pattern PROCESS_PATH = Pattern.compile("/dev/(fd/|stdin$)|/proc/self/");

  private final LeaderConnection leader;
  private final JobWatcher watcher;
  private final JobRequest request;
  private final Set<String> uploadedLocations = new HashSet<>();

  /** The client's files there may be one shard, so the job waits for the absent hosts. */
  private final Set<String> awaitedLocations = new HashSet<>();

  /** Such an attempt may arrive at any time, and a refused job leaves the key free for it. */
  private boolean hasUnresolvedAttempt;

  JobSubmitter(LeaderConnection leader, JobWatcher watcher, JobRequest request) {
    this.leader = leader;
    this.watcher = watcher;
    this.request = request;
  }

  JobStatus submitJob(Consumer<JobStatus> onProgress) {
    JobStatus job;
    try {
      job = submitUntilAccepted(onProgress);
    } catch (StaggerException e) {
      checkRefusalIsFinal(e);
      throw e;
    }
    ErrorDetail error = job.error();
    if (error != null) {
      checkRefusalIsFinal(error.toException());
    }
    return job;
  }

  private void checkRefusalIsFinal(StaggerException failure) {
    if (hasUnresolvedAttempt && JobWatcher.NOT_ACCEPTED_CODES.contains(failure.getCode())) {
      throw JobWatcher.describeUnknownOutcome(
          "an earlier attempt of the submission", request.getIdempotencyKey(), failure);
    }
  }

  private JobStatus submitUntilAccepted(Consumer<JobStatus> onProgress) {
    if (request.getUploadMode() == UploadMode.ALWAYS) {
      uploadedLocations.addAll(listLocations());
    }
    while (true) {
      JobStatus submitted = uploadAndSubmit();
      JobStatus job;
      try {
        job =
            watcher.waitUntil(
                submitted,
                JobStatus::accepted,
                status -> {
                  if (!lacksOwnUpload(status)
                      && findLocationToAwait(status).isEmpty()
                      && findLocationToUpload(status).isEmpty()) {
                    onProgress.accept(status);
                  }
                });
      } catch (StaggerException e) {
        // Another caller with this key has replaced the job with one that has the upload.
        if (e.getCode() == ErrorCode.NOT_FOUND && isKeyInUse()) {
          continue;
        }
        throw e;
      }
      if (lacksOwnUpload(job)) {
        continue;
      }
      if (findLocationToAwait(job).map(awaitedLocations::add).isPresent()) {
        continue;
      }
      Optional<String> location = findLocationToUpload(job);
      if (location.isEmpty()) {
        return job;
      }
      if (request.listRequiredInputs().stream()
          .anyMatch(input -> resolveLocation(input.location()).equals(location.get()))) {
        PartialOutputs.checkNoPartialOutput(location.get());
        // The leader compares only the workers' own files with its catalog.
        RecordedOutput.checkCurrentCopies(new CatalogClient(leader, watcher, null), location.get());
      }
      // A job that was never accepted does not use up its key, so the next one replaces it.
      uploadedLocations.add(location.get());
    }
  }

  private boolean isKeyInUse() {
    return streamJobs().anyMatch(job -> job.idempotencyKey().equals(request.getIdempotencyKey()));
  }

  /**
   * Finds the request's job if that is accepted, or may still be. A complete import is left out,
   * because the deletion of its dataset frees its key.
   */
  private Optional<JobStatus> findExistingJob() {
    return streamJobs()
        .filter(job -> !job.state().hasEnded() || (job.accepted() && job.algorithm() != null))
        .filter(request::matchesJob)
        .findAny();
  }

  private Stream<JobStatus> streamJobs() {
    return Arrays.stream(leader.sendRequest(ApiRequest.of("GET", "/v1/jobs"), JobStatus[].class));
  }

  /** Returns whether {@code job} is another caller's with this key, submitted without an upload. */
  private boolean lacksOwnUpload(JobStatus job) {
    ErrorDetail error = job.error();
    return error != null
        && error.code() == ErrorCode.PATH_NOT_VISIBLE
        && listLocations().stream()
            .filter(error.message()::contains)
            .max(Comparator.comparingInt(String::length))
            .filter(uploadedLocations::contains)
            .isPresent();
  }

  private Optional<String> findLocationToUpload(JobStatus job) {
    return findInvisibleInput(job)
        .filter(input -> mayUpload(input, getErrorMessage(job)))
        .map(input -> resolveLocation(input.location()));
  }

  private Optional<String> findLocationToAwait(JobStatus job) {
    return findInvisibleInput(job)
        .filter(input -> needsAbsentHosts(input, getErrorMessage(job)))
        .map(input -> resolveLocation(input.location()))
        .filter(location -> !awaitedLocations.contains(location));
  }

  /** Prefers the location that the failure names, so a small file never drags a large one along. */
  private Optional<JobInput> findInvisibleInput(JobStatus job) {
    ErrorDetail error = job.error();
    if (error == null
        || error.code() != ErrorCode.PATH_NOT_VISIBLE
        || request.getUploadMode() != UploadMode.AUTO) {
      return Optional.empty();
    }
    return request.listInputs().stream()
        .filter(input -> !uploadedLocations.contains(resolveLocation(input.location())))
        .max(
            Comparator.comparing(
                input -> resolveLocation(input.location()),
                Comparator.comparingInt(
                    location -> error.message().contains(location) ? location.length() : 0)))
        .filter(
            input -> FileAccess.createUnrestricted().isVisible(resolveLocation(input.location())));
  }

  private static String getErrorMessage(JobStatus job) {
    ErrorDetail error = job.error();
    return error == null ? "" : error.message();
  }

  private boolean mayUpload(JobInput input, String errorMessage) {
    return !needsAbsentHosts(input, errorMessage)
        && (errorMessage.contains(ShardNames.ABSENT_HOLDER_TEXT)
            || !errorMessage.contains(ShardNames.MISSING_SHARDS_TEXT)
            || Files.isRegularFile(Path.of(resolveLocation(input.location()))));
  }

  /** Returns whether the client's files at an invisible input may be one of several shards. */
  static boolean needsAbsentHosts(JobInput input, String errorMessage) {
    return errorMessage.contains(ShardNames.ABSENT_HOLDER_TEXT)
        && !FileAccess.createUnrestricted()
            .listLocation(
                resolveLocation(input.location()), FileCount.parse(input.options()), _ -> {})
            .isProvenComplete();
  }

  private JobStatus uploadAndSubmit() {
    try (var upload = new Upload(leader)) {
      JobSubmission submission =
          request.toSubmission(input -> resolveInput(input, upload), upload::uploadAttachment);
      byte[] response =
          leader.sendRequest(
              ApiRequest.of("POST", "/v1/jobs").withJson(submission).asStateChange(),
              () -> hasUnresolvedAttempt = true);
      return HttpTransport.parseResponse(response, JobStatus.class);
    } catch (StaggerException error) {
      StaggerException e = Upload.translateExpiry(error);
      // An upload is refused before the cluster has seen the key.
      if (e.getCode() == ErrorCode.REFUSED) {
        return findExistingJob().orElseThrow(() -> e);
      }
      throw e.getCode() == ErrorCode.OUTCOME_UNKNOWN
          ? JobWatcher.describeUnknownOutcome("the submission", request.getIdempotencyKey(), e)
          : e;
    }
  }

  private JobSubmission.Input resolveInput(JobInput input, Upload upload) {
    String location = resolveLocation(input.location());
    Map<String, String> options = new TreeMap<>(input.options());
    if (!uploadedLocations.contains(location)) {
      return new JobSubmission.Input(
          location,
          options,
          List.of(),
          request.getUploadMode() == UploadMode.AUTO
              && !awaitedLocations.contains(location)
              && hasLocalCopy(location));
    }
    List<InputFile> files =
        new ArrayList<>(
            FileAccess.createUnrestricted().listCompleteInput(location, FileCount.parse(options)));
    if ((request.hasVertexValues(input) && StagedOutput.removeJobFile(files))
        || ResultParts.needsResultOptions(
            FileAccess.createUnrestricted(), files, options, request.getInputOptions())) {
      ReadOptions.RESULT_TABLE_OPTIONS.forEach(options::putIfAbsent);
    }
    if (request.isWarmStartHint(input)) {
      List<InputFile> intact = ResultParts.omitDamagedParts(FileAccess.createUnrestricted(), files);
      files = intact.isEmpty() ? files : intact;
    }
    // An input without uploaded files would name the workers' own files at that path.
    if (files.isEmpty()) {
      throw StaggerException.invalidInput(
          "the input %s is empty on the client: it has no files, apart from names that start with '.' or '_'"
              .formatted(location));
    }
    return new JobSubmission.Input(location, options, upload.uploadFiles(files), false);
  }

  static boolean hasLocalCopy(String location) {
    return !FileAccess.isS3Location(location)
        && FileAccess.createUnrestricted().isVisible(location);
  }

  private List<String> listLocations() {
    return request.listInputs().stream().map(input -> resolveLocation(input.location())).toList();
  }

  /** Workers have other working directories and file descriptors, so they get absolute paths. */
  static String resolveLocation(String location) {
    if (!PROCESS_PATH.matcher(location).lookingAt()) {
      return FileAccess.resolveLocation(Path.of(""), location);
    }
    try {
      return Path.of(location).toRealPath().toString();
    } catch (IOException e) {
      throw new StaggerException(
          ErrorCode.INVALID_INPUT,
          location + " is not a regular file; write the content of a pipe to a file first",
          e);
    }
  }
}
