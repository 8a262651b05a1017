package io.stagger.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.raft.proto.PeerStatus;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class VoteGuardTest {
  private static final PeerStatus CURRENT =
      PeerStatus.newBuilder()
          .setTerm(7)
          .setLastEntryTerm(6)
          .setLastEntryIndex(40)
          .setCaughtUp(true)
          .build();
  private static final PeerStatus RESTARTED =
      PeerStatus.newBuilder().setTerm(5).setLastEntryTerm(5).setLastEntryIndex(90).build();

  @Test
  void restartedPeersCountOnlyWhenEveryPeerAnswers() {
    var guard = new VoteGuard(5);
    guard.compareLogs(List.of(CURRENT, CURRENT, RESTARTED), false);
    assertThat(guard.allowsLeader(100)).isFalse();
    assertThat(guard.allowsVote(100, TermIndex.valueOf(100, 100), true)).isFalse();
    guard.compareLogs(List.of(CURRENT, CURRENT, RESTARTED, RESTARTED), false);
    assertThat(guard.hasComparedLogs()).isTrue();
  }

  @Test
  @ExpectedToFail("With two old disks among the four, the statuses are the same.")
  void fourOfFiveRestartedMembersElectALeader() {
    var guard = new VoteGuard(5);

    guard.compareLogs(List.of(RESTARTED, RESTARTED, RESTARTED), false);

    assertThat(guard.hasComparedLogs()).isTrue();
  }

  @Test
  void actsAsIfItHadTheHighestTermAndTheNewestLog() {
    var guard = new VoteGuard(5);
    guard.compareLogs(List.of(CURRENT, CURRENT, CURRENT), false);
    assertThat(guard.allowsLeader(6)).isFalse();
    assertThat(guard.allowsLeader(7)).isTrue();
    assertThat(guard.allowsVote(7, TermIndex.valueOf(6, 40), false)).isFalse();
    assertThat(guard.allowsVote(8, TermIndex.valueOf(5, 90), false)).isFalse();
    assertThat(guard.allowsVote(8, TermIndex.valueOf(6, 40), false)).isTrue();
  }
}
