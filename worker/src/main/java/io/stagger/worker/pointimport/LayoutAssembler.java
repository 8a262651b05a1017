package io.stagger.worker.pointimport;

import io.stagger.api.StaggerException;
import io.stagger.api.points.ExponentRange;
import io.stagger.api.points.PointDataset;
import io.stagger.formats.IdSigns;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.SplitQuotes;
import io.stagger.formats.edge.DeclaredRowCounts;
import io.stagger.formats.edge.DeclaredRowCounts.FileRows;
import io.stagger.formats.point.EmptyRows;
import io.stagger.formats.point.PointSchema;
import io.stagger.transport.proto.Manifest;
import io.stagger.worker.input.InputListing;
import io.stagger.worker.input.RowChecksums;
import io.stagger.worker.pointimport.proto.FileRowCount;
import io.stagger.worker.pointimport.proto.ImportedPartition;
import io.stagger.worker.pointimport.proto.PartitionReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Orders the partitions of all workers by row, and checks that they form one dataset. */
record LayoutAssembler(String location, InputListing listing) {
  private static PointSchema getSchema(ImportedPartition partition) {
    return new PointSchema(partition.getDimensionCount(), partition.getColumnLengthsList());
  }

  Manifest createManifest(PartitionReport report, long sequence) {
    List<String> fileNames = listing.listFileNames();
    ReadOptions options = listing.getReadOptions(0);
    SplitQuotes quotes = new SplitQuotes();
    quotes.addSplits(report.getSplitQuotesList().stream().mapToLong(Long::longValue).toArray());
    quotes.checkFiles(fileNames::get, options);
    EmptyRows emptyRows = new EmptyRows();
    emptyRows.addPositions(report.getEmptyRowsList());
    emptyRows.checkOrder(fileNames::get);
    long badRowCount = report.getBadRowCountsList().stream().mapToLong(Long::longValue).sum();
    options.checkBadRowCount(badRowCount);
    DeclaredRowCounts rowCounts = new DeclaredRowCounts();
    for (FileRowCount file : report.getFileRowCountsList()) {
      rowCounts.addRows(
          file.getFileName(), new FileRows(file.getDeclaredCount(), file.getRowCount()));
    }
    rowCounts.checkComplete();
    List<ImportedPartition> ordered = new ArrayList<>(report.getPartitionsList());
    if (ordered.isEmpty()) {
      throw StaggerException.invalidInput(
          "the input %s is empty: it has no points".formatted(location));
    }
    ordered.sort(
        Comparator.comparing(
                (ImportedPartition partition) -> partition.getRun(0), InputListing.RANGE_ORDER)
            .thenComparingLong(ImportedPartition::getFirstRunRow));
    ImportedPartition reference = ordered.getFirst();
    ExponentRange range = ExponentRange.EMPTY;
    long pointCount = 0;
    long checksum = 0;
    IdSigns idSigns = IdSigns.NONE;
    for (ImportedPartition partition : ordered) {
      getSchema(partition)
          .checkCompatible(
              fileNames.get(partition.getFileIndex()),
              getSchema(reference),
              fileNames.get(reference.getFileIndex()));
      if (getSchema(partition).isMoreSpecificThan(getSchema(reference))) {
        reference = partition;
      }
      range =
          range.union(new ExponentRange(partition.getMinExponent(), partition.getMaxExponent()));
      pointCount += partition.getRowCount();
      checksum =
          RowChecksums.concatenatePoints(
              checksum, partition.getRowChecksum(), partition.getRowCount());
      idSigns = idSigns.merge(IdSigns.valueOf(partition.getIdSigns()));
    }
    Manifest.Builder manifest =
        PointLayout.createManifest(
            new PointDataset(
                pointCount,
                reference.getDimensionCount(),
                range,
                ordered.stream().allMatch(ImportedPartition::getIsFloat16)),
            idSigns,
            ordered.stream().map(ImportedPartition::getRowCount).toList(),
            ordered.stream().map(ImportedPartition::getBlock).toList())
            .toBuilder();
    long idBytes = ordered.stream().mapToLong(ImportedPartition::getEncodedIdBytes).sum();
    manifest.getSummaryBuilder().putMetrics("encodedIdBytes", (double) idBytes);
    manifest.getSummaryBuilder().putAllSchemas(listing.describeSchemas());
    if (options.maxBadRowCount() > 0) {
      manifest.getSummaryBuilder().putMetrics("badRowCount", (double) badRowCount);
    }
    return manifest
        .mergeSummary(listing.describeChecksums(Map.of(0, checksum)))
        .setSequence(sequence)
        .build();
  }
}
