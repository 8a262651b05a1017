package io.stagger.worker.input;

import com.google.protobuf.ByteString;
import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.formats.location.InputManifest;
import io.stagger.formats.location.MissingFiles;
import io.stagger.formats.location.ShardNames;
import io.stagger.transport.HistoryPositions;
import io.stagger.transport.LostDisks;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.LostDisk;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ShardListing;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.worker.input.proto.ListedFile;
import io.stagger.worker.input.proto.ListedInput;
import io.stagger.worker.stage.AbsentHostsException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides whether the merged listing of one input has all of its files. See journal/lost-shards.md.
 *
 * @param digest covers the name, size and fingerprint of each file of {@code input}
 */
record InputCompleteness(
    StageAssignment assignment, Hosts hosts, InputSpec spec, ListedInput input, ByteString digest) {
  /** The input option that names the hosts whose shards the user does without. */
  static final String ACCEPT_LOST_SHARDS = "accept-lost-shards";

  void checkComplete() {
    if (!input.getVisible() && !(isHint() && input.getIsInAbsentOutput())) {
      throw createInvisibleInputError();
    }
    if (!isHint()) {
      InputGenerations.checkNotReplaced(spec.getLocation(), input, listAcceptedHosts(), assignment);
    }
    if (!isHint() && !isSingleFile()) {
      InputGenerations.checkStaleHosts(spec.getLocation(), input, listExemptHosts());
    }
    ShardNames.checkNoCompressedCopy(listFileNames());
    List<MissingFiles> manifestGaps = findManifestGaps();
    checkManifestGaps(manifestGaps);
    // Nested manifests prove nothing about a subdirectory that only an absent host has.
    if (!input.hasManifest() || !manifestGaps.isEmpty()) {
      checkHosts();
    }
    List<MissingFiles> sequenceGaps = findSequenceGaps();
    describeUnacceptedGap(sequenceGaps, findHolders(sequenceGaps, listEmptyHosts()))
        .ifPresent(message -> {
          throw StaggerException.invalidInput(message);
        });
    boolean lacksParts =
        input.getOutputsList().stream().anyMatch(output -> output.getHostsByMissingPartCount() > 0);
    if (input.getFilesCount() == 0 && !isPartialHint() && !(isHint() && lacksParts)) {
      throw StaggerException.invalidInput(
          "the input %s is empty: it has no files, apart from names that start with '.' or '_'"
              .formatted(spec.getLocation()));
    }
  }

  /** An absent host may be the only holder, which matters unless the client uploads its copy. */
  private RuntimeException createInvisibleInputError() {
    String location = spec.getLocation();
    if (input.getHasForbiddenShards()) {
      return new StaggerException(
          ErrorCode.PATH_NOT_VISIBLE,
          describeForbiddenLocation() + "; allow it there, or pass --upload always");
    }
    String message =
        location + " does not exist on any worker, or is outside the workers' allowed roots";
    return HostLister.isLocalPath(spec)
            && !isHint()
            && !assignment.getSpec().getUploadableLocationsList().contains(location)
            && !listAcceptedHosts().containsAll(assignment.getAbsentHostsList())
        ? new AbsentHostsException(FailureKind.FAILURE_KIND_PATH_NOT_VISIBLE, message, assignment)
        : new StaggerException(ErrorCode.PATH_NOT_VISIBLE, message);
  }

  /** Tells the leader whether a restart needs every host, and what later jobs should find. */
  void addToCheckpoint(Manifest.Builder checkpoint) {
    // The listing of a partial hint would hide the loss from a job that needs all of its files.
    if (!hasLocalShards() || isPartialHint()) {
      return;
    }
    if (!isHint()
        && (!input.hasManifest()
            || input.getFilesList().stream()
                .anyMatch(file -> decodeHosts(file).cardinality() == 1))) {
      checkpoint.setNeedsAllHosts(true);
    }
    if (!assignment.getSpec().getListingOnly()) {
      var shards = new VanishedShards(spec.getLocation(), input, hosts);
      Map<String, List<String>> holdersByName = new LinkedHashMap<>();
      if (spec.containsOptions(ACCEPT_LOST_SHARDS)) {
        holdersByName.putAll(findHolders(findSequenceGaps(), listEmptyHosts()));
        holdersByName.putAll(findHolders(findManifestGaps(), Set.of()));
      }
      checkpoint.addShardListings(
          ShardListing.newBuilder()
              .setLocation(spec.getLocation())
              .setRealRoot(input.getRealRoot())
              .setFiles(shards.encodeFiles())
              .setMissingFiles(shards.encodeMissingFiles(holdersByName))
              .setFileCount(input.getFilesCount())
              .setDigest(digest)
              .setIdempotencyKey(assignment.getSpec().getIdempotencyKey()));
    }
  }

  /** Lists the hosts that may have held shards of this input on a disk that is gone. */
  Set<String> listLostHosts() {
    if (!hasLocalShards() || wasListedBySameJob()) {
      return Set.of();
    }
    Set<String> lostHosts = listHostsWithLostDisks();
    // The input may be on another disk than the worker's blocks.
    lostHosts.addAll(findLostFiles().keySet());
    lostHosts.addAll(listEmptiedHosts());
    return lostHosts;
  }

  /** Lists the hosts that were removed or replaced after a file of this input may have existed. */
  Set<String> listHostsWithLostDisks() {
    Set<String> lostHosts = new TreeSet<>();
    for (LostDisk disk : assignment.getLostDisksList()) {
      if (mayPrecedeLoss(disk)
          && assignment.getMembersList().stream()
              .noneMatch(member -> LostDisks.isWitness(member, disk))) {
        lostHosts.add(disk.getHost());
      }
    }
    return lostHosts;
  }

  /** Returns whether an earlier submission of this job listed exactly these files. */
  private boolean wasListedBySameJob() {
    return assignment.getEarlierListingsList().stream()
        .anyMatch(earlier ->
            earlier.getDigest().equals(digest)
                && earlier.getIdempotencyKey().equals(assignment.getSpec().getIdempotencyKey()));
  }

  private Map<String, Path> findLostFiles() {
    return input.getFilesCount() == 0 || assignment.getEarlierListingsCount() == 0
        ? Map.of()
        : new VanishedShards(spec.getLocation(), input, hosts)
            .findLostFiles(
                assignment.getEarlierListingsList(),
                assignment.getAbsentHostsList(),
                this::mayHaveExistedAt);
  }

  /** Compares with a listing that an earlier release stored, which has hosts but no file names. */
  private Set<String> listEmptiedHosts() {
    Set<String> emptiedHosts = new HashSet<>();
    for (ShardListing earlier : assignment.getEarlierListingsList()) {
      if (earlier.getLocation().equals(spec.getLocation())
          && earlier.getFileCount() > input.getFilesCount()
          && input.getFilesCount() > 0
          && mayHaveExistedAt(earlier.getListMillis())) {
        emptiedHosts.addAll(earlier.getHostsList());
        listHostsWithFiles().forEach(emptiedHosts::remove);
        assignment.getAbsentHostsList().forEach(emptiedHosts::remove);
      }
    }
    return emptiedHosts;
  }

  /** Returns the error for files that are known to be missing. An absent host may bring them. */
  static RuntimeException createMissingFilesError(
      String message, StageAssignment assignment, Set<String> lostHosts) {
    String explained =
        lostHosts.isEmpty()
            ? message
            : "%s, and the disks of %s are gone".formatted(message, lostHosts);
    return assignment.getAbsentHostsCount() > 0
        ? new AbsentHostsException(explained, assignment)
        : new StaggerException(
            lostHosts.isEmpty() ? ErrorCode.INVALID_INPUT : ErrorCode.DATA_LOST, explained);
  }

  /** A link can be one shard of a numbered sequence. A directory of only links is no sequence. */
  private List<String> addSiblingAliases(List<String> names) {
    UnaryOperator<String> getDirectory = name -> name.substring(0, name.lastIndexOf('/') + 1);
    Set<String> directories = names.stream().map(getDirectory).collect(Collectors.toSet());
    return Stream.concat(
            names.stream(),
            input.getAliasSizesMap().keySet().stream()
                .filter(alias -> directories.contains(getDirectory.apply(alias))))
        .toList();
  }

  private List<String> listFileNames() {
    return input.getFilesList().stream().map(ListedFile::getName).toList();
  }

  private List<MissingFiles> findSequenceGaps() {
    return input.hasManifest() || assignment.getSpec().getListingOnly()
        ? List.of()
        : ShardNames.findMissingShards(spec.getLocation(), addSiblingAliases(listFileNames()));
  }

  private List<MissingFiles> findManifestGaps() {
    if (input.hasManifest()) {
      return InputManifest.parse(spec.getLocation(), input.getManifest())
          .findMissingFiles(getSizesByName(), input.getAliasSizesMap())
          .stream()
          .toList();
    }
    Map<String, InputManifest> manifests = new TreeMap<>();
    input
        .getNestedManifestsMap()
        .forEach((name, text) -> manifests.put(name, InputManifest.parse(name, text)));
    return InputManifest.findMissingFiles(manifests, getSizesByName(), input.getAliasSizesMap());
  }

  private NavigableMap<String, Long> getSizesByName() {
    NavigableMap<String, Long> sizesByName = new TreeMap<>();
    input.getFilesList().forEach(file -> sizesByName.put(file.getName(), file.getSize()));
    return sizesByName;
  }

  private String describeForbiddenLocation() {
    return "%s is unreadable or outside the allowed roots on host %s, so %s"
        .formatted(spec.getLocation(), input.getForbiddingHost(), ShardNames.MISSING_SHARDS_TEXT);
  }

  private void checkManifestGaps(List<MissingFiles> gaps) {
    if (gaps.isEmpty()) {
      return;
    }
    String message = gaps.getFirst().message();
    if (!hasLocalShards()) {
      throw StaggerException.invalidInput(message);
    }
    Optional<String> unaccepted = describeUnacceptedGap(gaps, findHolders(gaps, Set.of()));
    if (unaccepted.isPresent()
        || (!isHint() && !listAcceptedHosts().containsAll(listSuspectHosts()))) {
      throw createMissingFilesError(unaccepted.orElse(message), assignment, listLostHosts());
    }
  }

  /** Describes the first missing file that no accepted host may have had. */
  private Optional<String> describeUnacceptedGap(
      List<MissingFiles> gaps, Map<String, List<String>> holdersByName) {
    if (gaps.isEmpty() || isPartialHint()) {
      return Optional.empty();
    }
    List<String> acceptedHosts = listAcceptedHosts();
    for (MissingFiles gap : gaps) {
      for (String name : gap.names()) {
        List<String> holders = holdersByName.getOrDefault(name, List.of());
        if (Collections.disjoint(holders, acceptedHosts)) {
          return Optional.of(
              holders.isEmpty()
                  ? gap.message()
                  : "%s; a missing file was on %s, which --%s does not name"
                      .formatted(gap.message(), String.join(" or ", holders), ACCEPT_LOST_SHARDS));
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Returns the hosts that may have had each file of {@code gaps}. A file that no job has recorded
   * is attributed to the accepted hosts that are lost, absent or among {@code extraHosts}.
   */
  private Map<String, List<String>> findHolders(List<MissingFiles> gaps, Set<String> extraHosts) {
    if (gaps.isEmpty() || !hasLocalShards()) {
      return Map.of();
    }
    Set<String> defaultHosts = listSuspectHosts();
    defaultHosts.addAll(extraHosts);
    // An earlier release has read exactly these files, and did not store which loss it accepted.
    if (assignment.getEarlierListingsList().stream()
        .anyMatch(earlier -> earlier.getFiles().isEmpty() && earlier.getDigest().equals(digest))) {
      defaultHosts.addAll(hosts.listAllNames());
    }
    defaultHosts.retainAll(listAcceptedHosts());
    return new VanishedShards(spec.getLocation(), input, hosts)
        .findHolders(
            gaps.stream().flatMap(gap -> gap.names().stream()).toList(),
            assignment.getEarlierListingsList(),
            digest,
            defaultHosts);
  }

  private Set<String> listSuspectHosts() {
    Set<String> suspectHosts = new HashSet<>(listLostHosts());
    suspectHosts.addAll(assignment.getAbsentHostsList());
    return suspectHosts;
  }

  private Set<String> listEmptyHosts() {
    Set<String> emptyHosts = new HashSet<>(hosts.listAllNames());
    listHostsWithFiles().forEach(emptyHosts::remove);
    return emptyHosts;
  }

  private void checkHosts() {
    String location = spec.getLocation();
    Set<String> lostHosts = isHint() ? Set.of() : listLostHosts();
    // An absent host may have all files or their manifest, so a loss is judged once it is back.
    boolean awaitsHosts =
        !isHint()
            && !listAcceptedHosts().containsAll(assignment.getAbsentHostsList())
            && hasLocalShards();
    // A job that only lists computes nothing, and the job that follows it is checked.
    if (!awaitsHosts
        && !listAcceptedHosts().containsAll(lostHosts)
        && !assignment.getSpec().getListingOnly()) {
      throw new StaggerException(
          ErrorCode.DATA_LOST,
          ("%s is on the machines' own disks, and shards may have been lost with the disks of %s%s; restore"
                  + " them and list all files in a %s, or pass --%s %s to run on the %d files that are there")
              .formatted(
                  location,
                  lostHosts,
                  findLostFiles().values().stream()
                      .findFirst()
                      .map(", such as %s, which an earlier job read"::formatted)
                      .orElse(""),
                  InputManifest.FILE_NAME,
                  ACCEPT_LOST_SHARDS,
                  String.join(",", lostHosts),
                  input.getFilesCount()));
    }
    if (!input.getForbiddingHost().isEmpty()) {
      throw StaggerException.invalidInput(describeForbiddenLocation());
    }
    if (awaitsHosts) {
      throw new AbsentHostsException(
          location + " is on the machines' own disks, and shards may be missing", assignment);
    }
    Optional<String> missingHost = findMissingHost();
    if (missingHost.isPresent() && !TableRowCounts.hasAllRows(input)) {
      throw StaggerException.invalidInput(
          ("%s does not exist on host %s, so shards may be missing; mount it there, create it empty if"
                  + " that host has no shard, or pass --upload always")
              .formatted(location, missingHost.get()));
    }
    if (!isHint() && hasLocalShards() && !assignment.getSpec().getListingOnly()) {
      InputGenerations.checkWhole(location, input, listAcceptedHosts());
    }
  }

  /** Returns a host that lacks the location, and may have shards that the job needs. */
  Optional<String> findMissingHost() {
    // A worker without partitions writes no ranks. A listing may identify a job that has completed
    // before the host joined; any new job is checked.
    if (isHint() || isSingleFile() || assignment.getSpec().getListingOnly()) {
      return Optional.empty();
    }
    return InputGenerations.listMissingHosts(input, listExemptHosts()).stream()
        .filter(host -> !listAcceptedHosts().contains(host))
        .findFirst();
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

  private boolean isPartialHint() {
    return isHint() && hasLocalShards() && !listSuspectHosts().isEmpty();
  }

  /** Any one clock that puts a file before the loss suffices, since the others may have stepped. */
  private boolean mayPrecedeLoss(LostDisk disk) {
    long ageMillis = assignment.getAgesByLossMillisOrDefault(disk.getLossMillis(), Long.MAX_VALUE);
    return input.getMaxAgeMillis() >= ageMillis
        || mayHaveExistedAt(disk.getLossMillis())
        || hasFileOlderThan(disk);
  }

  /** Compares two ages, so the clocks of the leader and of the hosts need not agree. */
  private boolean mayHaveExistedAt(long leaderMillis) {
    return input.getFilesCount() == 0
        || input.getMaxAgeMillis() >= assignment.getStartMillis() - leaderMillis;
  }

  /** Returns whether a file has a time that its own host's clock had shown before the loss. */
  private boolean hasFileOlderThan(LostDisk disk) {
    long[] lossMillis =
        hosts.listAllNames().stream()
            .mapToLong(host -> disk.getMillisByHostOrDefault(host, Long.MIN_VALUE))
            .toArray();
    return input.getFilesList().stream()
        .anyMatch(file ->
            (file.hasStepPosition()
                    && HistoryPositions.isBefore(file.getStepPosition(), disk.getPosition()))
                || decodeHosts(file).stream()
                    .anyMatch(host ->
                        TimeUnit.NANOSECONDS.toMillis(file.getModifiedNanos()) < lossMillis[host]));
  }

  /** A directory counts as shared only if at least two hosts list it, all with the same inodes. */
  private boolean hasLocalShards() {
    ByteString allHosts = hosts.getAllHostsSet();
    return HostLister.isLocalPath(spec)
        && !isSingleFile()
        && (hosts.getHostCount() == 1
            || input.getHasSeparateDirectories()
            || input.getFilesCount() == 0
            || input.getFilesList().stream().anyMatch(file -> !file.getHosts().equals(allHosts)));
  }

  private boolean isSingleFile() {
    return input.getFilesCount() == 1 && spec.getLocation().endsWith(input.getFiles(0).getName());
  }

  private List<String> listAcceptedHosts() {
    return List.of(spec.getOptionsOrDefault(ACCEPT_LOST_SHARDS, "").split(",", -1));
  }

  /** {@link #checkHosts} waits for an absent host, unless the user accepts its loss. */
  private List<String> listExemptHosts() {
    return Stream.concat(listAcceptedHosts().stream(), assignment.getAbsentHostsList().stream())
        .toList();
  }

  private List<String> listHostsWithFiles() {
    BitSet hostSet = new BitSet();
    input.getFilesList().forEach(file -> hostSet.or(decodeHosts(file)));
    return hosts.listNames(hostSet);
  }

  private static BitSet decodeHosts(ListedFile file) {
    return BitSet.valueOf(file.getHosts().toByteArray());
  }
}
