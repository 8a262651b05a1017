package io.stagger.testing.promises;

import io.stagger.api.StaggerException;
import io.stagger.client.ClientConfig;
import io.stagger.client.JobInput;
import io.stagger.client.JobOutput;
import io.stagger.client.JobRequest;
import io.stagger.client.StaggerClient;
import io.stagger.client.UploadMode;
import io.stagger.client.model.ErrorDetail;
import io.stagger.client.model.InputKind;
import io.stagger.client.model.JobState;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Sync;
import io.stagger.generator.graph.GraphShape;
import io.stagger.testing.promises.Event.Call;
import io.stagger.testing.promises.Event.Operation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/** A client that appends each of its calls to a history. Thread-safe. */
public final class Recorder {
  /** Shorter than many faults, so that calls end with an unknown outcome and are retried. */
  private static final Duration CONTACT_TIMEOUT = Duration.ofSeconds(4);

  private final Path directory;
  private final long seed;
  private final StaggerClient client;
  private final History history;
  private final Map<Workload, WorkloadInput> inputs = new EnumMap<>(Workload.class);

  /** Generates the inputs that {@code directory} lacks, and continues its history. */
  public Recorder(Path clusterDirectory, Path directory, long seed, int centroidCount)
      throws IOException {
    this.directory = Files.createDirectories(directory).toRealPath();
    this.seed = seed;
    client =
        new StaggerClient(ClientConfig.read(clusterDirectory), CONTACT_TIMEOUT, CONTACT_TIMEOUT);
    history = History.inDirectory(directory);
    for (Workload workload : Workload.values()) {
      Path path = getInputDirectory(workload);
      inputs.put(
          workload,
          switch (workload) {
            case PAGERANK_WEB -> new PageRankInput(path, GraphShape.WEB, seed);
            case PAGERANK_HASHED -> new PageRankInput(path, GraphShape.HASHED, seed);
            case KMEANS_INIT -> new KMeansInput(path, false, seed, centroidCount);
            case KMEANS_SEEDED -> new KMeansInput(path, true, seed, centroidCount);
          });
    }
  }

  public History getHistory() {
    return history;
  }

  StaggerClient getClient() {
    return client;
  }

  /** Stores the input of each workload, for plans whose source is {@code DATASET}. */
  public void importDatasets() {
    for (Workload workload : Workload.values()) {
      String name = getDatasetName(workload);
      JobStatus job =
          client.runJob(
              JobRequest.forImport(name, workload.inputKind, getJobInput(workload)), _ -> {});
      if (job.state() != JobState.COMPLETE) {
        throw new IllegalStateException(
            "the import of dataset %s failed: %s".formatted(name, job.error()));
      }
    }
  }

  /** Records the seeded k-means job with which later results and rounds are compared. */
  void runFaultFreeJob() throws IOException {
    var plan =
        new JobPlan(
            "seed%d-fault-free".formatted(seed),
            Workload.KMEANS_SEEDED,
            Sync.BARRIER,
            JobPlan.Source.DATASET);
    Call submission = submitJob(plan);
    String jobId = Objects.requireNonNull(submission.job(), submission::toString).id();
    client.waitForJob(jobId, _ -> {});
    readResult(plan, jobId);
  }

  /** Returns once the job is accepted, has ended, or the call has failed. */
  public Call submitJob(JobPlan plan) {
    JobRequest request =
        getInput(plan).createRequest().setSync(plan.sync()).setIdempotencyKey(plan.key());
    switch (plan.source()) {
      case FILES -> request.setInput(getJobInput(plan.workload()));
      case UPLOAD ->
          request.setInput(getJobInput(plan.workload())).setUploadMode(UploadMode.ALWAYS);
      case DATASET -> request.setDataset(getDatasetName(plan.workload()));
    }
    if (plan.source() == JobPlan.Source.DATASET) {
      // These jobs also cover the topologies that only large clusters use by default.
      request.putTuning(
          plan.workload().inputKind == InputKind.GRAPH ? "exchange" : "topology", "grid");
    }
    return appendCall(
        makeCall(Operation.SUBMIT, plan, () -> client.submitJob(request, _ -> {})).call());
  }

  public Call readStatus(JobPlan plan, String jobId) {
    return appendCall(makeCall(Operation.READ_STATUS, plan, () -> client.getJob(jobId)).call());
  }

  public Call readLatestRound(JobPlan plan, String jobId) throws IOException {
    return exportOutput(
        Operation.READ_LATEST_ROUND, plan, output -> client.exportLatestRound(jobId, output));
  }

  public Call readResult(JobPlan plan, String jobId) throws IOException {
    return exportOutput(Operation.READ_RESULT, plan, output -> client.exportResult(jobId, output));
  }

  /** Deletes the output afterward, unless it has wrong rows or cannot be parsed. */
  private Call exportOutput(
      Operation operation, JobPlan plan, Function<JobOutput, JobStatus> export) throws IOException {
    Path parent = Files.createTempDirectory(directory, "output-" + plan.key() + "-");
    Path output = parent.resolve("output");
    Response response =
        makeCall(operation, plan, () -> export.apply(JobOutput.of(output.toString())));
    Call call = response.call();
    OutputSummary summary = null;
    if (response.status() != null) {
      try {
        summary =
            getInput(plan)
                .summarizeOutput(output, response.status(), MessageDigest.getInstance("SHA-256"));
      } catch (IOException | NoSuchAlgorithmException | RuntimeException e) {
        history.appendFailure("cannot parse %s: %s".formatted(output, e));
        return appendCall(call);
      }
    } else if (Files.exists(output)) {
      history.appendFailure("a failed export has created " + output);
    }
    if (summary == null || summary.wrongRowCount() == 0) {
      FileUtils.deleteFully(parent);
    }
    return appendCall(
        new Call(
            operation,
            call.startMillis(),
            call.endMillis(),
            plan,
            call.job(),
            summary,
            call.error()));
  }

  private record Response(Call call, @Nullable JobStatus status) {}

  private static Response makeCall(Operation operation, JobPlan plan, Supplier<JobStatus> request) {
    long startMillis = System.currentTimeMillis();
    JobStatus status = null;
    ErrorDetail error = null;
    try {
      status = request.get();
    } catch (StaggerException e) {
      error = ErrorDetail.of(e);
    }
    Event.Job job = status == null ? null : Event.Job.of(status);
    return new Response(
        new Call(operation, startMillis, System.currentTimeMillis(), plan, job, null, error),
        status);
  }

  private Call appendCall(Call call) {
    history.appendEvent(call);
    return call;
  }

  private WorkloadInput getInput(JobPlan plan) {
    return Objects.requireNonNull(inputs.get(plan.workload()));
  }

  private JobInput getJobInput(Workload workload) {
    return JobInput.of(getInputDirectory(workload).toString());
  }

  private Path getInputDirectory(Workload workload) {
    return directory.resolve("inputs").resolve(workload.name());
  }

  private String getDatasetName(Workload workload) {
    return "promises-%d-%s".formatted(seed, workload);
  }
}
