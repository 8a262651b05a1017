package io.stagger.worker.pointimport;

import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.input.InputListing;
import io.stagger.worker.input.proto.FileRange;
import io.stagger.worker.pointimport.proto.PointImportMessage;
import io.stagger.worker.pointimport.proto.UnreadSlice;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.stage.TuningSwitches;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The runs of the input that one worker has yet to read.
 *
 * <p>Each worker tells its neighbors when it has none left. A worker that is then far behind hands
 * its runs to them, and they own what they read. So iteration does not wait for a slow reader,
 * which also starts with a share that suits its speed. See journal/point-import.md.
 */
final class UnreadRuns {
  /** Workers are ordered by failure domain, so those of one host are neighbors. */
  private static final int MAX_NEIGHBOR_DISTANCE = 8;

  /** 128 MiB a thread by default. Reading less takes about as long as opening the connections. */
  private static final int MIN_SPLITS_PER_THREAD = 2048;

  /** A worker hands over its runs if this share is unread when nearly all neighbors are done. */
  private static final int MIN_UNREAD_PERCENT = 37;

  /** Up to this fraction of the neighbors may still read, which bounds what any worker gains. */
  private static final int READING_NEIGHBOR_DIVISOR = 8;

  /** A neighbor gains at most this fraction of its share from one worker. */
  private static final int GAIN_DIVISOR = 7;

  /** Shares stay even if the points need more than this share of the memory. */
  private static final int MAX_MEMORY_PERCENT = 22;

  private final StageAssignment assignment;
  private final int localWorker;
  private final Channel<PointImportMessage> channel;
  private final InputListing listing;
  private final Deque<List<FileRange>> runs;
  private final int initialCount;
  private final List<Integer> neighbors;
  private final Set<Integer> drainedNeighbors = new LinkedHashSet<>();
  private boolean hasAnnouncedDrain;
  private boolean hasHandedOver;

  UnreadRuns(
      StageAssignment assignment,
      int localWorker,
      Channel<PointImportMessage> channel,
      InputListing listing,
      List<List<FileRange>> initialRuns) {
    this.assignment = assignment;
    this.localWorker = localWorker;
    this.channel = channel;
    this.listing = listing;
    runs = new ArrayDeque<>(initialRuns);
    initialCount = runs.size();
    neighbors = allowsUnevenShares() ? listNeighbors() : List.of();
  }

  /** Returns the next run for an idle thread, or null if there is none now. */
  @Nullable List<FileRange> pollRun() {
    if (runs.isEmpty() && !hasAnnouncedDrain) {
      hasAnnouncedDrain = true;
      neighbors.forEach(neighbor ->
          channel.send(neighbor, PointImportMessage.newBuilder().setDrained(true).build()));
    }
    return runs.pollFirst();
  }

  /** Returns whether no run is left, and no neighbor can hand one over. */
  boolean isExhausted() {
    return runs.isEmpty() && drainedNeighbors.size() == neighbors.size();
  }

  void onMessage(int neighbor, PointImportMessage message) {
    if (message.hasUnreadRun()) {
      runs.add(message.getUnreadRun().getRangesList());
      return;
    }
    drainedNeighbors.add(neighbor);
    int readingCount = neighbors.size() - drainedNeighbors.size();
    if (!hasAnnouncedDrain
        && !hasHandedOver
        && readingCount <= Math.ceilDiv(neighbors.size(), READING_NEIGHBOR_DIVISOR)
        && 100 * runs.size() >= MIN_UNREAD_PERCENT * initialCount) {
      hasHandedOver = true;
      handOverRuns();
    }
  }

  private void handOverRuns() {
    long[] gainedBytes = new long[assignment.getMembersCount()];
    for (List<FileRange> run : List.copyOf(runs).reversed()) {
      long byteCount = run.stream().mapToLong(range -> range.getEnd() - range.getStart()).sum();
      drainedNeighbors.stream()
          .filter(worker ->
              gainedBytes[worker] + byteCount <= listing.getAssignedBytes(worker) / GAIN_DIVISOR)
          .filter(worker -> run.stream().allMatch(range -> listing.canRead(worker, range)))
          .min(
              Comparator.<Integer>comparingLong(worker -> gainedBytes[worker])
                  .thenComparingInt(neighbors::indexOf))
          .ifPresent(worker -> {
            gainedBytes[worker] += byteCount;
            runs.remove(run);
            channel.send(
                worker,
                PointImportMessage.newBuilder()
                    .setUnreadRun(UnreadSlice.newBuilder().addAllRanges(run))
                    .build());
          });
    }
  }

  /**
   * Only reassignment can undo uneven shares, a stored dataset would pass them to later jobs, and
   * admission reserves memory for even ones.
   */
  private boolean allowsUnevenShares() {
    JobSpec spec = assignment.getSpec();
    long memoryBytes =
        assignment.getMembersList().stream()
                .mapToLong(WorkerInfo::getMemoryBytes)
                .min()
                .orElseThrow()
            * assignment.getMembersCount();
    return !spec.getAlgorithm().isEmpty()
        && spec.getDatasetName().isEmpty()
        && TuningSwitches.allowsReassignment(spec)
        && listing.estimatePointBytes() <= memoryBytes / 100 * MAX_MEMORY_PERCENT
        && !listing.hasUnevenSplits()
        && listing.computeMaxThreadBytes() / listing.getMinSplitBytes() >= MIN_SPLITS_PER_THREAD;
  }

  /** Lists the nearest first. The relation is symmetric. */
  private List<Integer> listNeighbors() {
    return IntStream.rangeClosed(1, MAX_NEIGHBOR_DISTANCE)
        .flatMap(distance -> IntStream.of(localWorker + distance, localWorker - distance))
        .map(index -> Math.floorMod(index, assignment.getMembersCount()))
        .distinct()
        .filter(worker ->
            worker != localWorker
                && listing.canReadAnyRange(worker, localWorker)
                && listing.canReadAnyRange(localWorker, worker))
        .boxed()
        .toList();
  }
}
