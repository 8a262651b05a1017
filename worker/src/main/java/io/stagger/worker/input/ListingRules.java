package io.stagger.worker.input;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.api.StaggerException;
import io.stagger.formats.location.InputManifest;
import io.stagger.formats.location.ListingRoles;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.worker.input.proto.ListedFile;
import io.stagger.worker.input.proto.ListedInput;
import io.stagger.worker.input.proto.Listing;
import io.stagger.worker.input.proto.ListingCheckpoint;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Merges the listings of hosts, and rejects a listing that may be only a part of the input. */
record ListingRules(StageAssignment assignment, List<InputSpec> specs, Hosts hosts) {
  private static final int CHECKPOINT_VERSION = 1;

  /** Returns the union by file name. */
  Listing mergeListings(List<Listing> listings) {
    Listing.Builder merged = Listing.newBuilder();
    for (int index = 0; index < specs.size(); index++) {
      int inputIndex = index;
      merged.addInputs(
          mergeSections(
              specs.get(index),
              WarmStartHints.removeEarlierDownloads(
                  removeFalseGlobs(
                      listings.stream().map(listing -> listing.getInputs(inputIndex)).toList()))));
    }
    return merged.build();
  }

  /** A name with wildcards that exists on any host is literal, so the other hosts lack it. */
  private static List<ListedInput> removeFalseGlobs(List<ListedInput> inputs) {
    int globLength =
        inputs.stream()
            .filter(ListedInput::getVisible)
            .mapToInt(input -> input.getGlob().length())
            .min()
            .orElse(0);
    return inputs.stream()
        .map(input ->
            input.getGlob().length() <= globLength
                ? input
                : ListedInput.newBuilder()
                    .addAllMissingHosts(input.getMissingHostsList())
                    .addAllMissingHosts(input.getGlobHostsList())
                    .setForbiddingHost(input.getForbiddingHost())
                    .setForbiddenIdentity(input.getForbiddenIdentity())
                    .build())
        .toList();
  }

  /** Merges the listings of all hosts, and adds the files of each output to those of its input. */
  Listing mergeAtRoot(List<Listing> listings) {
    Listing.Builder merged = mergeListings(listings).toBuilder();
    for (int index = 0; index < specs.size(); index++) {
      ListedInput input = merged.getInputs(index);
      InputSpec spec = specs.get(index);
      if (input.getOutputsCount() > 0) {
        if (InputCompleteness.isHint(assignment.getSpec(), spec)) {
          input = InputGenerations.removeShadowedFiles(input);
        }
        ListedInput sections = mergeSections(spec, InputGenerations.listSections(input));
        merged.setInputs(
            index,
            sections.toBuilder()
                .setMatchesParts(
                    OutputPartEvidence.matchesParts(
                        spec.getLocation(), input, sections.getFilesList()))
                .setTruncatedPart(OutputPartEvidence.findTruncatedPart(input).orElse(""))
                .addAllOutputs(InputGenerations.summarizeOutputs(input, hosts)));
      }
      var completeness = new InputCompleteness(assignment, hosts, spec, merged.getInputs(index));
      merged
          .getInputsBuilder(index)
          .setNeedsAllChecksums(mayLackReplicas(completeness))
          .setNeedsRowCounts(needsRowCounts(completeness));
    }
    return merged.build();
  }

  private boolean needsRowCounts(InputCompleteness completeness) {
    return !hasCheckedListing()
        && !assignment.getSpec().getListingOnly()
        && !completeness.isHint()
        && completeness.hasLocalShards()
        && completeness.input().getManifestChecksumsCount() == 0
        && completeness.findEvidence().isEmpty();
  }

  /**
   * Another listing may reach only the absent or removed copies of a file, which have other times.
   */
  private boolean mayLackReplicas(InputCompleteness completeness) {
    ListedInput input = completeness.input();
    if (!input.getHasSeparateDirectories()
        || ListingRoles.isPresence(completeness.spec().getOptionsMap())
        || (assignment.getAbsentHostsCount() == 0 && !completeness.predatesRemoval())) {
      return false;
    }
    // The refusal of an incomplete input must not wait for checksums. The text of a manifest may
    // arrive only with them.
    return input.getManifestChecksumsCount() > 0
        ? input.getManifest().lines().count()
            <= (long) input.getFilesCount() + input.getAliasSizesCount()
        : !completeness.isHint()
            && input.getOutputsCount() == 0
            && completeness.findEvidence().isPresent();
  }

