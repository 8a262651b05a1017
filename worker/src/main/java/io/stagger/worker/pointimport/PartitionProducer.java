package io.stagger.worker.pointimport;

import io.stagger.formats.ReadOptions;
import io.stagger.formats.SplitQuotes;
import io.stagger.formats.edge.DeclaredRowCounts;
import io.stagger.formats.file.FileFormat;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.point.EmptyRows;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageProgress;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.input.InputListing;
import io.stagger.worker.input.StageInput;
import io.stagger.worker.input.proto.FileRange;
import io.stagger.worker.pointimport.proto.FileRowCount;
import io.stagger.worker.pointimport.proto.ImportedPartition;
import io.stagger.worker.pointimport.proto.PointImportMessage;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.TaskExecutor.Priority;
import io.stagger.worker.stage.StageControl;
import io.stagger.worker.stage.TuningSwitches;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Reads one worker's share of the input as partitions, on all its threads, and chooses their
 * owners.
 */
final class PartitionProducer implements PartitionRereader.Source {
  static final int PARTITIONS_PER_WORKER = 16;
  private static final long MAX_PARTITION_BYTES = 48 << 20;

  /** A partition is one message, and the probes of its slow link wait behind it. */
  private static final long MAX_RESTRICTED_PARTITION_BYTES = 2 << 20;

  /**
   * For each thread. Streaming holds several at once, and frees them only by garbage collection.
   */
  private static final int MIN_PARTITIONS_IN_MEMORY = 16;

  /** Receives the partitions. The thread that read one continues after {@code onAccepted}. */
  interface Listener {
    void onPartition(RunReader.Partition partition, int owner, Runnable onAccepted);

    /** No run is being read. {@code isExhausted} is true once, when none can follow. */
    void onIdle(boolean isExhausted);
  }

  private final TaskExecutor executor;
  private final StageControl control;
  private final Consumer<AutoCloseable> closeAfterAttempt;
  private final int localWorker;
  private final StageInput input;
  private final InputListing listing;
  private final long maxPartitionBytes;
  private final Listener listener;
  private final ReadOptions options;
  private final int workerCount;
  private final UnreadRuns unreadRuns;
  private final int initialRunCount;
  private final OwnerSelector owners;
  private final long initialPartitionBytes;
  private int activeRunCount;
  private int finishedRunCount;
  private long producedBytes;
  private long badRowCount;
  private final DeclaredRowCounts rowCounts = new DeclaredRowCounts();
  private final SplitQuotes quotes = new SplitQuotes();
  private final EmptyRows emptyRows = new EmptyRows();

  PartitionProducer(
      StageAssignment assignment,
      int localWorker,
      TaskExecutor executor,
      StageControl control,
      Consumer<AutoCloseable> closeAfterAttempt,
      Channel<PointImportMessage> channel,
      StageInput input,
      InputListing listing,
      Listener listener) {
    this.localWorker = localWorker;
    this.executor = executor;
    this.control = control;
    this.closeAfterAttempt = closeAfterAttempt;
    this.input = input;
    this.listing = listing;
    long memoryBytes = assignment.getMembers(localWorker).getMemoryBytes();
    Predicate<WorkerInfo> isRestricted =
        info -> assignment.getRestrictedIncarnationsList().contains(info.getIncarnation());
    maxPartitionBytes =
        Math.min(
            isRestricted.test(assignment.getMembers(localWorker))
                ? MAX_RESTRICTED_PARTITION_BYTES
                : MAX_PARTITION_BYTES,
            memoryBytes / executor.getThreadCount() / MIN_PARTITIONS_IN_MEMORY);
    this.listener = listener;
    options = listing.getReadOptions(0).withCosineMetric(hasCosineMetric(assignment.getSpec()));
    workerCount = assignment.getMembersCount();
    double[] readBytes =
        IntStream.range(0, workerCount).mapToDouble(listing::getAssignedBytes).toArray();
    double[] capacities =
        assignment.getMembersList().stream()
            .mapToDouble(info -> isRestricted.test(info) ? 0 : Math.max(1, info.getThreadCount()))
            .toArray();
    double shareCount = readBytes[localWorker] * workerCount / Math.max(1, listing.getTotalBytes());
    int partitionsPerWorker =
        TuningSwitches.parse(assignment.getSpec())
            .getInt(
                InputListing.PARTITIONS_PER_WORKER,
                Math.max(PARTITIONS_PER_WORKER, 2 * executor.getThreadCount()));
    long runCount = Math.max(1, Math.round(partitionsPerWorker * shareCount));
    List<List<FileRange>> runs = listing.listRuns(localWorker, runCount);
    initialRunCount = runs.size();
    unreadRuns = new UnreadRuns(assignment, localWorker, channel, listing, runs);
    List<String> names = listing.listFileNames();
    // The row groups of a few files fall to few workers, whatever their byte ranges are.
    owners =
        capacities[localWorker] == 0
                || (names.size() < 4 * workerCount && hasRowGroups(names.getFirst()))
            ? OwnerSelector.createScattering(capacities)
            : OwnerSelector.createBalancing(localWorker, readBytes, capacities);
    initialPartitionBytes =
        listing.hasUnevenSplits()
            ? Math.max(
                listing.getMinSplitBytes(),
                listing.estimatePointBytes() / PARTITIONS_PER_WORKER / workerCount)
            : MAX_PARTITION_BYTES;
  }

