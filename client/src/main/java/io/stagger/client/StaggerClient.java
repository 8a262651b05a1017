package io.stagger.client;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.model.ClusterStatus;
import io.stagger.client.model.CoordinatorStatus;
import io.stagger.client.model.DatasetStatus;
import io.stagger.client.model.EmbeddedApi;
import io.stagger.client.model.ErrorDetail;
import io.stagger.client.model.JobState;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.ListingSubmission;
import io.stagger.client.model.OutputRecord;
import io.stagger.formats.location.FileCount;
import io.stagger.formats.output.GenerationGuard;
import io.stagger.formats.output.OutputFormat;
import io.stagger.formats.output.StagedOutput;
import io.stagger.formats.output.TopRows;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The client of one cluster. Thread-safe, and holds nothing that needs closing.
 *
 * <p>Every method blocks, and reports a failure as a {@link StaggerException}. The codes {@code
 * REFUSED} and {@code UNAVAILABLE} mean that the request certainly had no effect. {@code
 * OUTCOME_UNKNOWN} means that it may have. A job that fails is not an exception: its status has the
 * error.
 */
public final class StaggerClient {
  private static final Duration DEFAULT_LEADER_TIMEOUT = Duration.ofSeconds(8);
  private static final Duration DEFAULT_OUTAGE_TIMEOUT = Duration.ofMinutes(5);

  private final ClientConfig config;
  private final LeaderConnection leader;
  private final JobWatcher watcher;
  private final RecentJobKeys jobKeys = new RecentJobKeys();

  public StaggerClient(ClientConfig config) {
    this(config, DEFAULT_LEADER_TIMEOUT);
  }

  public StaggerClient(ClientConfig config, Duration leaderTimeout) {
    this(config, leaderTimeout, DEFAULT_OUTAGE_TIMEOUT);
  }

  /**
   * Creates a client without connecting.
   *
   * @param leaderTimeout how long a request is retried while no leader answers
   * @param outageTimeout how long a wait or an export continues without contact to a leader
   */
  public StaggerClient(ClientConfig config, Duration leaderTimeout, Duration outageTimeout) {
    this(config, new HttpTransport(config), leaderTimeout, outageTimeout);
  }

  private StaggerClient(
      ClientConfig config, ApiTransport transport, Duration leaderTimeout, Duration outageTimeout) {
    this.config = config;
    leader = new LeaderConnection(config, transport, leaderTimeout);
    watcher = new JobWatcher(leader, outageTimeout, Instant.MAX);
  }

  private StaggerClient(StaggerClient original, Instant deadline) {
    config = original.config;
    leader = original.leader;
    watcher = original.watcher.withDeadline(deadline);
  }

  /**
   * Returns a client for {@link #listInput} and {@link #getOutputCatalog} only, whose waits and
   * retries end with {@code DEADLINE_EXCEEDED} after {@code deadline}.
   */
  public StaggerClient withLookupDeadline(Instant deadline) {
    return new StaggerClient(this, deadline);
  }

  /** Returns the client of a cluster whose sole coordinator runs in this process. */
  public static StaggerClient createEmbedded(ClientConfig config, EmbeddedApi api) {
    return new StaggerClient(
        config,
        (_, request) ->
            api.handleRequest(request.method(), URI.create(request.path()), request.body()),
        DEFAULT_LEADER_TIMEOUT,
        DEFAULT_OUTAGE_TIMEOUT);
  }

  /** Sets the receiver of each reason for a wait: lost contact, or a blocked export or listing. */
  public void setWaitListener(Consumer<String> listener) {
    watcher.setWaitListener(listener);
  }

  /** Returns once the job is accepted, or has ended without being accepted. */
  public JobStatus submitJob(JobRequest request, Consumer<JobStatus> onProgress) {
    return request.runWithKey(() -> waitUntilAccepted(request, onProgress));
  }

