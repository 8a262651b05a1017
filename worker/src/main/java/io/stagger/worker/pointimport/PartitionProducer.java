package io.stagger.worker.pointimport;

import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.FileSplit;
import io.stagger.transport.proto.StageProgress;
import io.stagger.worker.input.InputListing;
import io.stagger.worker.input.StageInput;
import io.stagger.worker.input.proto.FileRange;
import io.stagger.worker.pointimport.proto.PointImportMessage;
import io.stagger.worker.stage.StageContext;
import io.stagger.worker.stage.TuningSwitches;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Reads one member's run of the input as partitions, on all its threads, and chooses their owners.
 */
final class PartitionProducer {
  private static final int PARTITIONS_PER_MEMBER = 16;
  private static final long MAX_PARTITION_BYTES = 48 << 20;

  /** Receives the partitions. The thread that read one continues after {@code onCached}. */
  interface Listener {
    void onPartition(SliceReader.Partition partition, int owner, Runnable onCached);

    void onInputExhausted();
  }

  private final StageContext context;
  private final StageInput input;
  private final Listener listener;
  private final ReadOptions options;
  private final int memberCount;
  private final UnreadSlices unreadSlices;
  private final int initialSliceCount;
  private final OwnerSelector owners;
  private final long initialPartitionBytes;
  private int runningSliceCount;
  private int finishedSliceCount;
  private long producedBytes;

  PartitionProducer(
      StageContext context, StageInput input, InputListing listing, Listener listener) {
    this.context = context;
    this.input = input;
    this.listener = listener;
    options = ReadOptions.parse(context.getAssignment().getSpec().getInput().getOptionsMap());
    memberCount = context.getAssignment().getMembersCount();
    int member = context.getMemberIndex();
    double[] readBytes =
        IntStream.range(0, memberCount).mapToDouble(listing::getAssignedBytes).toArray();
    double[] capacities =
        context.getAssignment().getMembersList().stream()
            .mapToDouble(worker -> Math.max(1, worker.getThreadCount()))
            .toArray();
    double shareCount = readBytes[member] * memberCount / Math.max(1, listing.getTotalBytes());
    int partitionsPerMember =
        TuningSwitches.parse(context.getAssignment().getSpec())
            .getInt(
                InputListing.PARTITIONS_PER_WORKER,
                Math.max(PARTITIONS_PER_MEMBER, 2 * context.getThreadCount()));
    long sliceCount = Math.max(1, Math.round(partitionsPerMember * shareCount));
    List<List<FileRange>> slices = new ArrayList<>();
    listing.listRuns(member, sliceCount).forEach(run -> addSlices(run, slices));
    initialSliceCount = slices.size();
    unreadSlices = new UnreadSlices(context, listing, slices);
    List<String> names = listing.listFileNames();
    // The row groups of a few Parquet files fall to few members, whatever their byte ranges are.
    owners =
        names.size() < 4 * memberCount && names.getFirst().endsWith(".parquet")
            ? OwnerSelector.createScattering(capacities)
            : OwnerSelector.createBalancing(member, readBytes, capacities);
    initialPartitionBytes =
        listing.hasUnevenSplits()
            ? Math.max(
                listing.getMinSplitBytes(),
                listing.estimatePointBytes() / PARTITIONS_PER_MEMBER / memberCount)
            : MAX_PARTITION_BYTES;
  }

  /** Divides {@code run} wherever it skips a file that is on another machine. */
  private static void addSlices(List<FileRange> run, List<List<FileRange>> slices) {
    int start = 0;
    for (int end = 1; end <= run.size(); end++) {
      if (end == run.size() || run.get(end).getFileIndex() != run.get(end - 1).getFileIndex() + 1) {
        slices.add(run.subList(start, end));
        start = end;
      }
    }
  }

  /** Gives slices to the idle threads. */
  void startSlices() {
    while (runningSliceCount < context.getThreadCount()) {
      List<FileRange> slice = unreadSlices.pollSlice();
      if (slice == null) {
        break;
      }
      runningSliceCount++;
      resolveSplits(slice, new ArrayList<>());
    }
    if (runningSliceCount == 0 && unreadSlices.isExhausted()) {
      context.reportProgress(StageProgress.newBuilder().setFraction(1).build());
      listener.onInputExhausted();
    }
  }

  void onNeighborMessage(int neighbor, PointImportMessage message) {
    unreadSlices.onMessage(neighbor, message);
    startSlices();
  }

  private void resolveSplits(List<FileRange> slice, List<FileSplit> splits) {
    if (splits.size() == slice.size()) {
      readNextPartition(new SliceReader(slice.getFirst(), splits, options));
      return;
    }
    input.resolveRange(
        slice.get(splits.size()),
        split -> {
          splits.add(split.fileSplit());
          resolveSplits(slice, splits);
        });
  }

  private void readNextPartition(SliceReader reader) {
    // Growth keeps the partition count low when a file expands far more than estimated.
    long grownBytes = producedBytes * 2 / PARTITIONS_PER_MEMBER / memberCount;
    long maxBytes = Math.min(MAX_PARTITION_BYTES, Math.max(initialPartitionBytes, grownBytes));
    context.compute(
        "read points",
        () -> reader.readPartition(maxBytes),
        result ->
            result.ifPresentOrElse(
                partition -> emitPartition(partition, reader), this::finishSlice));
  }

  private void emitPartition(SliceReader.Partition partition, SliceReader reader) {
    long byteCount = partition.block().byteSize();
    producedBytes += byteCount;
    int owner = owners.chooseOwner(context.getMemberIndex(), byteCount);
    listener.onPartition(partition, owner, () -> readNextPartition(reader));
  }

  private void finishSlice() {
    double fraction = Math.min(1, (double) ++finishedSliceCount / initialSliceCount);
    context.reportProgress(StageProgress.newBuilder().setFraction(fraction).build());
    runningSliceCount--;
    startSlices();
  }
}