  /** The checkpoint of an earlier release has no evidence. */
  private boolean hasCheckedListing() {
    return assignment.getCheckpoint().getSummary().getInputEvidenceCount() > 0;
  }

  private ListedInput mergeSections(InputSpec spec, List<ListedInput> sections) {
    ListedInput input = ListedInput.getDefaultInstance();
    List<ListedFile> files = new ArrayList<>();
    Map<Integer, ByteString> hostsByCopyDigest = new TreeMap<>();
    for (ListedInput section : sections) {
      InputVersions.getHostsByCopyDigest(section)
          .forEach((digest, hostSet) -> hostsByCopyDigest.merge(digest, hostSet, Hosts::mergeSets));
      input =
          mergeInputs(
              input,
              section.toBuilder().clearFiles().clearOutputs().clearHostsByCopyDigest().build());
      files.addAll(section.getFilesList());
    }
    return input.toBuilder()
        .putAllHostsByCopyDigest(hostsByCopyDigest)
        // A range names an uploaded file by its index in the spec, so uploads keep that order.
        .addAllFiles(spec.getUploadedFilesCount() > 0 ? files : mergeCopies(files))
        .addAllOutputs(
            InputGenerations.mergeOutputs(sections, contents -> mergeSections(spec, contents)))
        .build();
  }

  private List<ListedFile> mergeCopies(List<ListedFile> files) {
    files.sort(Comparator.comparing(ListedFile::getName));
    List<ListedFile> merged = new ArrayList<>();
    for (ListedFile file : files) {
      boolean isCopy = !merged.isEmpty() && merged.getLast().getName().equals(file.getName());
      merged.add(isCopy ? mergeFiles(merged.removeLast(), file) : file);
    }
    return merged;
  }

