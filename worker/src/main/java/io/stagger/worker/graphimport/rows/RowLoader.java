package io.stagger.worker.graphimport.rows;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.formats.IdSigns;
import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.SplitQuotes;
import io.stagger.formats.edge.CountingReader;
import io.stagger.formats.edge.DeclaredRowCounts;
import io.stagger.formats.edge.DeclaredRowCounts.FileRows;
import io.stagger.formats.edge.EdgeBatch;
import io.stagger.formats.edge.EdgeReader;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.FileSplit;
import io.stagger.worker.graphimport.ids.IdDictionary;
import io.stagger.worker.graphimport.ids.IdSegment;
import io.stagger.worker.graphimport.ids.OrderHints;
import io.stagger.worker.input.InputListing;
import io.stagger.worker.input.InputSplit;
import io.stagger.worker.input.StageInput;
import io.stagger.worker.runtime.shuffle.Packet;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Parses splits for one thread until none is left. A thread that has to read far more than its
 * share, such as one compressed file, distributes the excess rows over all threads as it reads
 * them.
 */
public final class RowLoader {
  private static final int MAX_TASK_ROW_COUNT = 1 << 18;
  private static final int MAX_SHARE_FACTOR = 2;
  private static final List<IdSigns> SIGNS = List.of(IdSigns.values());

  /**
   * How to parse one of the stage's inputs.
   *
   * @param hints if present, gets the input's rows, whose ids then do not become vertices
   */
  public record RowFormat(
      RowShape shape, IdType idType, ReadOptions options, Optional<OrderHints> hints) {
    public RowFormat(RowShape shape, IdType idType, ReadOptions options) {
      this(shape, idType, options, Optional.empty());
    }
  }

  private final ShuffleThread thread;

  private final StageInput input;
  private final InputListing listing;
  private final List<RowFormat> formats;
  private final long shareBytes;

  /** Equal on all threads. If false, no thread waits for the others before it indexes its ids. */
  private final boolean distributesRows;

  private final List<List<RowChunk>> chunksByInput = new ArrayList<>();
  private final IdDictionary dictionary;
  private final EdgeBatch batch = new EdgeBatch();
  private final int[] runBuffer = new int[EdgeBatch.CAPACITY];
  private final CompletableFuture<Void> exhausted = new CompletableFuture<>();
  private final CancellableReader reader;
  private final LocalitySample sample;
  private final DeclaredRowCounts edgeCounts = new DeclaredRowCounts();
  private final List<SplitQuotes> quotesByInput;
  private final long[] unmatchedRowCounts;
  private long claimedBytes;
  private long rowCount;

  private int nextTargetThread;

  public RowLoader(
      ShuffleThread thread,
      StageInput input,
      InputListing listing,
      List<RowFormat> formats,
      IdDictionary dictionary,
      CancellableReader reader) {
    this.thread = thread;
    this.input = input;
    this.listing = listing;
    this.formats = formats;
    this.dictionary = dictionary;
    this.reader = reader;
    sample = new LocalitySample(thread, formats.getFirst().idType == IdType.STRING);
    shareBytes = Math.max(1, listing.getTotalBytes() / thread.getShuffle().getThreadCount());
    distributesRows = listing.computeMaxThreadBytes() > MAX_SHARE_FACTOR * shareBytes;
    formats.forEach(_ -> chunksByInput.add(new ArrayList<>()));
    quotesByInput = formats.stream().map(_ -> new SplitQuotes()).toList();
    unmatchedRowCounts = new long[formats.size()];
    nextTargetThread = thread.getIndex();
  }

  /** Loads this thread's rows. This is a collective operation. */
  public CompletableFuture<ThreadRows> loadRows() {
    long startNanos = thread.getComputeNanos();
    requestSplit();
    return exhausted.thenCompose(_ -> {
      long parseNanos = thread.getComputeNanos() - startNanos;
      CompletableFuture<?> filled =
          distributesRows
              ? thread.computeAfter(
                  thread.allToAll(List.of()), "receive rows", this::addReceivedRows)
              : exhausted;
      return filled.thenCompose(_ -> indexRows(parseNanos));
    });
  }

  private CompletableFuture<ThreadRows> indexRows(long parseNanos) {
    thread.fuseNextOperations(3);
    thread.shareSpeed(rowCount, parseNanos);
    CompletableFuture<Double> locality = sample.measureLocality();
    ColumnWriter summary =
        new ColumnWriter()
            .writeLong(RowChunk.countEdges(chunksByInput.getFirst()))
            .writeLong(batch.badRowCount)
            .writeInt(SIGNS.indexOf(batch.idSigns));
    writeEdgeCounts(summary);
    quotesByInput.forEach(quotes -> summary.writeLongs(quotes.encodeSplits()));
    CompletableFuture<List<Packet>> summaries = thread.allGather(summary.toBuffer());
    CompletableFuture<IdSegment> ids = dictionary.sortSharedIds(thread);
    return CompletableFuture.allOf(summaries, locality, thread.awaitSpeeds())
        .thenApply(_ -> mergeSummaries(summaries.join(), ids, locality.join()));
  }

