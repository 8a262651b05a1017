package io.stagger.worker.graphimport.join;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.api.StaggerException;
import io.stagger.api.graph.VertexIds;
import io.stagger.formats.IdSigns;
import io.stagger.worker.graphimport.proto.MatchStatistics;
import io.stagger.worker.graphimport.proto.MatchSummary;
import io.stagger.worker.graphimport.proto.RowSummary;
import io.stagger.worker.graphimport.reading.CheckedPhase;
import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Matches the values and vertices of one bucket. It writes each value with its vertex's local index
 * to the partition of the vertex's unit, in the output whose index is that of its input.
 */
record MatchValuesPhase(JoinPlan plan, RowSummary rows, IdSigns graphSigns) implements Phase {
  static final String NAME = "match values";

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public int getTaskCount() {
    return plan.bucketCount();
  }

  /** The values of each input, then the vertices. */
  @Override
  public List<InputRange> listInputs(int task) {
    List<InputRange> ranges = new ArrayList<>();
    for (int input = 0; input < plan.inputs().size(); input++) {
      ranges.add(InputRange.ofPartition(ReadValuesPhase.NAME, input, task));
    }
    ranges.add(InputRange.ofPartition(ReadIdsPhase.NAME, 0, task));
    return ranges;
  }

  @Override
  public byte[] runTask(int task, TaskContext context) {
    MatchSummary.Builder summary = MatchSummary.newBuilder();
    for (int input = 0; input < plan.inputs().size(); input++) {
      summary.addInputs(matchInput(input, context));
    }
    return summary.build().toByteArray();
  }

  @Override
  public byte[] reduceSummaries(List<byte[]> encodedSummaries) {
    List<MatchSummary> summaries =
        encodedSummaries.stream().map(MatchValuesPhase::decodeSummary).toList();
    MatchSummary.Builder totals = MatchSummary.newBuilder();
    for (int index = 0; index < plan.inputs().size(); index++) {
      int input = index;
      List<MatchStatistics> parts =
          summaries.stream().map(summary -> summary.getInputs(input)).toList();
      totals
          .addInputsBuilder()
          .setSum(parts.stream().mapToDouble(MatchStatistics::getSum).sum())
          .setMin(parts.stream().mapToDouble(MatchStatistics::getMin).min().orElseThrow())
          .setMatchedCount(parts.stream().mapToLong(MatchStatistics::getMatchedCount).sum())
          .setUnmatchedCount(
              rows.getUnmatchedRowCountsOrDefault(input, 0)
                  + parts.stream().mapToLong(MatchStatistics::getUnmatchedCount).sum());
    }
    return totals.build().toByteArray();
  }

  @Override
  public Step planNextStep(byte[] result) {
    MatchSummary totals = decodeSummary(result);
    Map<String, Double> metrics = new TreeMap<>();
    for (int input = 0; input < plan.inputs().size(); input++) {
      String name = plan.inputs().get(input).name();
      MatchStatistics statistics = totals.getInputs(input);
      metrics.put(name + ".sum", statistics.getSum());
      metrics.put(name + ".matchedCount", (double) statistics.getMatchedCount());
      metrics.put(name + ".unmatchedCount", (double) statistics.getUnmatchedCount());
      if (statistics.getMatchedCount() > 0) {
        metrics.put(name + ".min", statistics.getMin());
      }
    }
    return new StoreValuesPhase(plan, metrics);
  }

  private MatchStatistics matchInput(int input, TaskContext context) {
    JoinPlan.Input description = plan.inputs().get(input);
    IdSigns rowSigns = CheckedPhase.getIdSigns(rows, input);
    // The bits of -1 are also those of 2^64 - 1, so such ids match only if both have one meaning.
    IdSigns signs = description.ignoresUnmatchedIds() ? rowSigns : rowSigns.merge(graphSigns);
    boolean skipsHighIds = graphSigns != IdSigns.NONE && signs != graphSigns;
    ValueTable table = new ValueTable(context.getPieces(input));
    if (table.getDuplicateRow() != ValueTable.NO_ROW) {
      throw StaggerException.invalidInput(
          "the %s input has %d rows for id %s, expected at most 1"
              .formatted(
                  description.name(),
                  table.countEqualRows(table.getDuplicateRow()),
                  formatId(table.copyId(table.getDuplicateRow()), signs)));
    }
    PartitionedWriter writer = new PartitionedWriter(context, input, plan.graph().getUnitCount());
    DoubleSummaryStatistics matched = new DoubleSummaryStatistics();
    for (Piece piece : context.getPieces(plan.inputs().size())) {
      byte[] bytes = piece.bytes();
      int end = piece.offset() + piece.length();
      for (int offset = piece.offset(); offset < end; offset = IdRecords.getEnd(bytes, offset)) {
        if (skipsHighIds && IdRecords.getIntegerId(bytes, offset) < 0) {
          continue;
        }
        int row = table.matchRow(bytes, offset);
        if (row != ValueTable.NO_ROW) {
          writer.addIndex(
              piece.task(), (int) IdRecords.getPayload(bytes, offset), table.getPayload(row));
          matched.accept(Double.longBitsToDouble(table.getPayload(row)));
        }
      }
    }
    writer.flushPieces();
    if (table.countUnmatchedRows() > 0 && !description.ignoresUnmatchedIds()) {
      throw StaggerException.invalidInput(
          "the id '%s' of the %s input is not in the graph; spell it as the edges do, add it with --vertices, or pass %s to drop the values of such ids"
              .formatted(
                  formatId(table.copyId(table.findUnmatchedRow()), signs),
                  description.name(),
                  description.ignoringOption()));
    }
    return MatchStatistics.newBuilder()
        .setSum(matched.getSum())
        .setMin(matched.getMin())
        .setMatchedCount(matched.getCount())
        .setUnmatchedCount(table.countUnmatchedRows())
        .build();
  }

  private String formatId(byte[] id, IdSigns signs) {
    return plan.graph().textIds()
        ? "%.200s".formatted(new String(id, UTF_8).replaceAll("\\p{Cc}", "?"))
        : new VertexIds.Numeric(
                new long[] {(long) IdRecords.INT64.get(id, 0)}, signs == IdSigns.UNSIGNED)
            .formatId(0);
  }

  private static MatchSummary decodeSummary(byte[] encoded) {
    try {
      return MatchSummary.parseFrom(encoded);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("malformed match summary", e);
    }
  }
}
