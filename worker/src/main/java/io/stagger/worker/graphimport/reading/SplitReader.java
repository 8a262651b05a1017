package io.stagger.worker.graphimport.reading;

import com.google.protobuf.UnsafeByteOperations;
import io.stagger.formats.IdSigns;
import io.stagger.formats.IdType;
import io.stagger.formats.SplitQuotes;
import io.stagger.formats.edge.CountingReader;
import io.stagger.formats.edge.DeclaredRowCounts;
import io.stagger.formats.edge.EdgeBatch;
import io.stagger.formats.edge.EdgeReader;
import io.stagger.worker.graphimport.proto.RowSummary;
import io.stagger.worker.input.InputSplit;
import io.stagger.worker.input.RowChecksums;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the file ranges of one split in order, and counts their rows. For one thread. */
public final class SplitReader implements AutoCloseable {
  private final List<InputSplit> ranges;
  private final RowFormat format;
  private final DeclaredRowCounts declaredCounts = new DeclaredRowCounts();
  private final SplitQuotes quotes = new SplitQuotes();
  private @Nullable EdgeReader reader;
  private int rangeIndex;
  private long rowCount;
  private long checksum;
  private long badRowCount;
  private long unmatchedRowCount;
  private IdSigns signs = IdSigns.NONE;

  public SplitReader(List<InputSplit> ranges, RowFormat format) {
    this.ranges = ranges;
    this.format = format;
  }

  /** Returns false after the last row. */
  public boolean readRows(EdgeBatch batch) {
    for (; rangeIndex < ranges.size(); rangeIndex++) {
      InputSplit range = ranges.get(rangeIndex);
      if (reader == null) {
        reader = openReader(range);
      }
      badRowCount -= batch.badRowCount;
      unmatchedRowCount -= batch.unmatchedRowCount;
      boolean hasRows = reader.read(batch);
      badRowCount += batch.badRowCount;
      unmatchedRowCount += batch.unmatchedRowCount;
      signs = signs.merge(batch.idSigns);
      if (hasRows) {
        rowCount += batch.count;
        checksum +=
            RowChecksums.sumGraphRows(batch, format.shape(), format.idType() == IdType.STRING);
        return true;
      }
      quotes.addSplit(range.fileIndex(), range.fileSplit().start(), reader.getQuoteSummary());
      close();
    }
    return false;
  }

  /** Returns the summary for {@link CheckedPhase}, around the task's own {@code content}. */
  public byte[] encodeSummary(byte[] content) {
    int inputIndex = ranges.getFirst().inputIndex();
    RowSummary.Builder summary =
        RowSummary.newBuilder()
            .setContent(UnsafeByteOperations.unsafeWrap(content))
            .putRowCounts(inputIndex, rowCount)
            .putUnmatchedRowCounts(inputIndex, unmatchedRowCount)
            .putChecksums(inputIndex, checksum)
            .setBadRowCount(badRowCount)
            .putIdSigns(inputIndex, signs.name());
    Arrays.stream(quotes.encodeSplits()).forEach(summary::addQuotes);
    declaredCounts
        .getRowsByFile()
        .forEach((name, rows) ->
            summary
                .addDeclaredRowsBuilder()
                .setFileName(name)
                .setDeclaredCount(rows.declaredCount())
                .setRowCount(rows.rowCount())
                .setMaxId(rows.maxId()));
    return summary.build().toByteArray();
  }

  @Override
  public void close() {
    EdgeReader open = reader;
    reader = null;
    if (open != null) {
      open.close();
    }
  }

  private EdgeReader openReader(InputSplit range) {
    EdgeReader opened =
        EdgeReader.open(range.fileSplit(), format.shape(), format.idType(), format.options());
    return format.shape().getIdCount() == 2
        ? new CountingReader(opened, range.fileSplit().file().name(), declaredCounts)
        : opened;
  }
}