  private ThreadRows mergeSummaries(
      List<Packet> summaries, CompletableFuture<IdSegment> ids, double locality) {
    long edgeRowCount = 0;
    long badRowCount = 0;
    IdSigns signs = IdSigns.NONE;
    DeclaredRowCounts allEdgeCounts = new DeclaredRowCounts();
    List<ColumnReader> readers =
        summaries.stream().map(summary -> new ColumnReader(summary.content())).toList();
    for (ColumnReader columns : readers) {
      edgeRowCount += columns.readLong();
      badRowCount += columns.readLong();
      signs = signs.merge(SIGNS.get(columns.readInt()));
      readEdgeCounts(columns, allEdgeCounts);
    }
    // No import completes without this thread, so the others need not decode every split.
    if (thread.getIndex() == 0) {
      checkQuotes(readers);
    }
    allEdgeCounts.checkComplete();
    formats.getFirst().options().checkBadRowCount(badRowCount);
    return new ThreadRows(
        ids,
        chunksByInput,
        signs,
        edgeRowCount,
        badRowCount,
        LongStream.of(unmatchedRowCounts).boxed().toList(),
        locality);
  }

  private void checkQuotes(List<ColumnReader> summaries) {
    for (int index = 0; index < formats.size(); index++) {
      int inputIndex = index;
      SplitQuotes quotes = new SplitQuotes();
      summaries.forEach(summary -> quotes.addSplits(summary.readLongs()));
      quotes.checkFiles(
          fileIndex -> listing.listFileNames(inputIndex).get(fileIndex),
          formats.get(index).options);
    }
  }

  private void writeEdgeCounts(ColumnWriter summary) {
    summary.writeInt(edgeCounts.getRowsByFile().size());
    edgeCounts
        .getRowsByFile()
        .forEach((name, rows) ->
            summary
                .writeInts(name.chars().toArray())
                .writeLong(rows.declaredCount())
                .writeLong(rows.rowCount())
                .writeLong(rows.maxId()));
  }

  private static void readEdgeCounts(ColumnReader summary, DeclaredRowCounts counts) {
    for (int fileCount = summary.readInt(); fileCount > 0; fileCount--) {
      int[] name = summary.readInts();
      counts.addRows(
          new String(name, 0, name.length),
          new FileRows(summary.readLong(), summary.readLong(), summary.readLong()));
    }
  }

  private void requestSplit() {
    thread.reportProgress(0.5 * Math.min(1, (double) claimedBytes / shareBytes));
    input.requestSplit(
        split -> {
          claimedBytes += split.fileSplit().end() - split.fileSplit().start();
          submitParseTask(split);
        },
        () -> exhausted.complete(null));
  }

  private void submitParseTask(InputSplit split) {
    List<Packet> packets = new ArrayList<>();

    thread.failJobOnError(
        thread
            .compute("parse", () -> parseRows(split, packets))
            .thenCompose(hasMoreRows ->
                thread
                    .sendAhead(packets)
                    .thenRun(hasMoreRows ? () -> submitParseTask(split) : this::requestSplit)));
  }

  /** Parses a bounded number of rows, and returns whether {@code split} may have more. */
  private boolean parseRows(InputSplit split, List<Packet> packets) {
    RowFormat format = formats.get(split.inputIndex());
    for (long limit = rowCount + MAX_TASK_ROW_COUNT; rowCount < limit; rowCount += batch.count) {
      batch.unmatchedRowCount = 0;
      boolean hasRows =
          reader.readBatch(() -> openReader(split), batch, opened -> addQuotes(split, opened));
      unmatchedRowCounts[split.inputIndex()] += batch.unmatchedRowCount;
      format.hints.ifPresent(hints -> hints.addUnmatchedRows(batch.unmatchedRowCount));
      if (!hasRows) {
        return false;
      }
      RowBatch rows =
          RowBatch.wrap(split.inputIndex(), batch, format.shape, format.idType, runBuffer);
      boolean exceedsShare = distributesRows && claimedBytes > MAX_SHARE_FACTOR * shareBytes;
      if (exceedsShare) {
        nextTargetThread = (nextTargetThread + 1) % thread.getShuffle().getThreadCount();
        packets.add(new Packet(nextTargetThread, rows.encode()));
      } else {
        addRows(split.fileSplit(), rows);
      }
    }
    return true;
  }

  private void addQuotes(InputSplit split, EdgeReader opened) {
    quotesByInput
        .get(split.inputIndex())
        .addSplit(split.fileIndex(), split.fileSplit().start(), opened.getQuoteSummary());
  }

  private EdgeReader openReader(InputSplit split) {
    RowFormat format = formats.get(split.inputIndex());
    EdgeReader opened =
        EdgeReader.open(split.fileSplit(), format.shape, format.idType, format.options);
    return format.shape.getIdCount() == 2
        ? new CountingReader(opened, split.fileSplit().file().name(), edgeCounts)
        : opened;
  }

  /** {@code split} is null for rows that another thread has read. */
  private void addRows(@Nullable FileSplit split, RowBatch rows) {
    Optional<OrderHints> hints = formats.get(rows.inputIndex()).hints;
    if (hints.isPresent()) {
      hints.get().addRows(split, rows.sources(), rows.values());
      return;
    }
    sample.addRows(rows);
    chunksByInput.get(rows.inputIndex()).add(rows.addTo(dictionary));
  }

  private IdDictionary addReceivedRows(List<Packet> receivedRows) {
    for (Packet packet : receivedRows) {
      addRows(null, RowBatch.decode(packet.content()));
    }
    return dictionary;
  }
}