  /** Submits a job and returns once it has ended. */
  public JobStatus runJob(JobRequest request, Consumer<JobStatus> onProgress) {
    return request.runWithKey(
        () -> waitUntilEnded(waitUntilAccepted(request, onProgress), onProgress));
  }

  /** Returns once the job has ended. {@code onProgress} gets about five reports a second. */
  public JobStatus waitForJob(String jobId, Consumer<JobStatus> onProgress) {
    return waitUntilEnded(getKnownJob(jobId), onProgress);
  }

  /** Like {@link #waitForJob(String, Consumer)}, for a job that is known to exist. */
  public JobStatus waitForJob(JobStatus job, Consumer<JobStatus> onProgress) {
    return waitUntilEnded(job, onProgress);
  }

  public JobStatus getJob(String jobId) {
    return leader.sendRequest(ApiRequest.of("GET", "/v1/jobs/%s", jobId), JobStatus.class);
  }

  public List<JobStatus> listJobs() {
    return List.of(leader.sendRequest(ApiRequest.of("GET", "/v1/jobs"), JobStatus[].class));
  }

  public JobStatus cancelJob(String jobId) {
    return leader.sendRequest(
        ApiRequest.of("POST", "/v1/jobs/%s/cancel", jobId).asStateChange(), JobStatus.class);
  }

  /** Deletes a job that has ended, with its result, and frees its idempotency key. */
  public void deleteJob(String jobId) {
    leader.sendRequest(ApiRequest.of("DELETE", "/v1/jobs/%s", jobId).asStateChange());
    jobKeys.removeKey(jobId);
  }

  /**
   * Returns a digest of the names, sizes, modification times and content samples of the files that
   * the workers of all hosts see at {@code location}. Empty if no worker sees the location.
   */
  public OptionalLong computeInputDigest(String location) {
    return getInputDigest(
        runListing(JobInput.of(location), List.of(), List.of(), UploadMode.AUTO).orElse(null));
  }

  /**
   * Like {@link #computeInputDigest(String)}, for a caller that may attach to {@code
   * unfinishedJob}. A refusal, as while a host with shards is paused, then counts as an outage, and
   * is retried.
   */
  public OptionalLong computeInputDigest(String location, JobStatus unfinishedJob) {
    return watcher.retryThroughRefusal(unfinishedJob, () -> computeInputDigest(location));
  }

  /**
   * Returns the listing job behind {@link #computeInputDigest(String, JobStatus)}. Empty if no
   * worker sees {@code input}.
   *
   * @param input of whose options only the file count applies
   * @param optionalHosts the hosts that the listing does not wait for
   * @param checksumDirectories local directories whose files the listing's version identifies by a
   *     checksum of all bytes instead of their modification times
   * @param uploadMode that of the job, so that the listing waits for the same absent hosts
   */
  public Optional<JobStatus> listInput(
      JobInput input,
      List<String> optionalHosts,
      List<String> checksumDirectories,
      UploadMode uploadMode,
      @Nullable JobStatus unfinishedJob) {
    Supplier<Optional<JobStatus>> listing =
        () -> runListing(input, optionalHosts, checksumDirectories, uploadMode);
    return unfinishedJob == null
        ? listing.get()
        : watcher.retryThroughRefusal(unfinishedJob, listing);
  }

  public static OptionalLong getInputDigest(@Nullable JobStatus listing) {
    return listing == null
        ? OptionalLong.empty()
        : OptionalLong.of((long) listing.findMetric("inputDigest").orElseThrow());
  }

