package io.stagger.cli.job;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.JobInput;
import io.stagger.client.JobRequest;
import io.stagger.client.StaggerClient;
import io.stagger.client.UploadMode;
import io.stagger.client.model.ClusterStatus;
import io.stagger.client.model.JobStatus;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.ChecksumDirectories;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.location.InputVersion;
import io.stagger.worker.input.InputVersions;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Computes the idempotency key of a {@link RunStep}, without the number of the attempt. */
final class RunKey {
  private static final Pattern INPUT_ARGUMENT =
      Pattern.compile(
          "--(?:input|vertices|teleport|warm-start|init|jar|(?:attachment|vertex-values)=[^=]*)=(.*)");

  /** Distinguishes a key from those of earlier releases, which depend on the client's machine. */
  private static final String VERSION = "v2-";

  /** The fingerprint of the key's parts without the digests of the workers' listings. */
  private static final String OPTIONS_FINGERPRINT = "runOptions";

  private static final String VERSION_FINGERPRINT_PREFIX = "version ";

  /** Marks a job whose input's version is that of the client's files, which it then uploads. */
  private static final String UPLOAD_FINGERPRINT = "uploadsInput";

  private final RunStep step;
  private final StaggerClient client;
  private final JobRequest request;
  private final @Nullable JobStatus unfinishedJob;
  private final boolean listsOnWorkers;
  private final Map<String, Optional<JobStatus>> listingsByLocation = new HashMap<>();
  private final Map<String, String> versionFingerprints = new HashMap<>();
  private final Set<String> uploadedLocations = new HashSet<>();

  RunKey(
      RunStep step,
      JobRunner runner,
      StaggerClient client,
      JobRequest request,
      @Nullable JobStatus unfinishedJob) {
    this.step = step;
    this.request = request;
    this.unfinishedJob = unfinishedJob;
    this.client = client;
    listsOnWorkers =
        !runner.hasTemporaryCluster()
            && step.command().submissionOptions.uploadMode != UploadMode.ALWAYS;
  }

  /**
   * Returns another key if only that has a job among {@code knownJobs}: that of a listing of other
   * copies of the same files, or that of an earlier release.
   */
  String selectKey(List<JobStatus> knownJobs) throws NoSuchAlgorithmException {
    List<String> knownKeys = knownJobs.stream().map(JobStatus::idempotencyKey).toList();
    String prefix = step.getKeyPrefix();
    String key = prefix + VERSION + computeDigest(listParts(true)) + "/";
    if (knownKeys.stream().anyMatch(known -> known.startsWith(key))) {
      return key;
    }
    Map<String, String> versions = computeVersions();
    for (JobStatus job : knownJobs.reversed()) {
      String known = job.idempotencyKey();
      if (!known.startsWith(prefix + VERSION)) {
        continue;
      }
      Map<String, String> fingerprints =
          lacksUploadVersions(job) ? computeLegacyVersions() : versions;
      if (matchesFingerprints(job, fingerprints) && !hasImportedOtherFiles(job, fingerprints)) {
        return known.substring(0, key.length());
      }
    }
    if (knownKeys.stream()
        .noneMatch(known -> known.startsWith(prefix) && !known.startsWith(prefix + VERSION))) {
      return key;
    }
    try {
      String legacyKey = prefix + computeDigest(listLegacyParts()) + "/";
      return knownKeys.stream().anyMatch(known -> known.startsWith(legacyKey)) ? legacyKey : key;
    } catch (StaggerException e) {
      // Files that fail a check are not those that an earlier release has listed.
      if (e.getCode() == ErrorCode.INVALID_INPUT || e.getCode() == ErrorCode.DATA_LOST) {
        return key;
      }
      throw e;
    }
  }

  /** Returns what a job must store for {@link #selectKey} to find it from other copies. */
  Map<String, String> computeFingerprints() throws NoSuchAlgorithmException {
    Map<String, String> fingerprints = computeVersions();
    if (uploadedLocations.contains(step.command().input)) {
      fingerprints.put(UPLOAD_FINGERPRINT, "true");
    }
    return fingerprints;
  }

  private Map<String, String> computeVersions() throws NoSuchAlgorithmException {
    Map<String, String> fingerprints = new HashMap<>();
    fingerprints.put(OPTIONS_FINGERPRINT, computeDigest(listParts(false)));
    fingerprints.putAll(versionFingerprints);
    return fingerprints;
  }