  private static ListedInput mergeInputs(ListedInput first, ListedInput second) {
    ListedInput.Builder merged = first.toBuilder().mergeFrom(second);
    if (!first.getForbiddingHost().isEmpty() && !second.getForbiddingHost().isEmpty()) {
      if (first.getForbiddenIdentity() == second.getForbiddenIdentity()) {
        merged.setIsForbiddenShared(true);
      } else {
        merged.setHasForbiddenShards(true);
      }
    }
    if (!first.getVisible() || !second.getVisible()) {
      return merged.build();
    }
    second
        .getNestedManifestsMap()
        .forEach((name, text) -> {
          if (!first.getNestedManifestsOrDefault(name, text).equals(text)) {
            throw StaggerException.invalidInput(
                name.endsWith(InputManifest.FILE_NAME)
                    ? name + " differs between hosts; each copy must list the files of all machines"
                    : name
                        + " differs between hosts; give each producer its own index, and delete outdated manifests");
          }
        });
    if (first.hasManifest()
        && second.hasManifest()
        && !first.getManifest().equals(second.getManifest())) {
      throw StaggerException.invalidInput(
          "the input's %s differs between hosts %s and %s; each copy must list the files of all machines"
              .formatted(
                  InputManifest.FILE_NAME, first.getManifestHost(), second.getManifestHost()));
    }
    Set<Integer> manifestChecksums = new TreeSet<>(first.getManifestChecksumsList());
    manifestChecksums.addAll(second.getManifestChecksumsList());
    return merged
        .setHead(
            InputFormat.encodeHead(
                InputFormat.decodeHead(first).merge(InputFormat.decodeHead(second))))
        .clearManifestChecksums()
        .addAllManifestChecksums(manifestChecksums)
        .setRealRoot(Collections.min(List.of(first.getRealRoot(), second.getRealRoot())))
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
        || first.getChecksum() != second.getChecksum()
        || (first.hasVersionChecksum()
            && second.hasVersionChecksum()
            && first.getVersionChecksum() != second.getVersionChecksum())) {
      throw StaggerException.invalidInput(
          "%s has different content on hosts %s and %s; give each shard its own file name, or delete one host's directory if it holds another result"
              .formatted(
                  first.getName(),
                  hosts.getFirstName(first.getHosts()),
                  hosts.getFirstName(second.getHosts())));
    }
    ListedFile.Builder merged =
        (first.hasVersionChecksum() || !second.hasVersionChecksum() ? first : second).toBuilder();
    return merged
        .setHosts(Hosts.mergeSets(first.getHosts(), second.getHosts()))
        .setModifiedNanos(Math.max(first.getModifiedNanos(), second.getModifiedNanos()))
        .setChangedNanos(Math.max(first.getChangedNanos(), second.getChangedNanos()))
        .setHasSeparateInodes(
            first.getHasSeparateInodes()
                || second.getHasSeparateInodes()
                || first.getInodeHash() != second.getInodeHash())
        .setHasUnequalTimes(
            first.getHasUnequalTimes()
                || second.getHasUnequalTimes()
                || first.getModifiedNanos() != second.getModifiedNanos())
        .build();
  }

  /** Returns the names whose files may differ between hosts outside the fingerprint's samples. */
  Set<String> listDoubtfulCopies(Listing merged) {
    return merged.getInputsList().stream()
        .flatMap(input ->
            input.getFilesList().stream()
                .filter(file -> input.getNeedsAllChecksums() || needsComparison(file)))
        .map(ListedFile::getName)
        .collect(Collectors.toSet());
  }

  private boolean needsComparison(ListedFile file) {
    return !assignment.getSpec().getListingOnly()
        && (file.getHasSeparateInodes() || file.getHasUnequalTimes());
  }

  /** Returns whether a host has a manifest that is not a copy of the root's. */
  static boolean hasDoubtfulManifest(ListedInput merged) {
    return merged.getManifestChecksumsCount() > (merged.hasManifest() ? 1 : 0);
  }

  boolean needsSecondPass(Listing merged) {
    return !listDoubtfulCopies(merged).isEmpty()
        || merged.getInputsList().stream()
            .anyMatch(input -> hasDoubtfulManifest(input) || input.getNeedsRowCounts());
  }

  /** Returns the fields of {@code file} that do not depend on the hosts that have listed it. */
  static ListedFile.Builder copyStableFields(ListedFile file) {
    return ListedFile.newBuilder()
        .setName(file.getName())
        .setSize(file.getSize())
        .setFingerprint(file.getFingerprint());
  }

  /** Returns the checkpoint of the merged listing of all hosts, or throws if it is unusable. */
  Manifest.Builder validateListing(Listing listing)
      throws InvalidProtocolBufferException, NoSuchAlgorithmException {
    ListingCheckpoint checkpoint = createCheckpoint(listing.getInputsList());
    Manifest.Builder manifest = Manifest.newBuilder();
    // A restart must find the same files, so it keeps their evidence.
    manifest
        .getSummaryBuilder()
        .putAllInputEvidence(assignment.getCheckpoint().getSummary().getInputEvidenceMap());
    List<ListedInput> requiredInputs = new ArrayList<>();
    for (int index = 0; index < specs.size(); index++) {
      ListedInput input = listing.getInputs(index);
      var completeness = new InputCompleteness(assignment, hosts, specs.get(index), input);
      if (!hasCheckedListing()) {
        manifest
            .getSummaryBuilder()
            .putInputEvidence(
                InputFormat.of(assignment, index, specs.get(index), input).name(),
                completeness.checkComplete().getLabel());
      }
      manifest.addAllImportedOutputs(completeness.listImportedOutputs());
      if (completeness.needsAllHosts()) {
        manifest.setNeedsAllHosts(true);
      }
      if (!completeness.isHint()) {
        requiredInputs.add(input);
      }
      if (index == 0 && assignment.getKind() != StageKind.STAGE_KIND_JOIN) {
        ListingCheckpoint totals =
            specs.size() == 1 ? checkpoint : createCheckpoint(List.of(input));
        manifest
            .getSummaryBuilder()
            .putMetrics("inputFileCount", (double) totals.getFileCount())
            .putMetrics("inputBytes", (double) totals.getTotalBytes());
      }
    }
    ListingCheckpoint required =
        requiredInputs.size() == specs.size() ? checkpoint : createCheckpoint(requiredInputs);
    if (assignment.hasCheckpoint()) {
      var previous = ListingCheckpoint.parseFrom(assignment.getCheckpoint().getMetadata());
      // The checkpoints of earlier releases cover hints too.
      if (!previous.equals(checkpoint)) {
        checkUnchanged(previous, required);
      }
    }
    return manifest.setMetadata(required.toByteString());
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
      throw InputCompleteness.createMissingFilesError(message, assignment);
    }
  }

  private static ListingCheckpoint createCheckpoint(List<ListedInput> inputs)
      throws NoSuchAlgorithmException {
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    ListingCheckpoint.Builder checkpoint = ListingCheckpoint.newBuilder();
    for (ListedInput input : inputs) {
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
