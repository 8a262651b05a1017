package io.stagger.worker.graphimport.phases;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.JobParameters;
import io.stagger.api.graph.VertexIds;
import io.stagger.formats.IdSigns;
import io.stagger.formats.edge.EdgeBatch;
import io.stagger.worker.dataset.GraphBlock;
import io.stagger.worker.dataset.StoredGraphMetadata;
import io.stagger.worker.graphimport.ImportSettings;
import io.stagger.worker.graphimport.ImportSettings.Split;
import io.stagger.worker.graphimport.ImportSettings.SplitKind;
import io.stagger.worker.pipeline.LocalPipeline;
import io.stagger.worker.pipeline.LocalPipeline.PhaseStatistics;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Step;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Runs the phases on rows in memory, and decodes the stored graph. */
final class PipelineFixture {
  /** An edge. A row with one id has it as both ends. */
  record Row(String source, String target, double weight) {
    Row(Object source, Object target) {
      this(source.toString(), target.toString(), 0);
    }

    String formatLine() {
      return source + " " + target + " " + weight;
    }
  }

  record Result(
      StoredGraphMetadata metadata,
      List<GraphBlock> units,
      Map<String, Double> metrics,
      Map<String, PhaseStatistics> statistics) {

    List<String> listIds() {
      return units.stream()
          .map(GraphBlock::readIds)
          .flatMap(ids -> IntStream.range(0, ids.getCount()).mapToObj(ids::formatId))
          .toList();
    }

    /** Returns the {@link Row#formatLine} of each stored edge, sorted. */
    List<String> listEdgeLines() {
      Map<Long, String> idByVertex = new HashMap<>();
      for (GraphBlock unit : units) {
        VertexIds ids = unit.readIds();
        for (int vertex = 0; vertex < ids.getCount(); vertex++) {
          idByVertex.put(unit.getFirstVertex() + vertex, ids.formatId(vertex));
        }
      }
      List<String> lines = new ArrayList<>();
      for (GraphBlock unit : units) {
        int[] sources = unit.readSources();
        long[] targets = listTargets(unit);
        double[] weights = unit.isWeighted() ? unit.readWeights() : new double[sources.length];
        for (int edge = 0; edge < sources.length; edge++) {
          String source = idByVertex.get(unit.getFirstVertex() + sources[edge]);
          lines.add(new Row(source, idByVertex.get(targets[edge]), weights[edge]).formatLine());
        }
      }
      return lines.stream().sorted().toList();
    }

    double getFarRowsPerEdge() {
      return metrics.get("farRowCount") / metrics.get("edgeCount");
    }
  }

  final Map<String, String> tuning = new HashMap<>();
  boolean textIds;
  boolean weighted;
  boolean undirected;
  boolean checksDeterminism;
  int workerCount = 2;
  int threadCount = 2;
  long workerMemoryBytes = 1 << 30;
  long taskMemoryBytes = 1 << 28;
  long maxBlockBytes = 1 << 30;

  /** The complete phases of the last import, also if it has failed. */
  Map<String, PhaseStatistics> statistics = Map.of();

  private final Map<Integer, Integer> openCounts = new ConcurrentHashMap<>();
  private final List<Split> splits = new ArrayList<>();
  private final List<List<Row>> rowsBySplit = new ArrayList<>();

  PipelineFixture addRows(SplitKind kind, List<Row> rows, int splitCount) {
    for (int split = 0; split < splitCount; split++) {
      List<Row> part =
          rows.subList(rows.size() * split / splitCount, rows.size() * (split + 1) / splitCount);
      splits.add(new Split(kind, (weighted ? 40L : 24L) * part.size()));
      rowsBySplit.add(part);
    }
    return this;
  }

  PipelineFixture addIds(SplitKind kind, List<String> ids, int splitCount) {
    return addRows(kind, ids.stream().map(id -> new Row(id, id)).toList(), splitCount);
  }

  Result importGraph() {
    return importGraph(UnaryOperator.identity());
  }

  Result importGraph(UnaryOperator<Phase> decorator) {
    ImportSettings settings =
        new ImportSettings(
            splits,
            textIds,
            weighted,
            undirected,
            workerCount,
            threadCount,
            workerMemoryBytes,
            taskMemoryBytes,
            maxBlockBytes,
            /* minUnitCount= */ 0,
            new JobParameters(tuning, Map.of()));
    LocalPipeline pipeline = new LocalPipeline(this::openSplit, checksDeterminism);
    statistics = pipeline.getStatistics();
    Step.Completion completion =
        pipeline.runPipeline(decorator.apply(GraphPipeline.createFirstPhase(settings)));
    StoredGraphMetadata metadata =
        StoredGraphMetadata.decode(ByteBuffer.wrap(completion.metadata()));
    List<GraphBlock> units = new ArrayList<>();
    for (MemorySegment block : pipeline.listBlocks(GraphPipeline.GRAPH_ROLE)) {
      int unit = metadata.findUnit(block.get(GraphBlock.INT64, 8));
      units.add(GraphBlock.openBlock(block, metadata, unit, Arena.ofAuto()));
    }
    return new Result(metadata, units, completion.metrics(), pipeline.getStatistics());
  }

  /** Returns the global index of each edge's target, in the order of the block. */
  static long[] listTargets(GraphBlock unit) {
    long[] targets = new long[unit.getEdgeCount()];
    int edge = 0;
    for (int vertex = 0; vertex < unit.getVertexCount(); vertex++) {
      while (edge < unit.getNearOffsets().getAtIndex(GraphBlock.INT32, vertex + 1L)) {
        targets[edge++] = unit.getFirstVertex() + vertex;
      }
    }
    long[] farTargets = unit.readFarTargets();
    for (int farEdge = 0, row = 0; edge < targets.length; farEdge++) {
      targets[edge++] = farTargets[row];
      row += unit.getFarSources().getAtIndex(GraphBlock.INT32, farEdge) >>> 31;
    }
    return targets;
  }

  private Predicate<EdgeBatch> openSplit(int split) {
    Iterator<Row> rows = rowsBySplit.get(split).iterator();
    // A repeated read of a split has the same rows, but in other batches.
    int maxRowCount = EdgeBatch.CAPACITY - 101 * openCounts.merge(split, 1, Integer::sum);
    return batch -> {
      batch.clear();
      while (rows.hasNext() && !batch.isFull() && batch.count < maxRowCount) {
        Row row = rows.next();
        addId(batch, 0, row.source);
        if (splits.get(split).kind() == SplitKind.EDGES) {
          addId(batch, 1, row.target);
        }
        batch.values[batch.count] = row.weight;
        batch.completeRow();
      }
      return batch.count > 0;
    };
  }

  private void addId(EdgeBatch batch, int idIndex, String id) {
    if (textIds) {
      byte[] bytes = id.getBytes(UTF_8);
      batch.appendTextId(bytes, 0, bytes.length);
      return;
    }
    boolean isUnsigned = !id.startsWith("-");
    long value = isUnsigned ? Long.parseUnsignedLong(id) : Long.parseLong(id);
    batch.setId(idIndex, value, IdSigns.of(value, isUnsigned));
  }
}
