package io.stagger.coordinator.raft;

import static io.stagger.coordinator.raft.RaftCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.apache.ratis.protocol.exceptions.ResourceUnavailableException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RatisLogTest {
  @TempDir Path root;
  @AutoClose RaftCluster cluster;

  @Test
  void soleMemberAppliesInSubmissionOrderAndSurvivesRestart() throws IOException {
    cluster = new RaftCluster(root, 1);
    RaftCluster.Member member = cluster.getMember(cluster.waitForLeader());
    List<String> entries = IntStream.range(0, 100).mapToObj(index -> "entry-" + index).toList();
    entries.stream().map(member::appendEntry).toList().forEach(CompletableFuture::join);
    cluster.stopAll();
    cluster.startAll();
    assertThat(cluster.getMember(cluster.waitForLeader()).readEntries().join()).isEqualTo(entries);
  }

  @Test
  void formatsOnlyOnRequestAndOnlyOnce() throws IOException {
    cluster = new RaftCluster(root, 1);
    cluster.stopAll();
    assertThatThrownBy(() -> RatisLog.format(cluster.getDirectory(0), "node-0"))
        .hasMessageContaining("already formatted");
    cluster.wipeDisk(0);
    assertThatThrownBy(cluster::startAll).hasMessageContaining("is not formatted");
  }

  @Test
  void acceptsEntriesUpToTheLimit() throws IOException {
    cluster = new RaftCluster(root, 1);
    cluster.commitEntry("a" + " ".repeat(RatisProperties.MAX_ENTRY_BYTES - 1));
    assertFailsWith(
        cluster.getMember(0).appendEntry("b".repeat(RatisProperties.MAX_ENTRY_BYTES + 1)),
        ErrorCode.REFUSED);
    cluster.stopAll();
    cluster.startAll();
    cluster.waitUntilAllHold("a");
  }

  @Test
  void leaderWithoutMajorityNeitherReadsNorClaimsFailure() throws IOException {
    int leader = startWithFirstEntry();
    assertFailsWith(cluster.getMember((leader + 1) % 3).appendEntry("x"), ErrorCode.UNAVAILABLE);
    assertFailsWith(cluster.getMember((leader + 1) % 3).readEntries(), ErrorCode.UNAVAILABLE);
    RaftCluster.Member member = cluster.getMember(leader);
    // Entries are proposed continuously, so one is pending when the leader steps down.
    CompletableFuture<?> proposals =
        CompletableFuture.runAsync(() -> {
          while (true) {
            member.appendEntry("pending").join();
          }
        });
    cluster.stopMember((leader + 1) % 3);
    cluster.stopMember((leader + 2) % 3);
    assertFailsWith(member.readEntries(), ErrorCode.UNAVAILABLE);
    assertFailsWith(proposals, ErrorCode.OUTCOME_UNKNOWN);
    waitUntil(() -> !member.leader);
  }

  /** A successor may have committed entries that this leader does not know of. */
  @Test
  void everyReadNeedsAMajorityEvenIfNothingWasCommittedSinceTheLastOne() throws IOException {
    int leader = startWithFirstEntry();
    RaftCluster.Member member = cluster.getMember(leader);
    assertThat(member.readEntries().join()).containsExactly("first");
    cluster.stopMember((leader + 1) % 3);
    assertThat(member.readEntries().join()).containsExactly("first");
    cluster.stopMember((leader + 2) % 3);
    assertFailsWith(member.readEntries(), ErrorCode.UNAVAILABLE);
  }

  @Test
  void survivesLeaderLossAndFullRestartAtNewAddresses() throws IOException {
    int leader = startWithFirstEntry();
    cluster.stopMember(leader);
    cluster.commitEntry("second");
    cluster.stopAll();
    IntStream.range(0, 3).forEach(cluster::assignNewAddress);
    cluster.startAll();
    cluster.waitUntilAllHold("first", "second");
  }

  @Test
  void replacementIsReachedAtItsJoinAddressAfterARestartWithAnOutdatedConfiguration()
      throws IOException {
    startWithFirstEntry();
    List<RaftSettings> outdatedSettings =
        IntStream.range(0, 2)
            .mapToObj(i -> cluster.createSettings(i, cluster.getDirectory(i)))
            .toList();
    cluster.stopMember(2);
    cluster.wipeDisk(2);
    cluster.assignNewAddress(2);
    cluster.startMember(2);
    cluster.waitUntilAllVote();
    cluster.stopMember(2);
    cluster.commitEntry("second");
    cluster.stopAll();

    cluster.startMember(2);
    for (int member = 0; member < 2; member++) {
      // Their logs cannot be compared with that of a peer whose address is not configured.
      cluster.startMember(member, RaftCluster.withForcedVote(outdatedSettings.get(member)));
    }

    cluster.waitUntilAllHold("first", "second");
  }

  @Test
  void oldDiskAndLaggingPeerCannotElectALeaderThatLacksACommittedEntry() throws IOException {
    startWithFirstEntry();
    Path oldDisk = cluster.copyDisk(1);
    cluster.stopMember(2);
    cluster.commitEntry("second");
    cluster.stopAll();
    cluster.restoreDisk(1, oldDisk);
    cluster.startMember(1);
    cluster.startMember(2);
    cluster.assertNoLeaderAppears();
    cluster.startMember(0);
    cluster.waitUntilAllHold("first", "second");
  }

  @Test
  void fiveMembersCoverAnOldDiskButThreeOrFourElectNoLeader(@TempDir Path root) throws IOException {
    cluster = new RaftCluster(root, 5);
    cluster.commitEntry("first");
    cluster.waitUntilAllHold("first");
    Path oldDisk = cluster.copyDisk(2);
    cluster.stopMember(3);
    cluster.stopMember(4);
    cluster.commitEntry("second");
    cluster.stopAll();
    cluster.restoreDisk(2, oldDisk);

    for (int member = 2; member < 5; member++) {
      cluster.startMember(member);
    }
    cluster.assertNoLeaderAppears();
    cluster.startMember(1);
    cluster.assertNoLeaderAppears(RaftCluster.ELECTION_TIMEOUT.multipliedBy(12));
    cluster.startMember(0);

    cluster.commitEntry("third");
    cluster.waitUntilAllHold("first", "second", "third");
  }

  @Test
  void fourOfFiveMembersWithTwoOldDisksWaitForTheFifth() throws IOException {
    cluster = new RaftCluster(root, 5);
    restartFourMembersWithTwoOldDisks();
    cluster.assertNoLeaderAppears(RaftCluster.ELECTION_TIMEOUT.multipliedBy(12));

    cluster.startMember(0);

    cluster.waitUntilAllHold("first", "second");
  }

  @Test
  void forcedVoteEndsTheWaitForTheFifthMember() throws IOException {
    cluster = new RaftCluster(root, 5);
    restartFourMembersWithTwoOldDisks();
    cluster.stopAll();

    for (int member = 1; member < 5; member++) {
      cluster.startWithForcedVote(member);
    }

    cluster.commitEntry("third");
    cluster.waitUntilAllHold("first", "third");
  }

  @Test
  void fourOfFiveMembersWithTwoOldDisksWaitForAnEntryThatNoWorkerReports() throws IOException {
    cluster = new RaftCluster(root, 5);
    restartFourMembersWithTwoOldDisks();

    // The members first wait for the absent one, for longer than a few elections.
    cluster.assertNoLeaderAppears(Duration.ofMinutes(1));
  }

  @Test
  void anEmptyReplacementEndsTheWaitForTheFifthMember() throws IOException {
    cluster = new RaftCluster(root, 5);
    cluster.commitEntry("first");
    cluster.stopAll();
    cluster.wipeDisk(4);

    cluster.startAll();

    cluster.commitEntry("second");
    cluster.waitUntilAllHold("first", "second");
  }

  /** Afterwards, only the stopped member 0 holds the entry "second". */
  private void restartFourMembersWithTwoOldDisks() throws IOException {
    cluster.commitEntry("first");
    cluster.waitUntilAllHold("first");
    List<Path> oldDisks = List.of(cluster.copyDisk(1), cluster.copyDisk(2));
    cluster.stopMember(3);
    cluster.stopMember(4);
    cluster.commitEntry("second");
    cluster.stopAll();
    cluster.restoreDisk(1, oldDisks.get(0));
    cluster.restoreDisk(2, oldDisks.get(1));
    for (int member = 1; member < 5; member++) {
      cluster.startMember(member);
    }
  }

  @Test
  void backPressureIsNotReportedAsALostMajority() {
    StaggerException failure =
        RatisLog.describeFailure(
            "node-0",
            ErrorCode.OUTCOME_UNKNOWN,
            new CompletionException(new ResourceUnavailableException("pending writes")));

    assertThat(failure).hasMessageContaining("too many pending log entries");
    assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void leaderWithItsMajorityReportsAFullQueueAsBackPressure() throws IOException {
    int leader = startWithFirstEntry();
    RaftCluster.Member member = cluster.getMember(leader);
    CompletableFuture<Throwable> firstFailure = new CompletableFuture<>();
    for (int index = 0; index < 400 && !firstFailure.isDone(); index++) {
      var _ =
          member
              .appendEntry("a" + " ".repeat(1 << 20))
              .handle((_, failure) -> failure != null && firstFailure.complete(failure));
    }

    waitUntil(firstFailure::isDone);
    assertThat(firstFailure.join()).hasMessageContaining("too many pending log entries");
  }

  @Test
  void oldDiskCatchesUpUnderTheSameLeader() throws IOException {
    int follower = (startWithFirstEntry() + 1) % 3;
    Path oldDisk = cluster.copyDisk(follower);
    cluster.commitEntry("second");
    cluster.commitEntry("third");
    cluster.waitUntilAllHold("first", "second", "third");
    cluster.stopMember(follower);
    cluster.restoreDisk(follower, oldDisk);
    cluster.startMember(follower);
    cluster.waitUntilAllHold("first", "second", "third");
    cluster.waitUntilAllVote();
  }

  @Test
  void forcedVoteRestartsWithoutAnAbsentPeer() throws IOException {
    startWithFirstEntry();
    cluster.stopAll();
    cluster.startWithForcedVote(0);
    cluster.startWithForcedVote(1);
    cluster.waitUntilAllHold("first");
  }

  @Test
  void forcedVoteRebuildsALostMajorityFromTheLastDisk() throws IOException {
    startWithFirstEntry();
    for (int index = 0; index < 2; index++) {
      cluster.stopMember(index);
      cluster.wipeDisk(index);
    }
    waitUntil(() -> cluster.findLeader().isEmpty());
    cluster.startMember(0);
    cluster.startMember(1);
    cluster.assertNoLeaderAppears();
    cluster.stopMember(0);
    cluster.startWithForcedVote(0);
    cluster.waitUntilAllHold("first");
    cluster.waitUntilAllVote();
  }

  @Test
  void emptyDiskAtANewAddressJoinsFromASnapshotAndVotes() throws IOException {
    int follower = (startWithFirstEntry() + 1) % 3;
    int survivor = (follower + 1) % 3;
    cluster.stopMember(follower);
    cluster.wipeDisk(follower);
    for (int index = 0; index < 4 * RaftCluster.SNAPSHOT_INTERVAL; index++) {
      cluster.commitEntry("large" + " ".repeat(index % 16 == 0 ? 3 << 20 : 0));
    }
    RaftCluster.createWait()
        .ignoreExceptions()
        .untilAsserted(() -> {
          assertThat(cluster.listFiles(survivor, "log_0-.*")).isEmpty();
          assertThat(cluster.listFiles(survivor, "snapshot\\.\\d+_\\d+")).hasSize(2);
        });
    cluster.assignNewAddress(follower);
    cluster.startMember(follower);
    cluster.waitUntilAllVote();
    cluster.commitEntry("joined");
    cluster.waitUntilAllHold("first", "large", "joined");
    assertThat(cluster.getDirectory(follower).resolve("identity")).content().contains("~");
    cluster.stopMember(survivor);
    cluster.commitEntry("last");
    cluster.stopAll();
    cluster.startAll();
    cluster.waitUntilAllHold("first", "large", "joined", "last");
  }

  @Test
  void replacedMachineDoesNotDisplaceItsRunningSuccessor() throws IOException {
    int follower = (startWithFirstEntry() + 1) % 3;
    cluster.stopMember(follower);
    RaftSettings oldMachine = cluster.createSettings(follower, cluster.copyDisk(follower));
    cluster.wipeDisk(follower);
    cluster.assignNewAddress(follower);
    cluster.startMember(follower);
    cluster.waitUntilAllVote();
    cluster.commitEntry("joined");

    int oldIndex = 3;
    cluster.startMember(oldIndex, oldMachine);
    RaftCluster.Member old = cluster.getMember(oldIndex);
    RaftCluster.createWait()
        .during(RaftCluster.ELECTION_TIMEOUT.multipliedBy(6))
        .failFast(() -> old.entries.contains("joined"))
        .until(() -> !old.log.getStatus().voting());
    cluster.stopMember(follower);
    waitUntil(() -> old.entries.equals(List.of("first", "joined")));
  }

  /** A successor may have locked the directory, and would lose its identity file. */
  @Test
  void recoveryDoesNotWriteToTheDataDirectoryAfterClose() throws IOException {
    cluster = new RaftCluster(root, 5);
    cluster.commitEntry("first");
    int follower = (cluster.waitForLeader() + 1) % 5;
    int unresponsivePeer = (follower + 1) % 5;
    cluster.stopMember(follower);
    cluster.wipeDisk(follower);
    // Only the restarted follower uses the new address, where its status request blocks.
    cluster.assignNewAddress(unresponsivePeer);
    try (var listener =
        new ServerSocket(cluster.getPort(unresponsivePeer), 0, InetAddress.getLoopbackAddress())) {
      cluster.startMember(follower);
      try (var _ = listener.accept()) {
        cluster.stopMember(follower);
        cluster.wipeDisk(follower);
      }
    }
    waitUntil(() ->
        Thread.getAllStackTraces().keySet().stream()
            .noneMatch(thread -> thread.getName().equals("raft-recovery")));
    assertThat(cluster.getDirectory(follower)).doesNotExist();
  }

  @Test
  void corruptLogIsKeptUntilItsReplacementHasJoined() throws IOException {
    startWithFirstEntry();
    cluster.stopAll();
    Path segment = cluster.listFiles(0, "log_.*").getFirst();
    corruptByte(segment, 30);
    cluster.startMember(0);
    assertThat(segment).exists();
    cluster.startMember(1);
    cluster.startMember(2);
    cluster.waitUntilAllHold("first");
    cluster.waitUntilAllVote();
    waitUntil(() -> Files.notExists(segment));
  }

  @Test
  void logThatEndsBeforeItsSnapshotIsReplaced() throws IOException {
    int follower = (startWithFirstEntry() + 1) % 3;
    Path segment = cluster.listFiles(follower, "log_inprogress_.*").getFirst();
    byte[] oldContent = Files.readAllBytes(segment);
    for (int index = 0; index < RaftCluster.SNAPSHOT_INTERVAL + 2; index++) {
      cluster.commitEntry("second");
    }
    RaftCluster.createWait()
        .ignoreExceptions()
        .until(() -> !cluster.listFiles(follower, "snapshot\\.\\d+_\\d+").isEmpty());
    cluster.stopMember(follower);
    Files.write(segment, oldContent);
    cluster.startMember(follower);
    cluster.commitEntry("third");
    cluster.waitUntilAllHold("first", "second", "third");
  }

  @Test
  void corruptMemberListIsRestored() throws IOException {
    cluster = new RaftCluster(root, 1);
    cluster.commitEntry("first");
    cluster.stopAll();
    Path file = cluster.listFiles(0, "raft-meta.conf").getFirst();
    corruptByte(file, Files.readString(file, StandardCharsets.ISO_8859_1).indexOf("node-0"));
    cluster.startAll();
    cluster.commitEntry("second");
    cluster.waitUntilAllHold("first", "second");
  }

  @Test
  void soleMemberRefusesACorruptSnapshot() throws IOException {
    cluster = new RaftCluster(root, 1);
    for (int index = 0; index < RaftCluster.SNAPSHOT_INTERVAL + 2; index++) {
      cluster.commitEntry("entry");
    }
    cluster.stopAll();
    corruptByte(cluster.listFiles(0, "snapshot\\.\\d+_\\d+").getLast(), 0);
    assertThatThrownBy(cluster::startAll).hasMessageContaining("does not match its checksum");
  }

  @Test
  void soleMemberRefusesAMalformedChecksumFile() throws IOException {
    cluster = new RaftCluster(root, 1);
    for (int index = 0; index < RaftCluster.SNAPSHOT_INTERVAL + 2; index++) {
      cluster.commitEntry("entry");
    }
    cluster.stopAll();
    Files.writeString(cluster.listFiles(0, "snapshot.*\\.md5").getLast(), "malformed");
    assertThatThrownBy(cluster::startAll).hasMessageContaining("is unreadable");
  }

  @Test
  void memberStopsWhenItCannotWriteItsLog() throws IOException {
    cluster = new RaftCluster(root, 1);
    cluster.commitEntry("first");
    cluster.wipeDisk(0);
    RaftCluster.Member member = cluster.getMember(0);
    assertFailsWith(member.appendEntry("second" + " ".repeat(5 << 20)), ErrorCode.OUTCOME_UNKNOWN);
    waitUntil(() -> member.log.getTermination().isCompletedExceptionally() && !member.leader);
    assertThat(member.entries).containsExactly("first");
  }

  @Test
  void memberWithTheOldAddressOfAReplacementRestartsAndVotes() throws IOException {
    startWithFirstEntry();
    RaftSettings oldSettings = cluster.createSettings(0, cluster.getDirectory(0));
    cluster.stopMember(2);
    cluster.wipeDisk(2);
    cluster.assignNewAddress(2);
    cluster.startMember(2);
    cluster.waitUntilAllVote();
    cluster.commitEntry("second");
    cluster.waitUntilAllHold("first", "second");

    cluster.stopMember(0);
    cluster.startMember(0, oldSettings);

    cluster.waitUntilAllVote();
    cluster.stopMember(1);
    cluster.commitEntry("third");
    cluster.waitUntilAllHold("first", "second", "third");
  }

  @Test
  void memberStopsWhenItCannotWriteASnapshot() throws IOException {
    cluster = new RaftCluster(root, 1);
    cluster.commitEntry("first");
    Path segment = cluster.listFiles(0, "log_inprogress_.*").getFirst();
    Files.delete(segment.getParent().resolveSibling("sm"));
    RaftCluster.Member member = cluster.getMember(0);

    for (int index = 0; index < RaftCluster.SNAPSHOT_INTERVAL + 2; index++) {
      var _ = member.appendEntry("second");
    }

    assertThat(member.log.getTermination())
        .failsWithin(Duration.ofSeconds(20))
        .withThrowableThat()
        .withMessageContaining("snapshot");
  }

  @Test
  void memberWithAnotherClustersCredentialsGetsNothing() throws IOException {
    startWithFirstEntry();
    cluster.stopMember(0);
    cluster.startMember(0, true, cluster.generateCredentials("other"));
    cluster.commitEntry("second");
    RaftCluster.createWait()
        .during(RaftCluster.ELECTION_TIMEOUT.multipliedBy(8))
        .until(() -> !cluster.getMember(0).entries.contains("second"));
  }

  /** Starts three members, commits the entry {@code first}, and returns the leader's index. */
  private int startWithFirstEntry() throws IOException {
    cluster = new RaftCluster(root, 3);
    cluster.commitEntry("first");
    cluster.waitUntilAllHold("first");
    return cluster.waitForLeader();
  }

  private static void corruptByte(Path file, int offset) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[offset] ^= 1;
    Files.write(file, content);
  }

  private static void assertFailsWith(CompletableFuture<?> future, ErrorCode expected) {
    assertThatThrownBy(future::join).cause().hasFieldOrPropertyWithValue("code", expected);
  }
}
