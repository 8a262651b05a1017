package io.stagger.worker.graphimport.reading;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.stagger.formats.IdSigns;
import io.stagger.formats.SplitQuotes;
import io.stagger.formats.edge.DeclaredRowCounts;
import io.stagger.worker.graphimport.proto.DeclaredRows;
import io.stagger.worker.graphimport.proto.RowSummary;
import io.stagger.worker.graphimport.proto.RowSummaryOrBuilder;
import io.stagger.worker.input.InputListing;
import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The first phase of a pipeline, with the input checks that need all splits. Its summaries come
 * from {@link SplitReader#encodeSummary}.
 *
 * @param planner returns the next step from the totals, whose content is the result of {@code
 *     phase}
 */
public record CheckedPhase(Phase phase, InputListing listing, Function<RowSummary, Step> planner)
    implements Phase {
  public static RowSummary decodeSummary(byte[] encoded) {
    try {
      return RowSummary.parseFrom(encoded);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("malformed row summary", e);
    }
  }

  @Override
  public String getName() {
    return phase.getName();
  }

  @Override
  public int getTaskCount() {
    return phase.getTaskCount();
  }

  @Override
  public List<InputRange> listInputs(int task) {
    return List.of();
  }

  @Override
  public boolean expectsAllPairs() {
    return phase.expectsAllPairs();
  }

  @Override
  public byte[] runTask(int task, TaskContext context) {
    return phase.runTask(task, context);
  }

  @Override
  public byte[] reduceSummaries(List<byte[]> encodedSummaries) {
    List<RowSummary> summaries =
        encodedSummaries.stream().map(CheckedPhase::decodeSummary).toList();
    RowSummary.Builder totals = RowSummary.newBuilder();
    for (RowSummary summary : summaries) {
      summary
          .getRowCountsMap()
          .forEach((input, count) ->
              totals.putRowCounts(input, totals.getRowCountsOrDefault(input, 0) + count));
      summary
          .getUnmatchedRowCountsMap()
          .forEach((input, count) ->
              totals.putUnmatchedRowCounts(
                  input, totals.getUnmatchedRowCountsOrDefault(input, 0) + count));
      summary
          .getChecksumsMap()
          .forEach((input, checksum) ->
              totals.putChecksums(input, totals.getChecksumsOrDefault(input, 0) + checksum));
      totals.setBadRowCount(totals.getBadRowCount() + summary.getBadRowCount());
      summary
          .getIdSignsMap()
          .forEach((input, signs) ->
              totals.putIdSigns(
                  input, getIdSigns(totals, input).merge(IdSigns.valueOf(signs)).name()));
    }
    checkQuotes(summaries);
    checkDeclaredCounts(summaries);
    listing.getReadOptions(0).checkBadRowCount(totals.getBadRowCount());
    byte[] result =
        phase.reduceSummaries(
            summaries.stream().map(summary -> summary.getContent().toByteArray()).toList());
    return totals.setContent(UnsafeByteOperations.unsafeWrap(result)).build().toByteArray();
  }

  @Override
  public Step planNextStep(byte[] result) {
    return planner.apply(decodeSummary(result));
  }

  public static IdSigns getIdSigns(RowSummaryOrBuilder rows, int input) {
    return IdSigns.valueOf(rows.getIdSignsOrDefault(input, IdSigns.NONE.name()));
  }

  private void checkQuotes(List<RowSummary> summaries) {
    Map<Integer, SplitQuotes> quotesByInput = new TreeMap<>();
    for (RowSummary summary : summaries) {
      int input = summary.getRowCountsMap().keySet().iterator().next();
      quotesByInput
          .computeIfAbsent(input, _ -> new SplitQuotes())
          .addSplits(summary.getQuotesList().stream().mapToLong(Long::longValue).toArray());
    }
    quotesByInput.forEach((input, quotes) ->
        quotes.checkFiles(listing.listFileNames(input)::get, listing.getReadOptions(input)));
  }

  private static void checkDeclaredCounts(List<RowSummary> summaries) {
    DeclaredRowCounts counts = new DeclaredRowCounts();
    for (RowSummary summary : summaries) {
      for (DeclaredRows rows : summary.getDeclaredRowsList()) {
        counts.addRows(
            rows.getFileName(),
            new DeclaredRowCounts.FileRows(
                rows.getDeclaredCount(), rows.getRowCount(), rows.getMaxId()));
      }
    }
    counts.checkComplete();
  }
}
