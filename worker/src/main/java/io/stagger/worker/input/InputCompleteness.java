package io.stagger.worker.input;

import com.google.protobuf.ByteString;
import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.formats.location.Evidence;
import io.stagger.formats.location.FileCount;
import io.stagger.formats.location.InputManifest;
import io.stagger.formats.location.InputStatements;
import io.stagger.formats.location.ListingRoles;
import io.stagger.formats.location.ShardNames;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.ImportedOutput;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.worker.input.proto.ListedFile;
import io.stagger.worker.input.proto.ListedInput;
import io.stagger.worker.input.proto.ListedOutput;
import io.stagger.worker.stage.AbsentHostsException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Decides whether the merged listing of one input has all of its files. Invariant: an import
 * commits only if its listing is authoritative, or matches a statement of the whole input. No
 * earlier listing and no clock takes part. See journal/shards-need-evidence.md.
 */
record InputCompleteness(
    StageAssignment assignment, Hosts hosts, InputSpec spec, ListedInput input) {
  /** The option of a listing job that names the absent hosts for which it does not wait. */
  private static final String SKIPPED_HOSTS_OPTION = "accept-lost-shards";

  /** No other machine can reach a worker with this host. */
  private static final String LOCAL_CLUSTER_HOST = "127.0.0.1";

  /** Returns why the listing counts as complete, or throws. */
  Evidence checkComplete() {
    if (ListingRoles.isPresence(spec.getOptionsMap())) {
      if (!input.getForbiddingHost().isEmpty()) {
        throw StaggerException.invalidInput(describeForbiddenLocation());
      }
      boolean needsEveryHost =
          ListingRoles.isInventory(spec.getOptionsMap())
              || (ListingRoles.isAbsence(spec.getOptionsMap()) && input.getFilesCount() == 0);
      if (needsEveryHost && !listSkippedHosts().containsAll(assignment.getAbsentHostsList())) {
        throw new AbsentHostsException(
            "a machine that is down may have " + spec.getLocation(), assignment);
      }
      return Evidence.EXEMPT;
    }
    if (!input.getVisible() && !(isHint() && mayBeOnlyOnAbsentHosts())) {
      throw createInvisibleInputError();
    }
    if (!isHint() && !isSingleFile() && !input.getMatchesParts()) {
      InputGenerations.checkStaleHosts(spec.getLocation(), input, assignment.getAbsentHostsList());
    }
    ShardNames.checkNoCompressedCopy(
        input.getFilesList().stream().map(ListedFile::getName).toList());
    InputStatements statements = parseStatements();
    Optional<String> gap = describeGap(statements);
    if (isHint()) {
      if (!hasLocalShards() && !lacksParts()) {
        checkNotEmpty();
      }
      return Evidence.EXEMPT;
    }
    Optional<Evidence> evidence = gap.isPresent() ? Optional.empty() : findEvidence(statements);
    // A job that only lists computes nothing, and the job that follows it is checked.
    if (assignment.getSpec().getListingOnly()) {
      if (evidence.isEmpty() && hasLocalShards()) {
        checkAllHostsListed(describeLocalShards());
      }
      checkNotEmpty();
      return input.getMatchesParts() ? Evidence.OUTPUT_PARTS : Evidence.EXEMPT;
    }
    if (gap.isPresent()) {
      throw hasLocalShards() && !hasExcessFiles()
          ? createMissingFilesError(gap.get(), assignment)
          : StaggerException.invalidInput(gap.get());
    }
    Evidence result = evidence.orElseGet(this::checkWithoutEvidence);
    if (statements.findCoveringStatement().equals(Optional.of(result))
        || (result == Evidence.FILE_COUNT && hasLocalShards())) {
      checkSameLinkTarget();
    }
    checkParts(result, statements);
    checkNotEmpty();
    return result;
  }

  /** Returns the evidence of a listing that contradicts no statement and lacks no stated file. */
  Optional<Evidence> findEvidence() {
    InputStatements statements = parseStatements();
    return describeGap(statements).isPresent() ? Optional.empty() : findEvidence(statements);
  }

  private Optional<Evidence> findEvidence(InputStatements statements) {
    if (getFileCount().isExact()) {
      return Optional.of(Evidence.FILE_COUNT);
    }
    if (!hasLocalShards()) {
      return Optional.of(Evidence.AUTHORITATIVE);
    }
    return statements
        .findCoveringStatement()
        // The user may have opted out because each machine writes a sequence of its own.
        .filter(evidence ->
            evidence != Evidence.SHARD_NAMES
                || !(getFileCount().isAny() || mayBeSequenceOfOneHost()))
        .or(() -> Optional.of(Evidence.OUTPUT_PARTS).filter(_ -> input.getMatchesParts()))
        .or(() -> Optional.of(Evidence.OUTPUT_ROWS).filter(_ -> TableRowCounts.hasAllRows(input)));
  }

  /** Describes how the files differ from the stated ones. Throws if one contradicts a manifest. */
  private Optional<String> describeGap(InputStatements statements) {
    Optional<String> gap = statements.describeManifestGap();
    if (getFileCount().isExact()) {
      return getFileCount().getValue() == input.getFilesCount()
          ? Optional.empty()
          : Optional.of(
              "%s has %d files, but %s states %d"
                  .formatted(
                      spec.getLocation(),
                      input.getFilesCount(),
                      FileCount.OPTION,
                      getFileCount().getValue()));
    }
    // In an authoritative listing, only the glob can have omitted the other shards.
    if (input.getGlob().isEmpty() || hasLocalShards()) {
      gap = gap.or(statements::describeSequenceGap);
    }
    return gap.map(message ->
        "%s; restore them, or pass %s to run on the files that are there"
            .formatted(message, formatFileCount(input.getFilesCount())));
  }

  /** Returns {@link Evidence#ANY} if the user has opted out. Otherwise throws. */
  private Evidence checkWithoutEvidence() {
    String location = spec.getLocation();
    boolean isAny = getFileCount().isAny();
    // An absent host may have the manifest or the missing parts, or show that the path is shared.
    checkAllHostsListed(isAny || lacksParts() ? describeLocalShards() : describeMissingEvidence());
    List<String> missingHosts = InputGenerations.listMissingHosts(input);
    if (isAny && !missingHosts.isEmpty()) {
      throw StaggerException.invalidInput(
          ("%s does not exist on host %s, so shards may be missing; mount it there, create it empty if"
                  + " that host has no shard, or pass --upload always")
              .formatted(location, missingHosts.getFirst()));
    }
    InputGenerations.checkWhole(location, input);
    InputGenerations.checkParts(location, input);
    checkNotEmpty();
    if (isAny) {
      // Only an output's list of parts shows whether a removed machine had one.
      if (!isInOutput()) {
        checkNoRemovedHolder();
      }
      return Evidence.ANY;
    }
    throw StaggerException.invalidInput(
        missingHosts.isEmpty()
            ? describeMissingEvidence()
            : ("%s. It does not exist on host %s: mount a shared directory there, or pass"
                    + " --upload always if the client has all files")
                .formatted(describeMissingEvidence(), missingHosts.getFirst()));
  }

  /** Returns whether one host has all files, and an absent or removed one may have had others. */
  private boolean mayBeSequenceOfOneHost() {
    BitSet holders = Hosts.decodeSet(hosts.getAllHostsSet());
    input.getFilesList().forEach(file -> holders.and(Hosts.decodeSet(file.getHosts())));
    return !holders.isEmpty()
        && (assignment.getAbsentHostsCount() > 0 || findRemovalMillis().isPresent());
  }

  /** The files' times prove nothing, since the removed machine may have written its shard first. */
  private void checkNoRemovedHolder() {
    if (findRemovalMillis().isPresent()) {
      throw StaggerException.invalidInput(
          "a machine with its own disk at %s was removed, so shards may be missing; %s"
              .formatted(
                  spec.getLocation(),
                  input.getHostsByLinkTargetCount() > 1
                      ? "list all files in a %s there, and keep %s"
                          .formatted(InputManifest.FILE_NAME, formatFileCount("any"))
                      : "pass %s with the expected number of files, or run 'stagger manifest DIR --shard I/N' on each producer"
                          .formatted(formatFileCount("N"))));
    }
  }

  private boolean isInOutput() {
    return input.getOutputsList().stream().anyMatch(ListedOutput::getContainsLocation);
  }

  /** Returns whether a machine that was removed may have had a copy of one of the files. */
  boolean predatesRemoval() {
    long removalNanos = TimeUnit.MILLISECONDS.toNanos(findRemovalMillis().orElse(Long.MIN_VALUE));
    return input.getFilesList().stream().anyMatch(file -> file.getModifiedNanos() < removalNanos);
  }

  private OptionalLong findRemovalMillis() {
    return new AbsentMounts(assignment)
        .findRemovalMillis(
            Path.of(removeGlob(spec.getLocation(), input)), Path.of(input.getRealRoot()));
  }

  /** Manifests, names and a count are about one directory. An output has its generation. */
  private void checkSameLinkTarget() {
    if (input.getHostsByLinkTargetCount() > 1 && !isInOutput() && !getFileCount().isAny()) {
      throw StaggerException.invalidInput(
          ("%s leads to %s, so its shards may be of different runs; update the outdated link, or make"
                  + " a link to each machine's disk an --allowed-root of the workers, or pass %s")
              .formatted(
                  spec.getLocation(),
                  new TreeMap<>(input.getHostsByLinkTargetMap())
                      .entrySet().stream()
                          .limit(2)
                          .map(entry -> entry.getKey() + " on host " + entry.getValue())
                          .collect(Collectors.joining(" and to ")),
                  formatFileCount("any")));
    }
  }

  /** A manifest states which parts the user wants. A count excuses only those that are absent. */
  private void checkParts(Evidence evidence, InputStatements statements) {
    if (statements.hasRootManifest()) {
      return;
    }
    if (evidence != Evidence.FILE_COUNT) {
      InputGenerations.checkParts(spec.getLocation(), input);
    } else if (lacksParts() && !input.getTruncatedPart().isEmpty()) {
      throw StaggerException.invalidInput(
          "%s is shorter than the part that its output states; restore it, delete it, or list all files in a %s"
              .formatted(input.getTruncatedPart(), InputManifest.FILE_NAME));
    }
  }

  private void checkAllHostsListed(String reason) {
    if (!input.getForbiddingHost().isEmpty()) {
      throw createMissingFilesError(describeForbiddenLocation(), assignment);
    }
    if (!listSkippedHosts().containsAll(assignment.getAbsentHostsList())) {
      throw new AbsentHostsException(reason, assignment);
    }
  }

  private void checkNotEmpty() {
    if (input.getFilesCount() == 0) {
      throw StaggerException.invalidInput(
          "the input %s is empty: it has no files, apart from names that start with '.' or '_'"
              .formatted(spec.getLocation()));
    }
  }

  /** Returns the error for files that are known to be missing. An absent host may bring them. */
  static RuntimeException createMissingFilesError(String message, StageAssignment assignment) {
    return assignment.getAbsentHostsCount() > 0
        ? new AbsentHostsException(message, assignment)
        : StaggerException.invalidInput(message);
  }

  /** An absent host may be the only holder, which matters unless the client uploads its copy. */
  private boolean mayBeOnlyOnAbsentHosts() {
    return HostLister.isLocalPath(spec)
        && !assignment.getSpec().getUploadableLocationsList().contains(spec.getLocation())
        && !listSkippedHosts().containsAll(assignment.getAbsentHostsList());
  }

  private RuntimeException createInvisibleInputError() {
    String location = spec.getLocation();
    if (input.getHasForbiddenShards()) {
      return new StaggerException(
          ErrorCode.PATH_NOT_VISIBLE,
          describeForbiddenLocation() + "; allow it there, or pass --upload always");
    }
    String message =
        location + " does not exist on any worker, or is outside the workers' allowed roots";
    if (HostLister.isLocalPath(spec) && !isHint() && mayHaveShardsOnAbsentHosts()) {
      message +=
          "; %s, since %s; pass --upload always if the client has all files"
              .formatted(ShardNames.MISSING_SHARDS_TEXT, ShardNames.ABSENT_HOLDER_TEXT);
    }
    return mayBeOnlyOnAbsentHosts()
        ? new AbsentHostsException(FailureKind.FAILURE_KIND_PATH_NOT_VISIBLE, message, assignment)
        : new StaggerException(ErrorCode.PATH_NOT_VISIBLE, message);
  }

  /**
   * An absent host may have any path that it is not known to share with the members, and the client
   * may run on it. No mounts are recorded outside the allowed roots.
   */
  private boolean mayHaveShardsOnAbsentHosts() {
    var mounts = new AbsentMounts(assignment);
    Path path = Path.of(spec.getLocation());
    return mounts.mayHaveOwnFiles(path)
        || (assignment.getAbsentHostsCount() > 0
            && !input.getIsForbiddenShared()
            && !(input.getForbiddingHost().isEmpty() && mounts.hasSharedMount(path)));
  }

  /** It does not suggest the listed count, which would certify a loss. */
  private String describeMissingEvidence() {
    boolean isSequence =
        parseStatements().findCoveringStatement().equals(Optional.of(Evidence.SHARD_NAMES));
    return ("%s is on the machines' own disks, and has no evidence that it is complete%s; run"
            + " 'stagger manifest DIR --shard I/N' in its directory on each of its N producers, list all"
            + " files in a %s there, pass %s with the expected number of files, or pass %s to accept"
            + " whatever the machines have")
        .formatted(
            spec.getLocation(),
            isSequence
                ? " (its numbered files are all on one machine, and one that is down or removed may have its own sequence)"
                : "",
            InputManifest.FILE_NAME,
            formatFileCount("N"),
            formatFileCount("any"));
  }

  private String describeLocalShards() {
    return spec.getLocation() + " is on the machines' own disks, and shards may be missing";
  }

  private String describeForbiddenLocation() {
    return "%s %s %s, so %s"
        .formatted(
            spec.getLocation(),
            ListingRoles.FORBIDDEN_LOCATION_TEXT,
            input.getForbiddingHost(),
            ShardNames.MISSING_SHARDS_TEXT);
  }

  /** Returns the command-line arguments that set the file count of this input. */
  private String formatFileCount(Object value) {
    JobSpec job = assignment.getSpec();
    Map<String, InputSpec> sideInputs = new TreeMap<>(job.getVertexValuesMap());
    sideInputs.put("vertices", job.getVertexList());
    return sideInputs.entrySet().stream()
        .filter(side -> side.getValue().equals(spec) && !spec.equals(job.getInput()))
        .map(side -> "--file-option %s.%s=%s".formatted(side.getKey(), FileCount.OPTION, value))
        .findFirst()
        .orElse("--%s %s".formatted(FileCount.OPTION, value));
  }

  private InputStatements parseStatements() {
    String location = spec.getLocation();
    Map<String, InputManifest> others = new TreeMap<>();
    input
        .getNestedManifestsMap()
        .forEach((name, text) -> others.put(name, InputManifest.parse(name, text)));
    NavigableMap<String, Long> sizesByName = new TreeMap<>();
    input.getFilesList().forEach(file -> sizesByName.put(file.getName(), file.getSize()));
    return new InputStatements(
        removeGlob(location, input),
        input.getGlob(),
        input.hasManifest() ? InputManifest.parse(location, input.getManifest()) : null,
        others,
        sizesByName,
        input.getAliasSizesMap());
  }

  static String removeGlob(String location, ListedInput input) {
    return location.substring(0, location.length() - input.getGlob().length());
  }

  /** Returns what the leader compares with its catalog. Any generation serves as a hint. */
  List<ImportedOutput> listImportedOutputs() {
    return HostLister.isLocalPath(spec)
            && !isHint()
            && !ListingRoles.isPresence(spec.getOptionsMap())
        ? InputGenerations.listImportedOutputs(spec.getLocation(), input)
        : List.of();
  }

  /** Returns whether a restart without one of the hosts could not read the same files. */
  boolean needsAllHosts() {
    return hasLocalShards()
        && !isHint()
        && input.getFilesList().stream()
            .anyMatch(file -> Hosts.decodeSet(file.getHosts()).cardinality() == 1);
  }

  /** Returns whether this input is a warm start whose missing rows cost only time. */
  boolean isHint() {
    return isHint(assignment.getSpec(), spec);
  }

  static boolean isHint(JobSpec job, InputSpec spec) {
    // With a dataset or a teleport vector, a join stage reads the warm start instead of the import.
    boolean runsToTolerance =
        job.getWarmStartIsHint()
            || (job.getAlgorithm().equals("pagerank")
                && job.getAttachmentsCount() == 0
                && !job.containsParameters("rounds"));
    return runsToTolerance
        && job.containsVertexValues(InputListing.WARM_START)
        && spec.equals(job.getVertexValuesOrThrow(InputListing.WARM_START))
        && Collections.frequency(job.getVertexValuesMap().values(), spec) == 1
        && !spec.equals(job.getInput())
        && !spec.equals(job.getVertexList());
  }

  /** Returns whether a machine that has not answered, or is gone, may have further files. */
  boolean hasLocalShards() {
    return HostLister.isLocalPath(spec) && !isSingleFile() && !isLocalCluster() && !isShared();
  }

  /** Any other single host may be the last one of a larger cluster. */
  private boolean isLocalCluster() {
    return assignment.getAbsentHostsCount() == 0
        && hosts.listAllNames().equals(List.of(LOCAL_CLUSTER_HOST));
  }

  /**
   * A directory counts as shared only if at least two hosts list it, all with the same inodes, and
   * the absent hosts have the same mounts for it. Several host names can share one machine's disk,
   * which a removed machine has not seen.
   */
  private boolean isShared() {
    ByteString allHosts = hosts.getAllHostsSet();
    return hosts.getHostCount() > 1
        && !input.getHasSeparateDirectories()
        && (input.getIsOnNetworkFileSystem() || findRemovalMillis().isEmpty())
        && input.getFilesCount() > 0
        && input.getFilesList().stream()
            .allMatch(file -> file.getHosts().equals(allHosts) && !file.getHasSeparateInodes())
        && new AbsentMounts(assignment)
            .isShared(Path.of(removeGlob(spec.getLocation(), input)), Path.of(input.getRealRoot()));
  }

  private boolean isSingleFile() {
    return input.getFilesCount() == 1
        && HostLister.isLocalPath(spec)
        && Path.of(spec.getLocation()).toString().equals(input.getFiles(0).getName());
  }

  private boolean lacksParts() {
    return input.getOutputsList().stream()
        .anyMatch(output -> output.getHostsByMissingPartCount() > 0);
  }

  private boolean hasExcessFiles() {
    return getFileCount().isExact() && input.getFilesCount() > getFileCount().getValue();
  }

  private FileCount getFileCount() {
    return FileCount.parse(spec.getOptionsMap());
  }

  /** A stored job may have this option too, where it has no effect. */
  private List<String> listSkippedHosts() {
    return assignment.getSpec().getListingOnly()
        ? List.of(spec.getOptionsOrDefault(SKIPPED_HOSTS_OPTION, "").split(",", -1))
        : List.of();
  }
}