  private boolean lacksUploadVersions(JobStatus job) {
    return uploadedLocations.stream()
        .anyMatch(location ->
            !job.getStringMap("fingerprints").containsKey(VERSION_FINGERPRINT_PREFIX + location));
  }

  /** Release a15f75d7 has the uploaded files in the digest of the options, and no version. */
  private Map<String, String> computeLegacyVersions() throws NoSuchAlgorithmException {
    List<Object> parts = listParts(false);
    Map<String, String> fingerprints = new HashMap<>(versionFingerprints);
    for (String location : uploadedLocations) {
      fingerprints.remove(VERSION_FINGERPRINT_PREFIX + location);
      Collections.replaceAll(
          parts, List.of(location), describeFiles(location, listRewrittenOutputs()));
    }
    fingerprints.put(OPTIONS_FINGERPRINT, computeDigest(parts));
    return fingerprints;
  }

  private static boolean matchesFingerprints(JobStatus job, Map<String, String> fingerprints) {
    Map<String, String> stored = job.getStringMap("fingerprints");
    // The digest of the options is a version without hosts.
    return fingerprints.entrySet().stream()
        .allMatch(entry ->
            InputVersion.parse(entry.getValue())
                .matchesVersion(InputVersion.parse(stored.getOrDefault(entry.getKey(), ""))));
  }

  /** Another command may have replaced an output between the listing of a job and its import. */
  private boolean hasImportedOtherFiles(JobStatus job, Map<String, String> fingerprints) {
    String imported = job.getStringMap(InputVersion.FIELD_NAME).get("input");
    String listed = fingerprints.get(VERSION_FINGERPRINT_PREFIX + step.command().input);
    // The version of an import identifies uploaded files by their blocks.
    return imported != null
        && !job.getStringMap("fingerprints").containsKey(UPLOAD_FINGERPRINT)
        && listed != null
        && !InputVersion.parse(imported)
            .contentDigest()
            .equals(InputVersion.parse(listed).contentDigest());
  }

  /** Covers what determines the result. The client's files count only where it uploads them. */
  private List<Object> listParts(boolean includesListings) throws NoSuchAlgorithmException {
    List<Object> parts = listOptionParts();
    Map<String, ?> attachments = request.computeAttachmentDigests();
    if (listArgumentLocations().stream().anyMatch(this::isInOwnOutput)
        && step.command() instanceof KMeansCommand) {
      attachments.remove("init");
    }
    parts.add(attachments);
    String warmStart = step.command().warmStart;
    for (JobInput input : request.listRequiredInputs()) {
      // Only a client that sees job.json names the table of an output.
      String location =
          warmStart != null && input.location().equals(JobFile.resolveName(warmStart, "ranks"))
              ? warmStart
              : input.location();
      if (!isInOwnOutput(location)) {
        Optional<String> resultId = findResultId(step, location);
        parts.add(
            resultId.isPresent()
                ? List.of(resultId.get())
                : describeInput(new JobInput(location, input.options()), includesListings));
      }
    }
    return parts;
  }

  private List<Object> describeInput(JobInput input, boolean includesListing)
      throws NoSuchAlgorithmException {
    String location = input.location();
    JobStatus listing = listsOnWorkers ? listInput(input, List.of()) : null;
    if (listing == null) {
      // A holder may return before the job starts, with other files than the client's.
      if (listsOnWorkers && step.command().submissionOptions.uploadMode == UploadMode.NEVER) {
        throw new StaggerException(
            ErrorCode.PATH_NOT_VISIBLE,
            "%s does not exist on any worker, or is outside the workers' allowed roots, and upload is 'never'"
                .formatted(location));
      }
      if (!versionFingerprints.containsKey(VERSION_FINGERPRINT_PREFIX + location)) {
        versionFingerprints.put(
            VERSION_FINGERPRINT_PREFIX + location,
            InputVersions.computeLocalVersion(location, listRewrittenOutputs()).formatText());
      }
      uploadedLocations.add(location);
      return includesListing ? describeFiles(location, List.of()) : List.of(location);
    }
    long digest = StaggerClient.getInputDigest(listing).orElseThrow();
    versionFingerprints.put(
        VERSION_FINGERPRINT_PREFIX + location,
        Objects.requireNonNull(listing.getStringMap(InputVersion.FIELD_NAME).get("input")));
    return includesListing ? List.of(digest) : List.of(location);
  }

