package io.stagger.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClonedMemberTest {
  private static final int CLONE_INDEX = 3;

  @Test
  void aCloneAtAnotherAddressIsNotElected(@TempDir Path directory) throws IOException {
    try (var cluster = new RaftCluster(directory, 3)) {
      cluster.commitEntry("a");
      cluster.waitUntilAllHold("a");
      int originalIndex = cluster.waitForLeader();
      cluster.stopAll();
      RaftSettings clone = cluster.createSettings(originalIndex, cluster.copyDisk(originalIndex));

      // The clone's election timeout expires long before any other.
      cluster.startMember(
          CLONE_INDEX, copySettings(clone, "127.0.0.2", RaftCluster.ELECTION_TIMEOUT));
      for (int index = 0; index < 3; index++) {
        RaftSettings original = cluster.createSettings(index, cluster.getDirectory(index));
        cluster.startMember(index, copySettings(original, "127.0.0.1", Duration.ofSeconds(50)));
      }

      assertThat(cluster.waitForLeader()).isNotEqualTo(CLONE_INDEX);
    }
  }

  /** Each clone would otherwise form a majority with the peer that has its address. */
  @Test
  void twoClonesDoNotVoteWhileEachHasAPeerWithItsAddress(@TempDir Path directory)
      throws IOException {
    try (var cluster = new RaftCluster(directory, 3)) {
      cluster.commitEntry("a");
      cluster.waitUntilAllHold("a");
      cluster.stopAll();
      Path copy = cluster.copyDisk(2);
      RaftSettings first = cluster.createSettings(0, cluster.getDirectory(0));
      cluster.startMember(2);
      cluster.assignNewAddress(2);
      RaftSettings moved = cluster.createSettings(2, copy);
      cluster.startMember(CLONE_INDEX, moved);
      for (RaftSettings settings : List.of(first, moved)) {
        try (var client = new PeerClient(settings)) {
          RaftCluster.waitUntil(() -> client.readStatus("node-2").isPresent());
        }
      }
      cluster.startMember(1);
      cluster.startMember(0, first);
      cluster.waitForLeader();

      RatisLog original = cluster.getMember(2).log;
      RatisLog clone = cluster.getMember(CLONE_INDEX).log;
      Callable<Boolean> isAnyVoting =
          () -> original.getStatus().voting() || clone.getStatus().voting();
      await()
          .during(RaftCluster.ELECTION_TIMEOUT.multipliedBy(10))
          .failFast(isAnyVoting)
          .until(isAnyVoting, isVoting -> !isVoting);

      cluster.stopMember(2);
      cluster.stopMember(0);
      cluster.startMember(0);
      cluster.waitUntilAllVote();
    }
  }

  private static RaftSettings copySettings(
      RaftSettings settings, String listenHost, Duration electionTimeout) {
    return new RaftSettings(
        settings.nodeId(),
        settings.addresses(),
        listenHost,
        settings.directory(),
        settings.keyManager(),
        settings.trustManager(),
        settings.forceVote(),
        electionTimeout,
        settings.snapshotInterval());
  }
}
