package io.stagger.worker.input;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.worker.input.proto.ListedFile;
import io.stagger.worker.input.proto.ListedInput;
import io.stagger.worker.input.proto.Listing;
import io.stagger.worker.input.proto.ListingCheckpoint;
import io.stagger.worker.stage.AbsentHostsException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Merges the listings of hosts, and rejects a listing that may be only a part of the input. */
record ListingRules(StageAssignment assignment, List<InputSpec> specs, Hosts hosts) {
  private static final int CHECKPOINT_VERSION = 1;

  /** Returns the union by file name. */
  Listing mergeListings(List<Listing> listings) {
    Listing.Builder merged = Listing.newBuilder();
    for (int index = 0; index < specs.size(); index++) {
      ListedInput input = ListedInput.getDefaultInstance();
      for (Listing listing : listings) {
        input = mergeInputs(input, listing.getInputs(index));
      }
      merged.addInputs(input);
    }
    return merged.build();
  }

  private ListedInput mergeInputs(ListedInput first, ListedInput second) {
    if (!first.getVisible() || !second.getVisible()) {
      return first.toBuilder().mergeFrom(second).build();
    }
    Map<String, ListedFile> files = new TreeMap<>();
    first.getFilesList().forEach(file -> files.put(file.getName(), file));
    second.getFilesList().forEach(file -> files.merge(file.getName(), file, this::mergeFiles));
    return first.toBuilder()
        .mergeFrom(second)
        .clearFiles()
        .addAllFiles(files.values())
        .setHasSeparateDirectories(
            first.getHasSeparateDirectories()
                || second.getHasSeparateDirectories()
                || first.getFirstFileIdentity() != second.getFirstFileIdentity())
        .setPointExpansion(Math.max(first.getPointExpansion(), second.getPointExpansion()))
        .build();
  }

  private ListedFile mergeFiles(ListedFile first, ListedFile second) {
    if (first.getSize() != second.getSize()
        || first.getFingerprint() != second.getFingerprint()
        || first.getChecksum() != second.getChecksum()) {
      throw StaggerException.invalidInput(
          "%s has different content on hosts %s and %s; give each shard its own file name"
              .formatted(
                  first.getName(),
                  hosts.getFirstName(first.getHosts()),
                  hosts.getFirstName(second.getHosts())));
    }
    return first.toBuilder()
        .setHosts(Hosts.mergeSets(first.getHosts(), second.getHosts()))
        .setModifiedNanos(Math.max(first.getModifiedNanos(), second.getModifiedNanos()))
        .setHasUnequalTimes(
            first.getHasUnequalTimes()
                || second.getHasUnequalTimes()
                || first.getModifiedNanos() != second.getModifiedNanos())
        .build();
  }

  /** Returns the names whose files may differ between hosts outside the fingerprint's samples. */
  static Set<String> listDoubtfulCopies(Listing merged) {
    return merged.getInputsList().stream()
        .flatMap(input -> input.getFilesList().stream())
        .filter(ListedFile::getHasUnequalTimes)
        .map(ListedFile::getName)
        .collect(Collectors.toSet());
  }

  /** Returns the fields of {@code file} that do not depend on the hosts that have listed it. */
  static ListedFile.Builder copyStableFields(ListedFile file) {
    return ListedFile.newBuilder()
        .setName(file.getName())
        .setSize(file.getSize())
        .setFingerprint(file.getFingerprint());
  }

  /** Returns the checkpoint of the merged listing of all hosts, or throws if it is unusable. */
  ListingCheckpoint validateListing(Listing listing)
      throws InvalidProtocolBufferException, NoSuchAlgorithmException {
    ListingCheckpoint checkpoint = createCheckpoint(listing);
    if (assignment.hasCheckpoint()) {
      checkUnchanged(
          ListingCheckpoint.parseFrom(assignment.getCheckpoint().getMetadata()), checkpoint);
      return checkpoint;
    }
    for (int index = 0; index < specs.size(); index++) {
      checkComplete(specs.get(index), listing.getInputs(index));
    }
    return checkpoint;
  }

  /** Returns whether a host may have files of the input that no other host has. */
  boolean hasLocalShards(Listing listing) {
    return IntStream.range(0, specs.size())
        .anyMatch(index -> hasLocalShards(specs.get(index), listing.getInputs(index)));
  }

  /** A directory counts as shared only if at least two hosts list it, all with the same inodes. */
  private boolean hasLocalShards(InputSpec spec, ListedInput input) {
    ByteString allHosts = hosts.getAllHostsSet();
    return HostLister.isLocalPath(spec)
        && !isSingleFile(spec, input)
        && (hosts.getHostCount() == 1
            || input.getHasSeparateDirectories()
            || input.getFilesCount() == 0
            || input.getFilesList().stream().anyMatch(file -> !file.getHosts().equals(allHosts)));
  }

  private static boolean isSingleFile(InputSpec spec, ListedInput input) {
    return input.getFilesCount() == 1 && spec.getLocation().endsWith(input.getFiles(0).getName());
  }

  private void checkComplete(InputSpec spec, ListedInput input) {
    String location = spec.getLocation();
    if (!input.getVisible()) {
      throw new StaggerException(
          ErrorCode.PATH_NOT_VISIBLE,
          location + " does not exist on any worker, or is outside the workers' allowed roots");
    }
    if (!input.getForbiddingHost().isEmpty()) {
      throw StaggerException.invalidInput(
          "%s is unreadable or outside the allowed roots on host %s, so shards may be missing"
              .formatted(location, input.getForbiddingHost()));
    }
    if (!input.getMissingHost().isEmpty() && !isSingleFile(spec, input)) {
      throw StaggerException.invalidInput(
          ("%s does not exist on host %s, so shards may be missing; mount it there, create it empty if"
                  + " that host has no shard, or pass --upload always")
              .formatted(location, input.getMissingHost()));
    }
    if (assignment.getAbsentHostsCount() > 0 && hasLocalShards(spec, input)) {
      throw new AbsentHostsException(
          location + " is on the machines' own disks, and shards may be missing", assignment);
    }
    if (input.getFilesCount() == 0) {
      throw StaggerException.invalidInput(
          "the input %s is empty: it has no files, apart from names that start with '.' or '_'"
              .formatted(location));
    }
  }

  private void checkUnchanged(ListingCheckpoint previous, ListingCheckpoint current) {
    if (!previous.equals(current)) {
      String message =
          "the files of %s changed during the import, from %d files of %d bytes to %d of %d"
              .formatted(
                  specs.stream().map(InputSpec::getLocation).toList(),
                  previous.getFileCount(),
                  previous.getTotalBytes(),
                  current.getFileCount(),
                  current.getTotalBytes());
      throw assignment.getAbsentHostsCount() > 0
          ? new AbsentHostsException(message, assignment)
          : StaggerException.invalidInput(message);
    }
  }

  private static ListingCheckpoint createCheckpoint(Listing listing)
      throws NoSuchAlgorithmException {
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    ListingCheckpoint.Builder checkpoint = ListingCheckpoint.newBuilder();
    for (ListedInput input : listing.getInputsList()) {
      for (ListedFile file : input.getFilesList()) {
        digest.update(copyStableFields(file).build().toByteArray());
        checkpoint.setFileCount(checkpoint.getFileCount() + 1);
        checkpoint.setTotalBytes(checkpoint.getTotalBytes() + file.getSize());
      }
    }
    return checkpoint
        .setVersion(CHECKPOINT_VERSION)
        .setDigest(ByteString.copyFrom(digest.digest()))
        .build();
  }
}
