package io.stagger.worker.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.formats.location.InputVersion;
import io.stagger.formats.location.ShardNames;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ResourceEstimate;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.input.proto.FileRange;
import io.stagger.worker.input.proto.ListedFile;
import io.stagger.worker.input.proto.ListedInput;
import io.stagger.worker.input.proto.Listing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListingRulesTest {
  private static final long FILE_BYTES = 1 << 20;

  @Test
  void workersReadOnlyTheShardsOfTheirOwnHost() {
    ListingRules rules = createRules();
    Listing merged =
        rules.mergeListings(
            List.of(createListing(rules, 2, "a", 1), createListing(rules, 0, "b", 2)));

    InputListing listing =
        new InputListing(merged, rules, _ -> ResourceEstimate.getDefaultInstance());

    assertThat(listing.listFileNames()).containsExactly("a", "b");
    for (int worker = 0; worker < 4; worker++) {
      assertThat(listing.getAssignedBytes(worker)).isEqualTo(FILE_BYTES / 2);
      assertThat(listing.listRuns(worker, 1).getFirst())
          .extracting(FileRange::getFileIndex)
          .containsOnly(worker < 2 ? 1 : 0);
    }
  }

  @Test
  void aRunSkipsNoBytesOfAShardThatSeveralHostsShare() {
    ListingRules rules = createRules();
    Listing merged =
        rules.mergeListings(
            List.of(
                createListing(rules, 0, "a", 1),
                createListing(rules, 0, "b", 2),
                createListing(rules, 2, "b", 2)));
    InputListing listing =
        new InputListing(merged, rules, _ -> ResourceEstimate.getDefaultInstance());

    assertThat(listing.listRuns(0, 1)).extracting(List::size).containsExactly(1, 1);
    assertThat(listing.listRuns(1, 1)).extracting(List::size).containsExactly(1, 1);
  }

  @Test
  void scatteredCopiesLeaveEachWorkerItsOwnShardAndShareALostOne() {
    int hostCount = 40;
    StageAssignment.Builder assignment = StageAssignment.newBuilder();
    for (int host = 0; host < hostCount; host++) {
      assignment.addMembers(WorkerInfo.newBuilder().setHost("host-" + host));
    }
    var rules =
        new ListingRules(assignment.build(), createRules().specs(), new Hosts(assignment.build()));
    List<Listing> listings = new ArrayList<>();
    for (int part = 0; part < 8 * (hostCount + 1); part++) {
      String name = "part-%03d".formatted(part);
      if (part / 8 < hostCount) {
        listings.add(createListing(rules, part / 8, name, part));
      }
      listings.add(createListing(rules, (part / 8 + 3 + 4 * (part % 8)) % hostCount, name, part));
    }

    var listing =
        new InputListing(
            rules.mergeListings(listings), rules, _ -> ResourceEstimate.getDefaultInstance());

    for (int worker = 0; worker < hostCount; worker++) {
      assertThat(listing.listRuns(worker, 1).getFirst())
          .extracting(FileRange::getFileIndex)
          .hasSize(8)
          .startsWith(8 * worker);
      assertThat(listing.getAssignedBytes(worker)).isIn(8 * FILE_BYTES, 9 * FILE_BYTES);
    }
    assertThat(IntStream.range(0, hostCount).mapToLong(listing::getAssignedBytes).sum())
        .isEqualTo(listing.getTotalBytes());
  }

  @Test
  void aHostDigestCoversOnlyTheFilesOfItsHost() throws Exception {
    ListingRules rules = createRules();
    List<Map<String, Long>> digests = new ArrayList<>();
    for (int fingerprint : List.of(2, 3)) {
      Listing merged =
          rules.mergeListings(
              List.of(createListing(rules, 0, "a", 1), createListing(rules, 2, "b", fingerprint)));
      digests.add(
          new InputListing(merged, rules, _ -> ResourceEstimate.getDefaultInstance())
              .computeHostDigests());
    }

    assertThat(digests.get(1).get("host-0")).isEqualTo(digests.get(0).get("host-0")).isNotZero();
    assertThat(digests.get(1).get("host-1")).isNotEqualTo(digests.get(0).get("host-1"));
  }

  @Test
  void aVersionIgnoresAnAbsentCopyButNoModification() throws Exception {
    InputVersion bothCopies = computeVersion(1, 2);

    assertThat(bothCopies.matchesVersion(computeVersion(1))).isTrue();
    assertThat(computeVersion(2).matchesVersion(bothCopies)).isTrue();
    assertThat(bothCopies.matchesVersion(computeVersion(3))).isFalse();
    assertThat(bothCopies.matchesVersion(computeVersion(1, 3))).isFalse();
  }

  /** The copies on two hosts have equal content, and each listing reaches only one of them. */
  @Test
  void aVersionMatchesThatOfAnotherHostsCopy() throws Exception {
    InputVersion version = computeVersionFromHost(0, 1, 7);

    assertThat(version.matchesVersion(computeVersionFromHost(1, 2, 7))).isTrue();
    assertThat(version.matchesVersion(computeVersionFromHost(1, 2, 8))).isFalse();
    assertThat(version.matchesVersion(computeVersion(1, 2))).isTrue();
    assertThat(version.matchesVersion(computeVersion(2))).isFalse();
  }

  @Test
  void aVersionMatchesAfterTheHostOfItsCopyIsRemoved() throws Exception {
    InputVersion afterRemoval = computeVersionFromHost(createRulesAfterRemoval(), 1, 2, 7);

    assertThat(computeVersionFromHost(0, 1, 7).matchesVersion(afterRemoval)).isTrue();
  }

  @Test
  void otherContentDoesNotMatchAfterTheHostOfItsCopyIsRemoved() throws Exception {
    InputVersion afterRemoval = computeVersionFromHost(createRulesAfterRemoval(), 1, 2, 7);

    assertThat(computeVersionFromHost(0, 1, 8).matchesVersion(afterRemoval)).isFalse();
  }

  @Test
  void filesNeedNoChecksumsWhileAllHostsAnswer() throws Exception {
    assertThat(computeVersionFromHost(createRules(), 1, 2, 7).checksumDigest()).isEmpty();
  }

  @Test
  void filesThatWereWrittenAfterARemovalNeedNoChecksums() throws Exception {
    assertThat(computeVersionFromHost(createRulesAfterRemoval(), 1, 2_000_000, 7).checksumDigest())
        .isEmpty();
  }

  @Test
  void aVersionNamesTheHostsOfACopyUnlessAllHaveIt() throws Exception {
    assertThat(computeVersion(1, 2).hostsByDigest().values())
        .containsExactlyInAnyOrder(List.of("host-0"), List.of("host-1"));
    assertThat(computeVersion(1, 1).hostsByDigest().values()).containsExactly(List.of());
  }

  /** The removal is 1 ms after the epoch. */
  private static ListingRules createRulesAfterRemoval() {
    ListingRules rules = createRules();
    return new ListingRules(
        rules.assignment().toBuilder().putRemovalMillisByPath("/", 1).build(),
        rules.specs(),
        rules.hosts());
  }

  private static InputVersion computeVersionFromHost(int host, long modifiedNanos, int checksum)
      throws Exception {
    return computeVersionFromHost(createRules("absent"), host, modifiedNanos, checksum);
  }

  /** Runs both passes. Two hosts have a manifest, and one has its file. */
  private static InputVersion computeVersionFromHost(
      ListingRules rules, int host, long modifiedNanos, int checksum) throws Exception {
    Listing.Builder own = createListing(rules, 2 * host, "a", 1).toBuilder();
    ListedInput.Builder input = own.getInputsBuilder(0).setManifest("a\n").addManifestChecksums(1);
    Listing other =
        Listing.newBuilder()
            .addInputs(input.build().toBuilder().clearFiles().setFirstFileIdentity(1))
            .build();
    input.getFilesBuilder(0).setModifiedNanos(modifiedNanos);
    if (rules.listDoubtfulCopies(rules.mergeAtRoot(List.of(own.build(), other))).contains("a")) {
      input.getFilesBuilder(0).setChecksum(checksum);
    }
    return describeVersion(rules, rules.mergeAtRoot(List.of(own.build(), other)));
  }

  @Test
  void aVersionIgnoresWhichHostHasAFileOfAChecksumDirectory() throws Exception {
    InputVersion version = computeVersionWithPart(0, 7);

    assertThat(version.matchesVersion(computeVersionWithPart(1, 7))).isTrue();
    assertThat(version.matchesVersion(computeVersionWithPart(1, 8))).isFalse();
  }

  /** Lists a shard on each of two hosts, and a file with {@code checksum} on {@code partHost}. */
  private static InputVersion computeVersionWithPart(int partHost, int checksum) throws Exception {
    ListingRules rules = createRules();
    List<Listing> listings = new ArrayList<>();
    for (int host = 0; host < 2; host++) {
      Listing.Builder listing = createListing(rules, 2 * host, "a" + host, 1).toBuilder();
      ListedInput.Builder input = listing.getInputsBuilder(0);
      if (host == partHost) {
        input.addFiles(input.getFiles(0).toBuilder().setName("part").setVersionChecksum(checksum));
      }
      listings.add(listing.build());
    }
    return describeVersion(rules, rules.mergeAtRoot(listings));
  }

  /** Lists one file, whose copy on each host has an element of {@code modifiedNanos}. */
  private static InputVersion computeVersion(long... modifiedNanos) throws Exception {
    ListingRules rules = createRules();
    List<Listing> listings = new ArrayList<>();
    for (int host = 0; host < modifiedNanos.length; host++) {
      Listing.Builder listing = createListing(rules, 2 * host, "a", 1).toBuilder();
      listing.getInputsBuilder(0).getFilesBuilder(0).setModifiedNanos(modifiedNanos[host]);
      listings.add(listing.build());
    }
    return describeVersion(rules, rules.mergeListings(listings));
  }

  private static InputVersion describeVersion(ListingRules rules, Listing merged) throws Exception {
    var listing = new InputListing(merged, rules, _ -> ResourceEstimate.getDefaultInstance());
    return InputVersion.parse(listing.describeVersions().getOrDefault("input", ""));
  }

  @Test
  void rejectsDifferentShardsOfOneNameAndSize() {
    ListingRules rules = createRules();
    List<Listing> listings =
        List.of(createListing(rules, 0, "a", 1), createListing(rules, 2, "a", 2));

    assertThatThrownBy(() -> rules.mergeListings(listings))
        .hasMessageContaining("different content on hosts host-0 and host-1");
  }

  @Test
  void refusesOnlyMachineLocalShardsWhileAFailureDomainIsAbsent() throws Exception {
    ListingRules rules = createRules("host-2");
    Listing local =
        rules.mergeListings(
            List.of(createListing(rules, 0, "a", 1), createListing(rules, 2, "b", 2)));
    Listing shared =
        rules.mergeListings(
            List.of(createListing(rules, 0, "/data/a", 1), createListing(rules, 2, "/data/a", 1)));

    assertThatThrownBy(() -> rules.validateListing(local))
        .hasMessageContainingAll("has no evidence", "no worker answers in [host-2]");
    assertThat(rules.validateListing(shared).getSummary().getMetricsOrThrow("inputBytes"))
        .isEqualTo((double) FILE_BYTES);
  }

  @Test
  void theDirectoryOfTheOnlyAnsweringHostIsNotTakenAsShared() throws Exception {
    ListingRules all = createRules("host-1");
    var rules =
        new ListingRules(
            all.assignment(),
            all.specs(),
            new Hosts(all.assignment().toBuilder().removeMembers(3).removeMembers(2).build()));

    assertThatThrownBy(() -> rules.validateListing(createListing(rules, 0, "/data/a", 1)))
        .hasMessageContaining("no worker answers in [host-1]");
    assertThat(
            rules
                .validateListing(createListing(rules, 0, "/data", 1))
                .getSummary()
                .getMetricsOrThrow("inputFileCount"))
        .isOne();
  }

  @Test
  void equalCopiesOnTheAnsweringHostsAreNotTakenAsShared() {
    ListingRules rules = createRules("host-2");
    Listing.Builder copy = createListing(rules, 2, "/data/a", 1).toBuilder();
    copy.getInputsBuilder(0).setFirstFileIdentity(7);
    Listing subtree =
        rules.mergeListings(List.of(createListing(rules, 0, "/data/a", 1), copy.build()));
    Listing merged = rules.mergeListings(List.of(subtree, copy.build()));

    assertThatThrownBy(() -> rules.validateListing(merged))
        .hasMessageContainingAll("has no evidence", "no worker answers in [host-2]");
  }

  @Test
  void rejectsShardsThatOneHostMayNotRead() {
    ListingRules rules = createRules();
    Listing forbidden =
        Listing.newBuilder()
            .addInputs(ListedInput.newBuilder().setForbiddingHost("host-1"))
            .build();
    Listing merged = rules.mergeListings(List.of(forbidden, createListing(rules, 0, "/data/a", 1)));

    assertThatThrownBy(() -> rules.validateListing(merged)).hasMessageContaining("on host host-1");
  }

  @Test
  void aListingJobAcceptsADirectoryThatAnAddedHostLacks() throws Exception {
    ListingRules importRules = createRules();
    StageAssignment.Builder assignment = importRules.assignment().toBuilder();
    assignment.getSpecBuilder().setListingOnly(true);
    var rules = new ListingRules(assignment.build(), importRules.specs(), importRules.hosts());
    Listing shards = createListing(rules, 0, "/data/a", 1);
    Listing missing =
        Listing.newBuilder().addInputs(ListedInput.newBuilder().addMissingHosts("host-1")).build();

    assertThat(rules.validateListing(rules.mergeListings(List.of(shards, missing))).build())
        .isEqualTo(rules.validateListing(shards).build());
  }

  @Test
  void aRecomputationAcceptsADirectoryThatAnAddedHostLacks() throws Exception {
    ListingRules firstRules = createRules();
    Listing shards = createListing(firstRules, 0, "/data/a-0-of-1", 1);
    var expected = firstRules.validateListing(shards);
    StageAssignment assignment =
        firstRules.assignment().toBuilder()
            .addMembers(WorkerInfo.newBuilder().setHost("host-2"))
            .build();
    var rules = new ListingRules(assignment, firstRules.specs(), new Hosts(assignment));
    Listing missing =
        Listing.newBuilder().addInputs(ListedInput.newBuilder().addMissingHosts("host-2")).build();

    assertThat(rules.validateListing(rules.mergeListings(List.of(shards, missing))).getMetadata())
        .isEqualTo(expected.getMetadata());
  }

  @Test
  void onlyACheckpointWithEvidenceSkipsTheCheck() throws Exception {
    ListingRules firstRules = createRules();
    Listing shards = createListing(firstRules, 0, "/data/a", 1);
    Listing.Builder withManifest = shards.toBuilder();
    withManifest.getInputsBuilder(0).setManifest("/data/a\n");
    Manifest.Builder checkpoint = firstRules.validateListing(withManifest.build());

    assertThat(createRestartRules(checkpoint).validateListing(shards).build())
        .isEqualTo(checkpoint.build());

    checkpoint.getSummaryBuilder().clearInputEvidence();
    assertThatThrownBy(() -> createRestartRules(checkpoint).validateListing(shards))
        .hasMessageContaining("has no evidence");
  }

  private static ListingRules createRestartRules(Manifest.Builder checkpoint) {
    ListingRules rules = createRules();
    return new ListingRules(
        rules.assignment().toBuilder().setCheckpoint(checkpoint).build(),
        rules.specs(),
        rules.hosts());
  }

  @ParameterizedTest
  @CsvSource({"127.0.0.1, '', true", "127.0.0.1, host-1, false", "host-0, '', false"})
  void onlyTheDiskOfALocalClusterIsAuthoritative(
      String host, String absentHost, boolean isAuthoritative) throws Exception {
    StageAssignment assignment =
        StageAssignment.newBuilder()
            .addMembers(WorkerInfo.newBuilder().setHost(host))
            .addAllAbsentHosts(absentHost.lines().toList())
            .build();
    var rules = new ListingRules(assignment, createRules().specs(), new Hosts(assignment));
    Listing listing = createListing(rules, 0, "/data/a", 1);

    if (isAuthoritative) {
      assertThat(rules.validateListing(listing).getSummary().getInputEvidenceMap())
          .containsEntry("input", "authoritative");
    } else {
      assertThatThrownBy(() -> rules.validateListing(listing))
          .hasMessageContaining("has no evidence");
    }
  }

  @Test
  void aDirectoryWhoseFirstFileAloneIsSharedNeedsEvidence() {
    ListingRules rules = createRules();
    Listing.Builder copy = createListing(rules, 2, "/data/b", 1).toBuilder();
    copy.getInputsBuilder(0).getFilesBuilder(0).setInodeHash(7);
    Listing merged =
        rules.mergeListings(
            List.of(
                createListing(rules, 0, "/data/a", 1),
                createListing(rules, 2, "/data/a", 1),
                createListing(rules, 0, "/data/b", 1),
                copy.build()));

    assertThatThrownBy(() -> rules.validateListing(merged)).hasMessageContaining("has no evidence");
  }

  @Test
  void rejectsADirectoryThatOneHostLacksButNotASingleFile() throws Exception {
    ListingRules rules = createRules();
    Listing missing =
        Listing.newBuilder().addInputs(ListedInput.newBuilder().addMissingHosts("host-1")).build();
    Listing directory =
        rules.mergeListings(List.of(missing, createListing(rules, 0, "/data/a", 1)));
    Listing file = rules.mergeListings(List.of(missing, createListing(rules, 0, "/data", 1)));

    assertThatThrownBy(() -> rules.validateListing(directory))
        .hasMessageContaining("does not exist on host host-1");
    assertThat(rules.validateListing(file).getSummary().getMetricsOrThrow("inputBytes"))
        .isEqualTo((double) FILE_BYTES);
  }

  @ParameterizedTest
  @CsvSource({"1, does not exist on any worker", "2, shards may be missing"})
  void tellsTheClientIfHostsHaveSeparateForbiddenLocations(long identity, String expectedText) {
    ListingRules rules = createRules();
    Listing merged =
        rules.mergeListings(List.of(createForbiddenListing(1), createForbiddenListing(identity)));

    assertThatThrownBy(() -> rules.validateListing(merged)).hasMessageContaining(expectedText);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, false"})
  void aForbiddenLocationOfOneHostMayHaveShardsOnAnAbsentOne(int hostCount, boolean needsHost) {
    ListingRules rules = createRules("host-2");
    Listing merged = rules.mergeListings(Collections.nCopies(hostCount, createForbiddenListing(1)));

    assertThatThrownBy(() -> rules.validateListing(merged))
        .matches(error ->
            String.valueOf(error.getMessage()).contains(ShardNames.ABSENT_HOLDER_TEXT)
                == needsHost);
  }

  /** The client may run on the absent host, which has no mounts on record outside its roots. */
  @Test
  void aLocationOutsideAllAllowedRootsMayHaveShardsOnAnAbsentHost() {
    ListingRules all = createRules("host-2");
    var rules =
        new ListingRules(
            all.assignment().toBuilder().clearSharingByPath().build(), all.specs(), all.hosts());
    Listing missing =
        Listing.newBuilder().addInputs(ListedInput.newBuilder().addMissingHosts("host-1")).build();

    assertThatThrownBy(() -> rules.validateListing(missing))
        .hasMessageContaining(ShardNames.ABSENT_HOLDER_TEXT);
  }

  private static Listing createForbiddenListing(long identity) {
    return Listing.newBuilder()
        .addInputs(
            ListedInput.newBuilder().setForbiddingHost("host").setForbiddenIdentity(identity))
        .build();
  }

  private static ListingRules createRules(String... absentHosts) {
    StageAssignment.Builder assignment =
        StageAssignment.newBuilder()
            .addAllAbsentHosts(List.of(absentHosts))
            .putSharingByPath("/", true);
    for (int worker = 0; worker < 4; worker++) {
      assignment.addMembers(WorkerInfo.newBuilder().setHost("host-" + worker / 2));
    }
    return new ListingRules(
        assignment.build(),
        List.of(InputSpec.newBuilder().setLocation("/data").build()),
        new Hosts(assignment.build()));
  }

  private static Listing createListing(
      ListingRules rules, int lister, String name, int fingerprint) {
    ListedFile.Builder file =
        ListedFile.newBuilder()
            .setName(name)
            .setSize(FILE_BYTES)
            .setFingerprint(fingerprint)
            .setHosts(rules.hosts().getHostSet(lister));
    return Listing.newBuilder()
        .addInputs(ListedInput.newBuilder().setVisible(true).setRealRoot("/data").addFiles(file))
        .build();
  }
}
