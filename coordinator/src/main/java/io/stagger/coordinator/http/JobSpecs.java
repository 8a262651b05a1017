package io.stagger.coordinator.http;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.api.ArgumentNames;
import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.model.ExportSubmission;
import io.stagger.client.model.InputKind;
import io.stagger.client.model.JobState;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.JobSubmission;
import io.stagger.client.model.Json;
import io.stagger.client.model.ListingSubmission;
import io.stagger.client.model.Sync;
import io.stagger.coordinator.metadata.JobTable;
import io.stagger.formats.location.ChecksumDirectories;
import io.stagger.formats.location.FileCount;
import io.stagger.formats.location.ListingRoles;
import io.stagger.formats.output.ExportOptions;
import io.stagger.formats.output.OutputFormat;
import io.stagger.formats.output.TopRows;
import io.stagger.transport.Attachments;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.SyncMode;
import io.stagger.transport.proto.UploadedFile;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts submitted JSON documents to job specifications. */
final class JobSpecs {
  private static final int MAX_KEY_LENGTH = 256;

  /** A percent-encoded name must fit in the header of a request. */
  private static final int MAX_NAME_LENGTH = 1024;

  private static final long MAX_DEADLINE_SECONDS = 1_000_000_000;

  /** The options of every input. */
  private static final Set<String> COMMON_OPTIONS =
      Set.of(
          FileCount.OPTION,
          "columns",
          "delimiter",
          "quotes",
          "comments",
          "trim",
          "max-bad-rows",
          "header",
          "column-names",
          "ids");

  /** What an input holds, and the further options that its readers apply. */
  @SuppressWarnings("ImmutableEnumChecker")
  private enum InputRole {
    EDGES("edges", "target-separator", "adjacency-list", "undirected", "weighted"),
    POINTS("points", "file-order", "allow-rounding", "id-column"),
    VERTICES("a vertex list"),
    VERTEX_VALUES("vertex values", "ignore-unmatched");

    final String description;
    final Set<String> options;

    InputRole(String description, String... options) {
      this.description = description;
      this.options = Set.of(options);
    }
  }

  private static final Set<String> INPUT_OPTIONS =
      Stream.concat(
              COMMON_OPTIONS.stream(),
              Stream.of(InputRole.values()).flatMap(role -> role.options.stream()))
          .collect(Collectors.toUnmodifiableSet());

  /** The built-in algorithms whose result has no ranks. */
  private static final Set<String> UNRANKED_ALGORITHMS =
      Set.of("kmeans", "assign", "wcc", "sssp", "bfs");

  private static final Set<String> EXPORT_OPTIONS =
      Set.of(
          ExportOptions.FORMAT,
          ExportOptions.JOB_JSON,
          ExportOptions.ON_WORKERS,
          ExportOptions.OVERWRITE,
          ExportOptions.RETRY,
          ExportOptions.RETRY_OF,
          ExportOptions.TOP);
  private static final List<String> BOOLEAN_OPTIONS =
      List.of(ExportOptions.ON_WORKERS, ExportOptions.OVERWRITE, ExportOptions.RETRY, "undirected");

  private JobSpecs() {}