  private Optional<JobStatus> runListing(
      JobInput input,
      List<String> optionalHosts,
      List<String> checksumDirectories,
      UploadMode uploadMode) {
    List<String> directories =
        checksumDirectories.isEmpty()
            ? null
            : checksumDirectories.stream().map(JobSubmitter::resolveLocation).toList();
    String hosts = optionalHosts.isEmpty() ? null : String.join(",", optionalHosts);
    String resolved = JobSubmitter.resolveLocation(input.location());
    boolean isUploadable = uploadMode == UploadMode.AUTO && JobSubmitter.hasLocalCopy(resolved);
    ApiRequest request =
        ApiRequest.of("POST", "/v1/listings")
            .withJson(
                new ListingSubmission(
                    resolved,
                    hosts,
                    directories,
                    isUploadable,
                    /* role= */ null,
                    input.options().get(FileCount.OPTION)));
    JobStatus submitted = leader.sendRequest(request, JobStatus.class);
    JobStatus listing = watcher.waitForLookup(submitted);
    ErrorDetail error = listing.error();
    if (error == null) {
      return Optional.of(listing);
    }
    if (error.code() == ErrorCode.PATH_NOT_VISIBLE) {
      // The job would wait for the absent hosts, and read their files instead of the client's.
      return isUploadable && JobSubmitter.needsAbsentHosts(input, error.message())
          ? runListing(input, optionalHosts, checksumDirectories, UploadMode.NEVER)
          : Optional.empty();
    }
    throw error.toException();
  }

  /**
   * Returns a reader's access to the outputs on the workers.
   *
   * @param unfinishedJob a job that the caller may attach to. A refusal is then retried.
   */
  public OutputCatalog getOutputCatalog(@Nullable JobStatus unfinishedJob) {
    return new CatalogClient(leader, watcher, unfinishedJob);
  }

  /** Lists the outputs on the workers in the order of their paths. */
  public List<OutputRecord> listOutputs() {
    return new CatalogClient(leader, watcher, null).listRecords();
  }

  /**
   * Deletes the output on the workers that is at {@code location} now, but no later one. Returns
   * the hosts that may keep its directory until a repeat.
   */
  public List<String> deleteOutput(String location) {
    return new CatalogClient(leader, watcher, null).deleteRecord(location);
  }

  /** Throws if an output on the workers prevents an export to {@code output}. */
  public void checkNotRecorded(JobOutput output) {
    new CatalogClient(leader, watcher, null).checkNotRecorded(output);
  }

  /** Throws if a result could not be exported to {@code output}. Call it before a long job. */
  public static void checkOutput(JobOutput output) {
    OutputFormat.parse(output.options());
    TopRows.parseCount(output.options());
    if (!output.isOnWorkers()) {
      new GenerationGuard(output.location()).checkDirectory();
      StagedOutput.checkTarget(output.location(), output.overwrite());
    }
  }

  /**
   * Writes the result of a complete job and its {@code job.json}. The output appears whole or not
   * at all, and a failure leaves an earlier output intact.
   */
  public JobStatus exportResult(String jobId, JobOutput output) {
    return runExport(jobId, output, ResultExporter::exportResult);
  }

  /**
   * Like {@link #exportResult}, for the last committed global round of a job in any state. Only a
   * complete job may have an output on the workers.
   */
  public JobStatus exportLatestRound(String jobId, JobOutput output) {
    if (output.isOnWorkers() && getKnownJob(jobId).state() != JobState.COMPLETE) {
      throw StaggerException.invalidInput(
          "job %s is not complete, and the workers write only final results; export its latest round without --output-on-workers"
              .formatted(jobId));
    }
    return runExport(jobId, output, ResultExporter::exportLatestRound);
  }

  private JobStatus runExport(
      String jobId, JobOutput output, Function<ResultExporter, JobStatus> export) {
    checkOutput(output);
    JobStatus job = getKnownJob(jobId);
    return JobWatcher.guardExistingJob(
        job, () -> export.apply(new ResultExporter(leader, watcher, job, output)));
  }

  /** Returns the job's trace as JSON that Perfetto opens. */
  public byte[] getTrace(String jobId) {
    return leader.sendRequest(ApiRequest.of("GET", "/v1/jobs/%s/trace", jobId).asBlockTransfer());
  }

