package io.stagger.formats.edge;

import io.stagger.formats.QuoteSummary;
import io.stagger.formats.edge.DeclaredRowCounts.FileRows;

/** Adds the rows of {@code reader}, which reads a split of {@code fileName}, to {@code counts}. */
public record CountingReader(EdgeReader reader, String fileName, DeclaredRowCounts counts)
    implements EdgeReader {
  @Override
  public boolean read(EdgeBatch batch) {
    long earlierBadRowCount = batch.badRowCount;
    boolean hasRows = reader.read(batch);
    long maxId = batch.findMaxVertexId();
    // A file that exceeds its own declared order sets no limit for the files that continue it.
    long idLimit = maxId <= getDeclaredMaxId() ? getDeclaredMaxId() : Long.MAX_VALUE;
    counts.addRows(
        fileName,
        new FileRows(
            getDeclaredRowCount(),
            batch.count + batch.badRowCount - earlierBadRowCount,
            getDeclaredRowCount() > 0 ? idLimit : maxId));
    return hasRows;
  }

  @Override
  public long getDeclaredMaxId() {
    return reader.getDeclaredMaxId();
  }

  @Override
  public QuoteSummary getQuoteSummary() {
    return reader.getQuoteSummary();
  }

  @Override
  public long getDeclaredRowCount() {
    return reader.getDeclaredRowCount();
  }

  @Override
  public void close() {
    reader.close();
  }
}
