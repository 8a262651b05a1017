package io.stagger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.StaggerException;
import io.stagger.client.model.InputKind;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.JobSubmission;
import io.stagger.client.model.Sync;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.RankTables;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A job to submit. The setters return this request. Not thread-safe. */
public final class JobRequest {
  /** The fingerprint of the attachments, and of the locations and options of the inputs. */
  public static final String INPUTS_FINGERPRINT = "inputs";

  /** With an attachment's name, the fingerprint of a location that no export may delete. */
  public static final String SOURCE_FINGERPRINT_PREFIX = "source ";

  private final @Nullable String algorithm;
  private final InputKind kind;
  private final Map<String, String> parameters = new TreeMap<>();
  private final Map<String, String> tuning = new TreeMap<>();
  private final Map<String, String> fingerprints = new TreeMap<>();
  private final Map<String, byte[]> attachments = new TreeMap<>();
  private final Map<String, JobInput> vertexValues = new TreeMap<>();
  private String idempotencyKey = UUID.randomUUID().toString();
  private boolean hasDefaultKey = true;
  private boolean hasReturnedJob;
  private @Nullable JobInput input;
  private @Nullable JobInput vertexList;
  private @Nullable String dataset;
  private Sync sync = Sync.PARTIAL;
  private Duration deadline = Duration.ZERO;
  private UploadMode uploadMode = UploadMode.AUTO;

  private JobRequest(@Nullable String algorithm, InputKind kind) {
    this.algorithm = algorithm;
    this.kind = kind;
  }

  /** Creates a request to run {@code algorithm}. Set its input or its dataset next. */
  public static JobRequest forAlgorithm(String algorithm, InputKind kind) {
    return new JobRequest(algorithm, kind);
  }

  /** Creates a request to store {@code input} under the name {@code dataset}. */
  public static JobRequest forImport(String dataset, InputKind kind, JobInput input) {
    return new JobRequest(null, kind).setDataset(dataset).setInput(input);
  }

  public JobRequest setInput(JobInput input) {
    this.input = input;
    return this;
  }

  public JobRequest setDataset(String dataset) {
    this.dataset = dataset;
    return this;
  }

  /** Sets a parameter of the algorithm, by command-line name without the dashes. */
  public JobRequest putParameter(String name, Object value) {
    parameters.put(name, value.toString());
    return this;
  }

  /** Sets an engine switch that never changes the answer, such as {@code group-rounds}. */
  public JobRequest putTuning(String name, Object value) {
    tuning.put(name, value.toString());
    return this;
  }

  /** Adds a string that the job's status repeats. */
  public JobRequest putFingerprint(String name, String value) {
    fingerprints.put(name, value);
    return this;
  }

  /** Adds a file that every worker gets. {@code jar} holds the classes of a user's algorithm. */
  public JobRequest putAttachment(String name, byte[] content) {
    attachments.put(name, content);
    return this;
  }

  /** States where the attachment {@code name} was read, so that no export replaces that file. */
  public JobRequest putAttachmentSource(String name, String location) {
    return putFingerprint(
        SOURCE_FINGERPRINT_PREFIX + name, FileAccess.resolveLocation(Path.of(""), location));
  }

  /** Adds files of {@code id value} rows, such as {@code teleport}, to a graph job. */
  public JobRequest putVertexValues(String name, JobInput values) {
    vertexValues.put(name, values);
    return this;
  }

  /** Sets the files of ids that are vertices even if no edge names them. */
  public JobRequest setVertexList(JobInput vertexList) {
    this.vertexList = vertexList;
    return this;
  }

  public JobRequest setSync(Sync sync) {
    this.sync = sync;
    return this;
  }

  /** Makes the job fail unless it completes within {@code deadline} of its submission. */
  public JobRequest setDeadline(Duration deadline) {
    if (deadline.toMillis() <= 0) {
      throw StaggerException.invalidInput("deadline must be at least 1 ms, but is " + deadline);
    }
    this.deadline = deadline;
    return this;
  }

  public JobRequest setUploadMode(UploadMode uploadMode) {
    this.uploadMode = uploadMode;
    return this;
  }

  /**
   * Replaces the default key. Requests with the same key are the same job. The default is random,
   * and new for each submission unless the previous one threw an exception.
   */
  public JobRequest setIdempotencyKey(String idempotencyKey) {
    if (idempotencyKey.isEmpty()) {
      throw StaggerException.invalidInput("idempotencyKey must not be empty");
    }
    this.idempotencyKey = idempotencyKey;
    hasDefaultKey = false;
    return this;
  }

  /** Runs {@code submission}. Only a retry after an exception shares a default key with it. */
  JobStatus runWithKey(Supplier<JobStatus> submission) {
    if (hasDefaultKey && hasReturnedJob) {
      idempotencyKey = UUID.randomUUID().toString();
    }
    hasReturnedJob = false;
    JobStatus job = submission.get();
    hasReturnedJob = true;
    return job;
  }

  public String getIdempotencyKey() {
    return idempotencyKey;
  }

  boolean hasVertexValues(JobInput values) {
    return vertexValues.containsValue(values);
  }

  /** Returns whether {@code values} only shorten a PageRank to a tolerance. */
  boolean isWarmStartHint(JobInput values) {
    return "pagerank".equals(algorithm)
        && attachments.isEmpty()
        && !parameters.containsKey("rounds")
        && values.equals(vertexValues.get(ReadOptions.WARM_START))
        && Collections.frequency(vertexValues.values(), values) == 1
        && !values.equals(input)
        && !values.equals(vertexList);
  }

  Map<String, String> getInputOptions() {
    return input == null ? Map.of() : input.options();
  }

  UploadMode getUploadMode() {
    return uploadMode;
  }

