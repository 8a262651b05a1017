package io.stagger.worker.input;

import com.google.protobuf.ByteString;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.input.proto.FileRange;
import io.stagger.worker.stage.Placement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The splits of a listing in input order, and the slots that can read each. The splits depend only
 * on the first workers of the attempt, so they are equal on all workers, and after any binding.
 */
public final class SplitTable {
  private static final int SPLITS_PER_THREAD = 8;
  private static final long MAX_SPLIT_BYTES = 128 << 20;

  /** A split of an upload is in memory while it is read, and takes at most this part of it. */
  private static final int MEMORY_DIVISOR = 16;

  /** Adjacent {@code ranges} of one input, which the first worker of {@code slot} can read. */
  public record Split(List<FileRange> ranges, int slot) {
    public int getInputIndex() {
      return ranges.getFirst().getInputIndex();
    }

    public long getByteCount() {
      return ranges.stream().mapToLong(range -> range.getEnd() - range.getStart()).sum();
    }
  }

  private final InputListing listing;
  private final Set<String> firstHosts;
  private final Set<Long> firstDiskIds;
  private final List<Split> splits = new ArrayList<>();

  /** By the host set of a split's files, which is empty if every host can read them. */
  private final Map<Optional<ByteString>, BitSet> readersByHostSet = new HashMap<>();

  public SplitTable(InputListing listing, List<WorkerInfo> firstWorkers) {
    this.listing = listing;
    firstHosts = firstWorkers.stream().map(WorkerInfo::getHost).collect(Collectors.toSet());
    firstDiskIds = firstWorkers.stream().map(WorkerInfo::getDiskId).collect(Collectors.toSet());
    for (int slot = 0; slot < firstWorkers.size(); slot++) {
      int threadCount = Math.max(1, firstWorkers.get(slot).getThreadCount());
      long maxBytes =
          Math.clamp(
              firstWorkers.get(slot).getMemoryBytes() / threadCount / MEMORY_DIVISOR,
              1,
              MAX_SPLIT_BYTES);
      long splitCount =
          Math.max(
              (long) SPLITS_PER_THREAD * threadCount,
              Math.ceilDiv(listing.getAssignedBytes(slot), maxBytes));
      for (List<FileRange> run : listing.listRunsByHostSet(slot, splitCount)) {
        splits.add(new Split(run, slot));
      }
    }
    splits.sort(Comparator.comparing(split -> split.ranges.getFirst(), InputListing.RANGE_ORDER));
  }

  public List<Split> getSplits() {
    return splits;
  }

  /** Returns the slots that can read {@code split}, a set that {@link #updateReaders} changes. */
  public BitSet findReaders(Split split, Placement placement) {
    return readersByHostSet.computeIfAbsent(
        listing.findHostSet(split.ranges.getFirst()),
        hostSet -> computeReaders(hostSet, placement));
  }

  public void updateReaders(Placement placement) {
    readersByHostSet.forEach((hostSet, readers) -> {
      readers.clear();
      readers.or(computeReaders(hostSet, placement));
    });
  }

  /**
   * A new host reads no path, because nothing shows that it has the same files there. A new disk
   * may be that of an empty machine with a lost one's name, so it reads only what all hosts see.
   */
  private BitSet computeReaders(Optional<ByteString> hostSet, Placement placement) {
    BitSet readers = new BitSet();
    readers.set(0, placement.getSlotCount());
    if (hostSet.isPresent()) {
      Set<String> hosts = Set.copyOf(listing.listHostNames(Hosts.decodeSet(hostSet.get())));
      boolean isShared = hosts.containsAll(firstHosts);
      for (int slot = 0; slot < placement.getSlotCount(); slot++) {
        WorkerInfo worker = placement.getWorker(slot);
        if (!hosts.contains(worker.getHost())
            || !(isShared || firstDiskIds.contains(worker.getDiskId()))) {
          readers.clear(slot);
        }
      }
    }
    return readers;
  }
}
