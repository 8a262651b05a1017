package io.stagger.worker.graphimport.ordering;

import static io.stagger.worker.graphimport.pieces.IntegerIdPool.INTEGERS;

import io.stagger.worker.graphimport.pieces.EdgeRuns;
import io.stagger.worker.graphimport.pieces.IdPool;
import io.stagger.worker.graphimport.pieces.IdRanges;
import io.stagger.worker.graphimport.pieces.PageCodec;
import io.stagger.worker.pipeline.OutputId;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import java.util.List;

/**
 * Sends each source with its edges, and each sampled dangling vertex, to the range of its key. A
 * dangling vertex that no sampled edge reaches has no key, and stays in its id range.
 */
final class MovePhase extends RangePhase {
  private final KeyRanges ranges;
  private final String samplePhase;
  private final Input edges;
  private final Input danglingIds;
  private final Input keys;

  MovePhase(
      OrderingPlan plan,
      KeyRanges ranges,
      String samplePhase,
      String targetPhase,
      String keyPhase) {
    super(plan, "move");
    this.ranges = ranges;
    this.samplePhase = samplePhase;
    edges = addInput(samplePhase, Output.EDGES);
    danglingIds = addInput(targetPhase, Output.TARGET_IDS);
    keys = addInput(keyPhase, Output.KEYS);
  }

  @Override
  public byte[] runTask(int task, TaskContext context) {
    List<Piece> pages = edges.getPieces(context);
    IdPool pool = plan.pageAdmission().apply(pages, context);
    PageCodec codec = new PageCodec(pool);
    EdgeRuns runs = codec.readPages(pages, plan.weighted());
    runs.addVertices(pool.readIdArray(danglingIds.openPiece(context)));
    runs.keys = keys.readLongs(context);
    int[] rangeByRun =
        new IdRanges(INTEGERS, ranges.splitters()).findRanges(runs.keys, runs.runCount);
    codec.partitionRuns(runs, rangeByRun, plan.rangeCount(), context, Output.MOVED_EDGES.number);
    return new byte[0];
  }

  @Override
  public List<OutputId> listReleasedOutputs() {
    return listEdgeOutput(samplePhase);
  }

  @Override
  public Step planNextStep(byte[] result) {
    return plan.keyOrderStep().apply(selectOutput(getName(), Output.MOVED_EDGES));
  }
}