  /** Returns the inputs that workers read: vertex values, the main input and the vertex list. */
  public List<JobInput> listInputs() {
    List<JobInput> inputs = new ArrayList<>(vertexValues.values());
    if (input != null) {
      inputs.add(input);
    }
    if (vertexList != null) {
      inputs.add(vertexList);
    }
    return inputs;
  }

  /** Omits the warm start of a PageRank to a tolerance, whose missing rows cost only time. */
  public List<JobInput> listRequiredInputs() {
    List<JobInput> inputs = listInputs();
    if ("pagerank".equals(algorithm)
        && attachments.isEmpty()
        && !parameters.containsKey("rounds")) {
      // Removes one occurrence, since the same files may also be another input.
      inputs.remove(vertexValues.get("warm-start"));
    }
    return inputs;
  }

  /** Returns whether {@code job} has this request's key, algorithm, parameters and inputs. */
  public boolean matchesJob(JobStatus job) {
    return idempotencyKey.equals(job.idempotencyKey()) && matchesArguments(job);
  }

  /** Like {@link #matchesJob}, whatever the key of {@code job}. */
  public boolean matchesArguments(JobStatus job) {
    return Objects.equals(algorithm, job.algorithm())
        && parameters.equals(job.parameters())
        && (input == null
            ? Objects.equals(dataset, job.dataset())
            : JobSubmitter.resolveLocation(input.location()).equals(job.input()))
        && matchesInputs(job);
  }

  /** The job of an earlier release or of another client shows only whether it had a teleport. */
  private boolean matchesInputs(JobStatus job) {
    String digest = job.getStringMap("fingerprints").get(INPUTS_FINGERPRINT);
    if (digest != null) {
      return digest.equals(computeInputsDigest(vertexValues))
          || digest.equals(computeInputsDigest(createEquivalentVertexValues()));
    }
    return !(job.metrics().get("schemas") instanceof Map<?, ?> schemas)
        || schemas.containsKey("teleport") == vertexValues.containsKey("teleport");
  }

  /** Names the warm start as {@code job} does, if only its form differs between their inputs. */
  public void adoptWarmStartForm(JobStatus job) {
    String digest = job.getStringMap("fingerprints").get(INPUTS_FINGERPRINT);
    Map<String, JobInput> equivalentValues = createEquivalentVertexValues();
    if (!computeInputsDigest(vertexValues).equals(digest)
        && computeInputsDigest(equivalentValues).equals(digest)) {
      vertexValues.putAll(equivalentValues);
    }
  }

  /** Returns the vertex values with the other form of the warm start; see {@link RankTables}. */
  private Map<String, JobInput> createEquivalentVertexValues() {
    Map<String, JobInput> valuesByName = new TreeMap<>(vertexValues);
    if ("pagerank".equals(algorithm)) {
      valuesByName.computeIfPresent(
          ReadOptions.WARM_START, (name, warmStart) -> convertWarmStart(warmStart));
    }
    return valuesByName;
  }

  private static JobInput convertWarmStart(JobInput warmStart) {
    if (warmStart.options().isEmpty()) {
      return new JobInput(
          warmStart.location() + RankTables.TABLE_SUFFIX, ReadOptions.RESULT_TABLE_OPTIONS);
    }
    return RankTables.findOutputDirectory(warmStart.location(), warmStart.options())
        .filter(directory -> warmStart.options().equals(ReadOptions.RESULT_TABLE_OPTIONS))
        .map(directory -> new JobInput(directory, Map.of()))
        .orElse(warmStart);
  }

  /** Covers the attachments, and each input's location and options, if they affect the result. */
  private String computeInputsDigest(Map<String, JobInput> valuesByName) {
    Map<String, Object> parts = new TreeMap<>();
    parts.put("input", describeInput(input));
    parts.put("vertices", describeInput(vertexList));
    valuesByName.forEach((name, values) -> parts.put("values " + name, describeInput(values)));
    if ("pagerank".equals(algorithm) && !parameters.containsKey("rounds")) {
      parts.remove("values warm-start");
    }
    computeAttachmentDigests().forEach((name, digest) -> parts.put("attachment " + name, digest));
    return UUID.nameUUIDFromBytes(parts.toString().getBytes(UTF_8)).toString();
  }

  /** Returns a new map with a digest of each attachment's content, in name order. */
  public Map<String, UUID> computeAttachmentDigests() {
    Map<String, UUID> digests = new TreeMap<>();
    attachments.forEach((name, content) -> digests.put(name, UUID.nameUUIDFromBytes(content)));
    return digests;
  }

  private static List<Object> describeInput(@Nullable JobInput source) {
    return source == null
        ? List.of()
        : List.of(JobSubmitter.resolveLocation(source.location()), new TreeMap<>(source.options()));
  }

  JobSubmission toSubmission(
      Function<JobInput, JobSubmission.Input> resolveInput,
      Function<byte[], String> uploadAttachment) {
    Map<String, String> handles = new TreeMap<>();
    attachments.forEach((name, content) -> handles.put(name, uploadAttachment.apply(content)));
    Map<String, JobSubmission.Input> resolvedValues = new TreeMap<>();
    vertexValues.forEach((name, values) -> resolvedValues.put(name, resolveInput.apply(values)));
    fingerprints.put(INPUTS_FINGERPRINT, computeInputsDigest(vertexValues));
    return new JobSubmission(
        idempotencyKey,
        algorithm,
        kind,
        input == null ? null : resolveInput.apply(input),
        dataset,
        parameters,
        handles,
        vertexList == null ? null : resolveInput.apply(vertexList),
        resolvedValues,
        sync,
        tuning,
        deadline.toMillis() / 1e3,
        new TreeMap<>(fingerprints));
  }
}
