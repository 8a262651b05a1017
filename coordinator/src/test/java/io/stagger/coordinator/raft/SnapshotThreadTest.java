package io.stagger.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotThreadTest {
  @Test
  void theEventLoopEncodesNoSnapshot(@TempDir Path root) throws IOException {
    try (var cluster = new RaftCluster(root, 1)) {
      RaftCluster.Member member = cluster.getMember(0);
      RaftCluster.waitUntil(() -> member.leader);
      var loopThread = new CompletableFuture<Thread>();
      var snapshotThread = new CompletableFuture<Thread>();
      member.eventLoop.execute(() -> loopThread.complete(Thread.currentThread()));
      member.beforeSnapshot = () -> snapshotThread.complete(Thread.currentThread());

      for (int index = 0; index <= RaftCluster.SNAPSHOT_INTERVAL; index++) {
        member.appendEntry("entry-" + index).join();
      }

      RaftCluster.waitUntil(snapshotThread::isDone);
      assertThat(snapshotThread.join()).isNotSameAs(loopThread.join());
    }
  }
}