  static JobSpec convertJob(JobSubmission job) {
    if (!(job.deadlineSeconds() >= 0 && job.deadlineSeconds() <= MAX_DEADLINE_SECONDS)) {
      throw StaggerException.invalidInput(
          "deadlineSeconds must be from 0 to %d, but is %s"
              .formatted(MAX_DEADLINE_SECONDS, job.deadlineSeconds()));
    }
    checkFieldsApply(job);
    checkNameLength("algorithm", job.algorithm());
    // An earlier release may have stored a dataset under a longer name.
    if (isImport(job)) {
      checkNameLength("dataset", job.dataset());
    }
    JobSpec.Builder spec =
        JobSpec.newBuilder()
            .setIdempotencyKey(resolveKey(job.idempotencyKey()))
            .setAlgorithm(Objects.requireNonNullElse(job.algorithm(), ""))
            .setDatasetName(Objects.requireNonNullElse(job.dataset(), ""))
            .setDatasetKind(
                switch (requireField("kind", job.kind())) {
                  case GRAPH -> DatasetKind.DATASET_KIND_GRAPH;
                  case POINTS -> DatasetKind.DATASET_KIND_POINTS;
                })
            .putAllParameters(job.parameters())
            .putAllTuning(job.tuning())
            .setChecksTuning(true)
            .putAllFingerprints(job.fingerprints())
            .setSyncMode(
                job.sync() == Sync.BARRIER
                    ? SyncMode.SYNC_MODE_BARRIER
                    : SyncMode.SYNC_MODE_PARTIAL)
            .setDeadlineMillis((long) Math.ceil(job.deadlineSeconds() * 1e3));
    if (job.input() != null) {
      spec.setInput(
          convertInput(
              job.input(), job.kind() == InputKind.POINTS ? InputRole.POINTS : InputRole.EDGES));
    }
    if (job.vertexList() != null) {
      spec.setVertexList(convertInput(job.vertexList(), InputRole.VERTICES));
    }
    job.attachments()
        .forEach(
            (name, handles) -> Attachments.putBlocks(spec, name, decodeAttachment(name, handles)));
    job.vertexValues()
        .forEach((name, input) ->
            spec.putVertexValues(name, convertInput(input, InputRole.VERTEX_VALUES)));
    Stream.concat(Stream.of(job.input(), job.vertexList()), job.vertexValues().values().stream())
        .filter(input -> input != null && input.uploadable())
        .forEach(input -> spec.addUploadableLocations(requireField("location", input.location())));
    // Only a run to a tolerance has the same result from any initial ranks.
    spec.setWarmStartIsHint(
        spec.hasInput()
            && spec.getAlgorithm().equals("pagerank")
            && spec.getAttachmentsCount() == 0
            && !spec.containsParameters("rounds")
            && job.vertexValues().keySet().equals(Set.of("warm-start")));
    return spec.build();
  }

  /** Rejects a field that the job would ignore. */
  private static void checkFieldsApply(JobSubmission job) {
    if (Stream.of(job.algorithm(), job.dataset()).allMatch(name -> name != null && !name.isEmpty())
        && job.input() != null) {
      throw StaggerException.invalidInput("an algorithm takes only one of 'input' and 'dataset'");
    }
    if (job.vertexList() != null && (job.input() == null || job.kind() == InputKind.POINTS)) {
      throw StaggerException.invalidInput("'vertexList' applies only to the 'input' of a graph");
    }
    if (!job.vertexValues().isEmpty() && job.kind() == InputKind.POINTS) {
      throw StaggerException.invalidInput("'vertexValues' applies only to a graph");
    }
    if (isImport(job)
        && !Stream.of(job.parameters(), job.attachments(), job.vertexValues())
            .allMatch(Map::isEmpty)) {
      throw StaggerException.invalidInput(
          "'parameters', 'attachments' and 'vertexValues' apply only to an 'algorithm'; an import takes the 'options' of its 'input'");
    }
  }

  private static boolean isImport(JobSubmission job) {
    return Objects.requireNonNullElse(job.algorithm(), "").isEmpty();
  }

  private static void checkNameLength(String field, @Nullable String name) {
    if (name != null && name.length() > MAX_NAME_LENGTH) {
      throw StaggerException.invalidInput(
          "%s must have at most %d characters, but has %d"
              .formatted(field, MAX_NAME_LENGTH, name.length()));
    }
  }

  static JobSpec convertExport(JobStatus job, ExportSubmission export, boolean staged) {
    Map<String, String> options = new TreeMap<>(checkOptions(export.options(), EXPORT_OPTIONS));
    OutputFormat.parse(options);
    TopRows.parseCount(options);
    if (options.containsKey(ExportOptions.TOP)
        && UNRANKED_ALGORITHMS.contains(Objects.toString(job.algorithm()))) {
      throw StaggerException.invalidInput(
          "the option top selects ranks, so it does not apply to " + job.algorithm());
    }
    if (staged && ExportOptions.parse(options).onWorkers()) {
      throw StaggerException.invalidInput(
          "'staged=true' does not apply to the option on-workers, with which the workers publish");
    }
    if (!staged) {
      // The job may complete before the export is committed, but job.json is this status.
      if (job.state() != JobState.COMPLETE) {
        throw JobTable.createNoResultException(job.id(), job.state().name());
      }
      options.putIfAbsent(ExportOptions.JOB_JSON, Json.formatIndented(job) + "\n");
      if (!ExportOptions.parse(options).onWorkers()) {
        options.put(ExportOptions.PUBLISH_SHARED, "true");
      }
    }
    return JobSpec.newBuilder()
        .setIdempotencyKey(resolveKey(export.idempotencyKey()))
        .setExport(
            ExportSpec.newBuilder()
                .setSourceJobId(job.id())
                .setStaged(staged)
                .setLocation(requireField("location", export.location()))
                .putAllOptions(options))
        .build();
  }