  /**
   * The parts of release 83cadd4. Its additional listings must not wait for a host that is down.
   */
  private List<Object> listLegacyParts() {
    List<Object> parts = listOptionParts();
    listArgumentLocations().stream()
        .filter(location -> !isInOwnOutput(location))
        .forEach(location -> parts.add(describeFiles(location, List.of())));
    if (listsOnWorkers) {
      List<String> allHosts = listAllHosts(client);
      request.listInputs().stream()
          .filter(input -> !isInOwnOutput(input.location()))
          .forEach(input -> parts.add(StaggerClient.getInputDigest(listInput(input, allHosts))));
    }
    return parts;
  }

  static List<String> listAllHosts(StaggerClient client) {
    return client.getCluster().workers().stream()
        .map(ClusterStatus.Worker::host)
        .distinct()
        .toList();
  }

  private List<Object> listOptionParts() {
    List<Object> parts =
        new ArrayList<>(
            List.of(
                Objects.requireNonNullElse(step.runId(), step.date().toString()),
                step.arguments()));
    if (step.command().dataset != null) {
      client.listDatasets().stream()
          .filter(dataset -> dataset.name().equals(step.command().dataset))
          .forEach(dataset -> parts.add(dataset.createTime()));
    }
    return parts;
  }

  private List<String> listArgumentLocations() {
    return step.arguments().stream()
        .filter(argument -> !RunFile.isDatedWarmStart(argument))
        .map(INPUT_ARGUMENT::matcher)
        .filter(Matcher::matches)
        .map(matcher -> matcher.group(1))
        .toList();
  }

  /** Lists each location once. The listing does not wait for {@code optionalHosts}. */
  private @Nullable JobStatus listInput(JobInput input, List<String> optionalHosts) {
    return listingsByLocation
        .computeIfAbsent(
            input.location(),
            _ ->
                client.listInput(
                    input,
                    optionalHosts,
                    listRewrittenOutputs(),
                    step.command().submissionOptions.uploadMode,
                    unfinishedJob))
        .orElse(null);
  }

  /** A glob, a link or a parent directory can reach these outputs beside other files. */
  private List<String> listRewrittenOutputs() {
    return step.resultIdsByRewrittenOutput().keySet().stream()
        .filter(output -> !FileAccess.isS3Location(output))
        .toList();
  }

  private static String computeDigest(List<Object> parts) throws NoSuchAlgorithmException {
    byte[] digest =
        MessageDigest.getInstance("SHA-256")
            .digest(parts.toString().getBytes(StandardCharsets.UTF_8));
    return HexFormat.of().formatHex(digest, 0, 12);
  }

  /** A warm start from the job's own output changes when the job completes. */
  private boolean isInOwnOutput(String location) {
    return isInOutput(location, step.command().outputOptions.getOutput().location());
  }

  /** Returns whether the key has the result id of the warm start, whose files each run rewrites. */
  static boolean coversRewrittenWarmStart(RunStep step) {
    String location = step.command().warmStart;
    return location != null
        && step.arguments().stream().noneMatch(RunFile::isDatedWarmStart)
        && !isInOutput(location, step.command().outputOptions.getOutput().location())
        && findResultId(step, location).isPresent();
  }

  private static Optional<String> findResultId(RunStep step, String location) {
    boolean dependsOnRowOrder =
        step.command() instanceof KMeansCommand
            || step.command() instanceof AssignCommand
            || step.command() instanceof SubmitCommand;
    return step.resultIdsByRewrittenOutput().entrySet().stream()
        .filter(entry -> isInOutput(location, entry.getKey()))
        .map(Map.Entry::getValue)
        .map(ids -> dependsOnRowOrder ? ids.orderedId() : ids.valuesId())
        .findAny();
  }

  private static boolean isInOutput(String location, String output) {
    return (location + "/").startsWith(JobFile.resolveName(output, ""));
  }

  private static List<Object> describeFiles(String location, List<String> rewrittenOutputs) {
    var checksumDirectories = new ChecksumDirectories(rewrittenOutputs);
    FileAccess files = FileAccess.createUnrestricted();
    List<Object> parts = new ArrayList<>();
    if (files.isVisible(location)) {
      List<InputFile> listed = new ArrayList<>(files.listFiles(location));
      checksumDirectories.removeJobFiles(location, listed);
      for (InputFile file : listed) {
        parts.addAll(List.of(file.name(), file.size(), file.fingerprint()));
        checksumDirectories
            .findChecksum(file)
            .ifPresentOrElse(parts::add, () -> parts.add(files.getModifiedNanos(file)));
      }
    }
    return parts;
  }
}
