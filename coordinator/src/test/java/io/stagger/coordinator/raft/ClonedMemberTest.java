package io.stagger.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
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
