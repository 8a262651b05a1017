package io.stagger.worker.node;

import io.stagger.storage.BlockClient;
import io.stagger.storage.BlockStore;
import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.LeaderMessage;
import io.stagger.transport.proto.SurplusCopy;
import io.stagger.transport.proto.VerificationRequest;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.transport.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Deletes a copy of a needed block after two other failure domains have verified theirs.
 *
 * <p>A worker confirms no copy whose deletion is pending, and accepts only verifications that it
 * requested for that deletion. So of any set of deletions of a block, the one that started last
 * leaves two verified copies that none of them removes. This holds for any request of any leader.
 */
final class SurplusCopyDeleter {
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();
  private static final Duration UNMAP_DELAY = Duration.ofSeconds(1);

  /** Bounds the reads that one worker causes on its peers. The leader repeats other requests. */
  private static final int MAX_PENDING_DELETIONS = 16;

  private record Deletion(long requestId, long startNanos, Set<Long> unverifiedIncarnations) {}

  private final EventLoop loop;
  private final Network network;
  private final BlockStore store;
  private final RandomGenerator random;
  private final Runnable releaseMemory;
  private final Consumer<BlockId> onDeleted;
  private final Map<BlockId, Deletion> pendingDeletions = new HashMap<>();
  private boolean isUnmapScheduled;

  SurplusCopyDeleter(WorkerEnvironment environment, Consumer<BlockId> onDeleted) {
    loop = environment.loop();
    network = environment.network();
    store = environment.store();
    random = environment.random();
    releaseMemory = environment.releaseMemory();
    this.onDeleted = onDeleted;
  }

  void startDeletion(SurplusCopy surplus) {
    removeExpiredDeletions();
    BlockId block = surplus.getBlock().getId();
    List<WorkerInfo> holders = surplus.getRemainingHoldersList();
    if (!store.hasBlock(block)
        || pendingDeletions.containsKey(block)
        || pendingDeletions.size() >= MAX_PENDING_DELETIONS
        || holders.stream().map(WorkerInfo::getFailureDomain).distinct().count()
            < BlockClient.DURABLE_COPY_COUNT) {
      return;
    }
    var deletion = new Deletion(random.nextLong(), loop.nanoTime(), new HashSet<>());
    holders.forEach(holder -> deletion.unverifiedIncarnations().add(holder.getIncarnation()));
    pendingDeletions.put(block, deletion);
    VerificationRequest.Builder request =
        VerificationRequest.newBuilder()
            .setRequestId(deletion.requestId())
            .setBlock(surplus.getBlock());
    for (WorkerInfo holder : holders) {
      sendMessage(Peer.of(holder), LeaderMessage.newBuilder().setVerificationRequest(request));
    }
  }

  void cancelDeletion(BlockId block) {
    pendingDeletions.remove(block);
  }

  void cancelAllDeletions() {
    pendingDeletions.clear();
  }

  void verifyCopy(Peer sender, VerificationRequest request) {
    store.verifyCopy(
        request.getBlock(),
        () -> {
          removeExpiredDeletions();
          if (!pendingDeletions.containsKey(request.getBlock().getId())) {
            sendMessage(sender, LeaderMessage.newBuilder().setPassedVerification(request));
          }
        });
  }

  void recordVerification(Peer sender, VerificationRequest request) {
    removeExpiredDeletions();
    BlockId block = request.getBlock().getId();
    Deletion deletion = pendingDeletions.get(block);
    if (deletion != null && deletion.requestId() == request.getRequestId()) {
      deletion.unverifiedIncarnations().remove(sender.incarnation());
      if (deletion.unverifiedIncarnations().isEmpty()) {
        pendingDeletions.remove(block);
        store.deleteBlock(block);
        onDeleted.accept(block);
        scheduleUnmap();
      }
    }
  }

  /** A deleted file keeps its space until the mappings of finished reads are collected. */
  private void scheduleUnmap() {
    if (!isUnmapScheduled) {
      isUnmapScheduled = true;
      loop.schedule(
          UNMAP_DELAY,
          () -> {
            isUnmapScheduled = false;
            releaseMemory.run();
          });
    }
  }

  /** After a pause of the process, a timer could run later than an old reply. */
  private void removeExpiredDeletions() {
    pendingDeletions
        .values()
        .removeIf(deletion -> loop.nanoTime() - deletion.startNanos() > TIMEOUT_NANOS);
  }

  private void sendMessage(Peer worker, LeaderMessage.Builder message) {
    network.send(worker, Service.CONTROL, message.build().toByteArray());
  }
}