  static JobSpec convertListing(ListingSubmission listing) {
    InputSpec.Builder input =
        InputSpec.newBuilder().setLocation(requireField("location", listing.location()));
    if (listing.acceptLostShards() != null) {
      input.putOptions("accept-lost-shards", listing.acceptLostShards());
    }
    if (listing.fileCount() != null) {
      FileCount.parse(input.putOptions(FileCount.OPTION, listing.fileCount()).getOptionsMap());
    }
    if (listing.checksumDirectories() != null) {
      input.putAllOptions(ChecksumDirectories.formatOptions(listing.checksumDirectories()));
    }
    if (listing.role() != null) {
      input.putAllOptions(ListingRoles.formatOptions(listing.role()));
    }
    return JobSpec.newBuilder()
        .setIdempotencyKey(resolveKey(null))
        .setListingOnly(true)
        .setInput(input)
        .addAllUploadableLocations(listing.uploadable() ? List.of(input.getLocation()) : List.of())
        .build();
  }

  static String encodeHandle(BlockRef block) {
    return Base64.getUrlEncoder().encodeToString(block.toByteArray());
  }

  private static List<BlockRef> decodeAttachment(String name, String handles) {
    List<BlockRef> blocks = Stream.of(handles.split(",", -1)).map(JobSpecs::decodeHandle).toList();
    long byteCount = blocks.stream().mapToLong(BlockRef::getLength).sum();
    if (byteCount > Attachments.MAX_BYTES) {
      throw StaggerException.invalidInput(
          "attachment '%.100s' has %d bytes, and the limit is %d"
              .formatted(name, byteCount, Attachments.MAX_BYTES));
    }
    return blocks;
  }

  private static BlockRef decodeHandle(String handle) {
    try {
      return BlockRef.parseFrom(Base64.getUrlDecoder().decode(handle));
    } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
      throw new StaggerException(
          ErrorCode.INVALID_INPUT,
          "'%.100s' is not the handle of an uploaded block".formatted(handle),
          e);
    }
  }

  private static InputSpec convertInput(JobSubmission.Input input, InputRole role) {
    if (input.options().containsKey("accept-lost-shards")) {
      throw StaggerException.invalidInput(
          "the option accept-lost-shards no longer exists; set file-count (--file-count) to the number of files that the job must find");
    }
    FileCount.parse(input.options());
    InputSpec.Builder spec =
        InputSpec.newBuilder()
            .setLocation(requireField("location", input.location()))
            .putAllOptions(checkOptions(input.options(), INPUT_OPTIONS));
    input
        .options()
        .forEach((name, value) -> {
          if (!COMMON_OPTIONS.contains(name)
              && !role.options.contains(name)
              && !value.equals("false")) {
            throw StaggerException.invalidInput(
                "the option %s does not apply to %s".formatted(name, role.description));
          }
        });
    for (JobSubmission.UploadedFile file : input.uploadedFiles()) {
      spec.addUploadedFiles(
          UploadedFile.newBuilder()
              .setName(requireField("name", file.name()))
              .addAllBlocks(file.blocks().stream().map(JobSpecs::decodeHandle).toList()));
    }
    if (input.uploadedFiles().isEmpty() && !spec.getLocation().matches("(?s)(/|s3://).*")) {
      throw StaggerException.invalidInput(
          "location must be an absolute path or an s3:// URI, but is '%.100s'"
              .formatted(spec.getLocation()));
    }
    return spec.build();
  }

  private static Map<String, String> checkOptions(
      Map<String, String> options, Set<String> knownNames) {
    ArgumentNames.checkNames("option", options.keySet(), knownNames);
    for (String name : BOOLEAN_OPTIONS) {
      String value = options.get(name);
      if (value != null && !value.matches("(?i)true|false")) {
        throw StaggerException.invalidInput(
            "option %s must be true or false, but is '%.100s'".formatted(name, value));
      }
    }
    return options;
  }

  private static String resolveKey(@Nullable String key) {
    if (key != null && (key.isEmpty() || key.length() > MAX_KEY_LENGTH)) {
      throw StaggerException.invalidInput(
          "idempotencyKey must have 1 to %d characters, but has %d"
              .formatted(MAX_KEY_LENGTH, key.length()));
    }
    return key == null ? UUID.randomUUID().toString() : key;
  }

  private static <T> T requireField(String name, @Nullable T value) {
    if (value == null) {
      throw StaggerException.invalidInput("the field '%s' is required".formatted(name));
    }
    return value;
  }
}
