package io.stagger.worker.graphimport.phases;

import io.stagger.api.graph.VertexIds;
import io.stagger.worker.dataset.GraphBlockWriter;
import io.stagger.worker.dataset.StoredGraphMetadata;
import io.stagger.worker.graphimport.ImportSettings;
import io.stagger.worker.graphimport.pieces.PageCodec;
import io.stagger.worker.graphimport.pieces.PieceReader;
import io.stagger.worker.graphimport.pieces.PieceWriter;
import io.stagger.worker.graphimport.pieces.ScratchPool;
import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Encodes the slices of one unit as its block, and counts the edges that the cut divides. */
final class BuildPhase implements Phase {
  private final RangePlan plan;
  private final ImportSettings settings;
  private final RangePages pages;
  private final int[] storedPageFlags;
  private final UnitCut cut;
  private final Map<String, Double> metrics;
  private final ScratchPool<UnitReader> readers = new ScratchPool<>(UnitReader::new);
  private final ScratchPool<GraphBlockWriter> writers = new ScratchPool<>(GraphBlockWriter::new);

  BuildPhase(
      RangePlan plan,
      RangePages pages,
      int[] storedPageFlags,
      UnitCut cut,
      Map<String, Double> metrics) {
    this.plan = plan;
    this.pages = pages;
    this.storedPageFlags = storedPageFlags;
    this.cut = cut;
    this.metrics = metrics;
    settings = plan.getSettings();
  }

  @Override
  public String getName() {
    return "build";
  }

  @Override
  public int getTaskCount() {
    return cut.getUnitCount();
  }

  /** The slices, then the table, the far numbers and the pages of each of their ranges. */
  @Override
  public List<InputRange> listInputs(int task) {
    List<InputRange> inputs = new ArrayList<>(cut.listSlices(task));
    for (int range = cut.firstRanges()[task]; range < cut.getEndRange(task); range++) {
      inputs.add(InputRange.ofTask(ResolvePhase.NAME, ResolvePhase.VERTEX_BY_NUMBER, range));
      inputs.add(InputRange.ofTask(CollectPhase.NAME, CollectPhase.FAR_NUMBERS, range));
      inputs.addAll(listPageInputs(range));
    }
    return inputs;
  }

  @Override
  public long[] listPartitionWeights() {
    return cut.workByUnit().clone();
  }

  @Override
  public byte[] runTask(int task, TaskContext context) {
    return writers.useObject(writer -> {
      VertexIds ids = readers.useObject(reader -> readUnit(task, reader, writer, context));
      return storeUnit(task, ids, writer, context);
    });
  }

  @Override
  public byte[] reduceSummaries(List<byte[]> summaries) {
    long[] sums = new long[3];
    for (byte[] summary : summaries) {
      long[] counts = new PieceReader(summary).readLongArray();
      Arrays.setAll(sums, index -> sums[index] + counts[index]);
    }
    return new PieceWriter().writeLongArray(sums).toByteArray();
  }

  @Override
  public Step planNextStep(byte[] result) {
    long[] sums = new PieceReader(result).readLongArray();
    double edgeCount = (double) Math.max(1, plan.edgeCount());
    Map<String, Double> finalMetrics = new HashMap<>(metrics);
    finalMetrics.put("farRowCount", (double) sums[0]);
    finalMetrics.put("partitionCutFraction", sums[1] / edgeCount);
    finalMetrics.put("edgeCutFraction", sums[2] / edgeCount);
    StoredGraphMetadata metadata =
        new StoredGraphMetadata(
            cut.firstVertices(),
            plan.edgeCount(),
            settings.textIds(),
            settings.weighted(),
            settings.undirected());
    return new Step.Completion(
        metadata.encode().array(), Map.copyOf(finalMetrics), cut.rowWorkByUnit());
  }

  @Override
  public Map<String, Double> getMetrics() {
    return metrics;
  }

  private List<InputRange> listPageInputs(int range) {
    return storedPageFlags[range] == 0
        ? pages.listInputs(range)
        : List.of(InputRange.ofTask(CollectPhase.NAME, CollectPhase.PAGES, range));
  }

  private VertexIds readUnit(
      int unit, UnitReader reader, GraphBlockWriter writer, TaskContext context) {
    int input = cut.listSlices(unit).size();
    VertexIds ids =
        reader.startUnit(plan, cut, unit, PageCodec.listPieces(context, 0, input), writer);
    for (int range = cut.firstRanges()[unit]; range < cut.getEndRange(unit); range++) {
      int endInput = input + 2 + listPageInputs(range).size();
      List<Piece> pieces = PageCodec.listPieces(context, input + 2, endInput);
      List<Piece> farNumbers = context.getPieces(input + 1);
      if (!farNumbers.isEmpty()) {
        reader.addRange(
            context.getPieces(input).getFirst(),
            storedPageFlags[range] == 0 ? pages.selectPages(range, pieces) : pieces,
            farNumbers,
            writer);
      }
      input = endInput;
    }
    return ids;
  }

  private byte[] storeUnit(int unit, VertexIds ids, GraphBlockWriter writer, TaskContext context) {
    // The edges between workers are those of an even division of consecutive units.
    int workerCount = settings.workerCount();
    long worker = (long) unit * workerCount / getTaskCount();
    int firstUnit = (int) Math.ceilDiv(worker * getTaskCount(), workerCount);
    int endUnit = (int) Math.ceilDiv((worker + 1) * getTaskCount(), workerCount);
    long[] firstVertices = cut.firstVertices();
    long unitCutCount = writer.countEdgesOutside(firstVertices[unit], firstVertices[unit + 1]);
    long workerCutCount =
        writer.countEdgesOutside(firstVertices[firstUnit], firstVertices[endUnit]);
    MemorySegment block =
        writer.finishUnit(
            ids,
            (byteCount, _) -> {
              new SizeLimits(settings).checkBlockBytes(byteCount, ids, writer.getEdgeCount());
              return MemorySegment.ofArray(new byte[Math.toIntExact(byteCount)]);
            });
    context.storeBlock(GraphPipeline.GRAPH_ROLE, unit, block);
    long[] counts = {GraphBlockWriter.readFarRowCount(block), unitCutCount, workerCutCount};
    return new PieceWriter().writeLongArray(counts).toByteArray();
  }
}
