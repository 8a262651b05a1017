package io.stagger.worker.graphimport.phases;

import io.stagger.worker.dataset.GraphBlockWriter;
import io.stagger.worker.dataset.StoredGraphMetadata;
import io.stagger.worker.dataset.UnitEdges;
import io.stagger.worker.graphimport.ImportSettings;
import io.stagger.worker.graphimport.pieces.PieceReader;
import io.stagger.worker.graphimport.pieces.PieceWriter;
import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Encodes the slices of one unit as its block, and counts the edges that the cut divides. */
final class BuildPhase implements Phase {
  private final RangePlan plan;
  private final ImportSettings settings;
  private final UnitCut cut;
  private final Map<String, Double> metrics;

  BuildPhase(RangePlan plan, UnitCut cut, Map<String, Double> metrics) {
    this.plan = plan;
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

  @Override
  public List<InputRange> listInputs(int task) {
    return new UnitReader(plan, cut, task).listInputs();
  }

  @Override
  public long[] listPartitionWeights() {
    return cut.workByUnit().clone();
  }

  @Override
  public byte[] runTask(int task, TaskContext context) {
    UnitEdges edges = new UnitReader(plan, cut, task).readEdges(context);
    MemorySegment block =
        GraphBlockWriter.encodeBlock(
            edges,
            (byteCount, _) -> {
              new SizeLimits(settings).checkBlockBytes(byteCount, edges.ids(), edges.edgeCount());
              return MemorySegment.ofArray(new byte[Math.toIntExact(byteCount)]);
            });
    context.storeBlock(GraphPipeline.GRAPH_ROLE, task, block);
    // The edges between workers are those of an even division of consecutive units.
    int workerCount = settings.workerCount();
    long worker = (long) task * workerCount / getTaskCount();
    int firstUnit = (int) Math.ceilDiv(worker * getTaskCount(), workerCount);
    int endUnit = (int) Math.ceilDiv((worker + 1) * getTaskCount(), workerCount);
    long[] counts = {
      GraphBlockWriter.readFarRowCount(block),
      countEdgesOutside(edges, task, task + 1),
      countEdgesOutside(edges, firstUnit, endUnit)
    };
    return new PieceWriter().writeLongArray(counts).toByteArray();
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
    return new Step.Completion(metadata.encode().array(), Map.copyOf(finalMetrics));
  }

  @Override
  public Map<String, Double> getMetrics() {
    return metrics;
  }

  private long countEdgesOutside(UnitEdges edges, int firstUnit, int endUnit) {
    long firstVertex = cut.firstVertices()[firstUnit];
    long lastVertex = cut.firstVertices()[endUnit] - 1;
    long[] targets = edges.targets();
    long count = 0;
    for (int edge = 0; edge < edges.edgeCount(); edge++) {
      count += ((targets[edge] - firstVertex) | (lastVertex - targets[edge])) >>> 63;
    }
    return count;
  }
}