  public List<DatasetStatus> listDatasets() {
    return List.of(leader.sendRequest(ApiRequest.of("GET", "/v1/datasets"), DatasetStatus[].class));
  }

  /** Deletes the dataset that has {@code name} now. No retry deletes a later one of that name. */
  public void deleteDataset(String name) {
    long createMillis =
        listDatasets().stream()
            .filter(dataset -> dataset.name().equals(name))
            .mapToLong(dataset -> Instant.parse(dataset.createTime()).toEpochMilli())
            .findFirst()
            .orElseThrow(() ->
                new StaggerException(ErrorCode.NOT_FOUND, "dataset '" + name + "' does not exist"));
    leader.sendRequest(
        ApiRequest.of("DELETE", "/v1/datasets/%s?createMillis=%s", name, createMillis)
            .asStateChange());
  }

  public ClusterStatus getCluster() {
    return leader.sendRequest(ApiRequest.of("GET", "/v1/cluster"), ClusterStatus.class);
  }

  /** Returns the state of each configured coordinator. Needs no leader. */
  public List<CoordinatorStatus> getCoordinators() {
    return leader.getCoordinators();
  }

  /**
   * Waits for a cluster that is starting, until it has a leader and {@code workerCount} workers
   * that are up and not drained.
   */
  public ClusterStatus waitForWorkers(int workerCount, Duration timeout) {
    LeaderConnection connection = leader.withoutRetries();
    var backoff = new Backoff();
    String state;
    do {
      try {
        ClusterStatus cluster =
            connection.sendRequest(ApiRequest.of("GET", "/v1/cluster"), ClusterStatus.class);
        long upCount =
            cluster.workers().stream().filter(worker -> worker.state().equals("UP")).count();
        if (upCount >= workerCount) {
          return cluster;
        }
        state = "%d of %d workers are up".formatted(upCount, workerCount);
      } catch (StaggerException e) {
        if (!LeaderConnection.isContactFailure(e)) {
          throw e;
        }
        state = e.getMessage();
      }
    } while (backoff.waitBeforeRetry(timeout));
    throw new StaggerException(
        ErrorCode.UNAVAILABLE,
        "the cluster is not ready after %d ms: %s".formatted(timeout.toMillis(), state));
  }

  /** Excludes a worker from new stages and copies its blocks away. It then shows as DRAINED. */
  public void drainWorker(String workerId) {
    leader.sendRequest(ApiRequest.of("POST", "/v1/workers/%s/drain", workerId).asStateChange());
  }

  /** Declares a worker that is down or drained gone for good, with its disk. */
  public void removeWorker(String workerId) {
    leader.sendRequest(ApiRequest.of("DELETE", "/v1/workers/%s", workerId).asStateChange());
  }

  /** Returns a link that signs in to the leader's dashboard. It contains the API token. */
  public URI getDashboardUrl() {
    return URI.create(
        config.coordinators().get(getCluster().leader()) + "/#token=" + config.token());
  }

  private JobStatus waitUntilAccepted(JobRequest request, Consumer<JobStatus> onProgress) {
    return rememberJob(new JobSubmitter(leader, watcher, request).submitJob(onProgress));
  }

  private JobStatus waitUntilEnded(JobStatus job, Consumer<JobStatus> onProgress) {
    return rememberJob(watcher.waitUntil(job, _ -> false, onProgress));
  }

  private JobStatus rememberJob(JobStatus job) {
    jobKeys.putKey(job.id(), job.idempotencyKey());
    return job;
  }

  /**
   * Reads a job. For one that is known to exist, an outage must not be reported as {@code
   * UNAVAILABLE}, which the caller would take for "not accepted".
   */
  private JobStatus getKnownJob(String jobId) {
    String key = jobKeys.findKey(jobId);
    return key == null
        ? getJob(jobId)
        : watcher.retryThroughOutage(jobId, key, () -> getJob(jobId));
  }
}