  /** Returns whether the format itself compresses the rows, as Parquet does. */
  private static boolean hasRowGroups(String fileName) {
    return FileFormat.isEncoded(fileName) && !FileFormat.hasCompressionSuffix(fileName);
  }

  /** Gives runs to the idle threads. */
  void startRuns() {
    while (activeRunCount < executor.getThreadCount()) {
      List<FileRange> run = unreadRuns.pollRun();
      if (run == null) {
        break;
      }
      activeRunCount++;
      openReader(run, new ArrayList<>(), this::readNextPartition);
    }
    if (activeRunCount == 0) {
      listener.onIdle(unreadRuns.isExhausted());
    }
  }

  void onNeighborMessage(int neighbor, PointImportMessage message) {
    unreadRuns.onMessage(neighbor, message);
    startRuns();
  }

  @Override
  public boolean canRead(int worker, ImportedPartition partition) {
    return partition.getRunList().stream().allMatch(range -> listing.canRead(worker, range));
  }

  @Override
  public void rereadPartition(ImportedPartition partition, Consumer<MemorySegment> onContent) {
    openReader(
        partition.getRunList(),
        new ArrayList<>(),
        reader ->
            executor.submitTask(
                Priority.NORMAL,
                "read points",
                () -> reader.rereadPartition(partition),
                onContent));
  }

  private void openReader(
      List<FileRange> run, List<FileSplit> splits, Consumer<RunReader> onOpened) {
    if (splits.size() == run.size()) {
      RunReader reader = new RunReader(run, splits, options);
      closeAfterAttempt.accept(reader);
      onOpened.accept(reader);
      return;
    }
    input.resolveRange(
        run.get(splits.size()),
        split -> {
          splits.add(split.fileSplit());
          openReader(run, splits, onOpened);
        });
  }

  private void readNextPartition(RunReader reader) {
    // Growth keeps the partition count low when a file expands far more than estimated.
    long grownBytes = producedBytes * 2 / PARTITIONS_PER_WORKER / workerCount;
    long maxBytes = Math.min(maxPartitionBytes, Math.max(initialPartitionBytes, grownBytes));
    executor.submitTask(
        Priority.NORMAL,
        "read points",
        () -> reader.readPartition(maxBytes),
        result ->
            result.ifPresentOrElse(
                partition -> emitPartition(partition, reader), () -> finishRun(reader)));
  }

  private void emitPartition(RunReader.Partition partition, RunReader reader) {
    long byteCount = partition.block().byteSize();
    producedBytes += byteCount;
    int owner = owners.chooseOwner(localWorker, byteCount);
    listener.onPartition(partition, owner, () -> readNextPartition(reader));
  }

  long getBadRowCount() {
    return badRowCount;
  }

  List<FileRowCount> listFileRowCounts() {
    return rowCounts.getRowsByFile().entrySet().stream()
        .map(entry ->
            FileRowCount.newBuilder()
                .setFileName(entry.getKey())
                .setDeclaredCount(entry.getValue().declaredCount())
                .setRowCount(entry.getValue().rowCount())
                .build())
        .toList();
  }

  List<Long> encodeSplitQuotes() {
    return Arrays.stream(quotes.encodeSplits()).boxed().toList();
  }

  List<Long> encodeEmptyRows() {
    return emptyRows.encodePositions();
  }

  private void finishRun(RunReader reader) {
    reader.addRowCounts(rowCounts);
    reader.addQuotes(quotes);
    emptyRows.addPositions(reader.encodeEmptyRows());
    badRowCount += reader.getBadRowCount();
    double fraction = Math.min(1, (double) ++finishedRunCount / initialRunCount);
    control.reportProgress(StageProgress.newBuilder().setFraction(fraction).build());
    activeRunCount--;
    startRuns();
  }

  private static boolean hasCosineMetric(JobSpec job) {
    return List.of("kmeans", "assign").contains(job.getAlgorithm())
        && !job.containsAttachments("jar")
        && job.getParametersOrDefault("metric", "").equals("cosine");
  }
}
