package io.stagger.coordinator.raft;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Member 2 was replaced twice, and its first replacement runs beside an old disk of member 0. */
class ReplacedTwiceTest {
  private static final int FIRST_REPLACEMENT_INDEX = 3;

  @TempDir Path root;
  @AutoClose RaftCluster cluster;
  private RaftSettings secondReplacement;

  /** Afterwards, only the stopped second replacement holds the entry "second". */
  @BeforeEach
  void restartWithoutTheSecondReplacement() throws IOException {
    cluster = new RaftCluster(root, 3);
    replaceAtNewAddress();
    cluster.commitEntry("first");
    cluster.waitUntilAllHold("first");
    cluster.stopAll();
    RaftSettings oldDisk = cluster.createSettings(0, cluster.copyDisk(0));
    RaftSettings laggingMember = cluster.createSettings(1, cluster.getDirectory(1));
    RaftSettings firstReplacement = cluster.createSettings(2, cluster.copyDisk(2));
    cluster.startAll();
    cluster.waitUntilAllVote();
    replaceAtNewAddress();
    secondReplacement = cluster.createSettings(2, cluster.getDirectory(2));
    cluster.commitEntry("joined");
    cluster.waitUntilAllHold("first", "joined");
    cluster.stopMember(1);
    cluster.commitEntry("second");
    cluster.stopAll();

    cluster.startMember(0, oldDisk);
    cluster.startMember(1, laggingMember);
    cluster.startMember(FIRST_REPLACEMENT_INDEX, firstReplacement);
  }

  @Test
  void theFirstReplacementDoesNotCountInALogComparison() throws IOException {
    cluster.assertNoLeaderAppears(RaftCluster.ELECTION_TIMEOUT.multipliedBy(12));

    cluster.startMember(2, secondReplacement);

    RaftCluster.waitUntil(() -> cluster.getMember(1).entries.contains("second"));
  }

  private void replaceAtNewAddress() throws IOException {
    cluster.stopMember(2);
    cluster.wipeDisk(2);
    cluster.assignNewAddress(2);
    cluster.startMember(2);
    cluster.waitUntilAllVote();
  }
}
