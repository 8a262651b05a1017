package io.stagger.worker.exact.reduce;

import io.stagger.worker.exact.proto.ExactMessage;
import io.stagger.worker.exact.proto.Partial;
import io.stagger.worker.runtime.Topology;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Lets a worker's sums outlive it while losses are frequent. It copies them to one other worker,
 * the <em>keeper</em>, which contributes them as backups after its loss. A round could otherwise
 * end only if the lost slices were rebuilt before the next loss.
 */
final class PartialCopies {
  /** The partial sums of all shards in the reduce {@code id}. */
  record Copy(ReduceId id, PartialSums partial) {}

  /** Losses are frequent if the current and the previous round had this many. */
  private static final int MIN_LOSS_COUNT = 2;

  /**
   * Admission does not count the copies, so a worker sends only this share of a keeper's memory.
   */
  private static final int MEMORY_BYTES_PER_COPIED_BYTE = 64;

  private static final int NO_WORKER = -1;

  private final ReduceRouter router;
  private final Topology topology;
  private final List<Copy> contributions = new ArrayList<>();
  private final Map<Integer, List<Copy>> copiesBySender = new HashMap<>();

  /** The shards of the copy that each sender is in the middle of, which arrive in order. */
  private final Map<Integer, List<PartialSums>> shardsBySender = new HashMap<>();

  private int keeper = NO_WORKER;
  private int sentCount;
  private long sentBytes;
  private int round;
  private int lossCount;
  private int previousLossCount;

  PartialCopies(ReduceRouter router, Topology topology) {
    this.router = router;
    this.topology = topology;
    // A joiner replaces a lost worker.
    lossCount = topology.getPlacement().getBindingEpoch(topology.getLocalWorker()) > 0 ? 1 : 0;
  }

  void startRound(int nextRound) {
    if (nextRound == round) {
      return;
    }
    round = nextRound;
    previousLossCount = lossCount;
    lossCount = 0;
    contributions.removeIf(copy -> copy.id().round() < nextRound);
    copiesBySender
        .values()
        .forEach(copies -> copies.removeIf(copy -> copy.id().round() < nextRound));
    keeper = NO_WORKER;
  }

  void addContribution(Copy contribution) {
    contributions.add(contribution);
    sendCopies();
  }

  /** Records one loss, and returns the copies that this worker keeps for {@code lostWorkers}. */
  List<Copy> removeWorkers(int[] lostWorkers) {
    lossCount++;
    List<Copy> orphans = new ArrayList<>();
    for (int worker : lostWorkers) {
      shardsBySender.remove(worker);
      orphans.addAll(copiesBySender.getOrDefault(worker, List.of()));
      copiesBySender.remove(worker);
      keeper = worker == keeper ? NO_WORKER : keeper;
    }
    return orphans;
  }

  void onShard(int sender, Partial header, ByteBuffer payload) {
    List<PartialSums> shards = shardsBySender.computeIfAbsent(sender, _ -> new ArrayList<>());
    shards.add(PartialSums.fromMessage(header, payload));
    if (shards.size() < router.getGroupFanout().shardCount()) {
      return;
    }
    shardsBySender.remove(sender);
    if (header.getRound() >= round) {
      PartialSums backup =
          new PartialSums(
              shards.getFirst().slices(),
              /* isBackup= */ true,
              /* isStreamed= */ false,
              shards.getFirst().annotations(),
              shards.stream().flatMap(shard -> shard.shards().stream()).toList());
      copiesBySender
          .computeIfAbsent(sender, _ -> new ArrayList<>())
          .add(new Copy(new ReduceId(header.getRound(), header.getAbsolute()), backup));
    }
  }

  /** Sends the keeper the contributions that it lacks, if losses are frequent. */
  void sendCopies() {
    if (lossCount + previousLossCount < MIN_LOSS_COUNT) {
      return;
    }
    if (keeper == NO_WORKER) {
      keeper = chooseKeeper();
      sentCount = 0;
      sentBytes = 0;
    }
    for (; keeper != NO_WORKER && sentCount < contributions.size(); sentCount++) {
      sendCopy(contributions.get(sentCount));
    }
  }

  private void sendCopy(Copy copy) {
    PartialSums partial = copy.partial();
    long byteCount = partial.shards().stream().mapToLong(ByteBuffer::remaining).sum();
    long maxBytes = topology.getWorker(keeper).getMemoryBytes() / MEMORY_BYTES_PER_COPIED_BYTE;
    if (partial.slices().isEmpty() || sentBytes + byteCount > maxBytes) {
      return;
    }
    sentBytes += byteCount;
    Partial.Builder header =
        partial.createHeader(copy.id()).toBuilder().setAnnotations(partial.annotations());
    for (ByteBuffer shard : partial.shards()) {
      router.sendMessage(keeper, ExactMessage.newBuilder().setPartialCopy(header), shard);
      header.clearAnnotations();
    }
  }

  /** Returns the next worker with a model in another failure domain, or {@link #NO_WORKER}. */
  private int chooseKeeper() {
    int self = topology.getLocalWorker();
    String domain = topology.getWorker(self).getFailureDomain();
    return IntStream.range(1, topology.getWorkerCount())
        .map(offset -> (self + offset) % topology.getWorkerCount())
        .filter(worker -> router.isResponsive(worker) && !router.isExcluded(worker))
        .filter(worker -> !topology.getWorker(worker).getFailureDomain().equals(domain))
        .findFirst()
        .orElse(NO_WORKER);
  }
}
