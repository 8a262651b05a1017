package io.stagger.worker.graphimport.ordering;

import static io.stagger.worker.graphimport.pieces.IntegerIdPool.INTEGERS;

import io.stagger.worker.graphimport.ordering.LinkExchange.Arrival;
import io.stagger.worker.graphimport.pieces.EdgeRuns;
import io.stagger.worker.graphimport.pieces.IdPool;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the sites of a graph from its edges alone. Each source starts with the label of the highest
 * priority among itself and its targets, which similar pages share. Two rounds of label propagation
 * form small clusters, {@link ClusterMerger} merges them, and a last round corrects the vertices
 * that were in a wrong one. Vertices are then ordered by merged cluster, and by small cluster.
 */
final class ClusterOrdering {
  private static final String SAMPLE = "sample";
  private static final String TARGET_VOTE = "target-vote";
  private static final String SOURCE_VOTE = "source-vote";
  private static final String RELABEL = "relabel";
  private static final String LAST_VOTE = "last-vote";

  private static final int SMALL_CLUSTER_BITS = 14;

  /** A random graph gives about 0.1, and graphs with sites 0.5 to 0.8. */
  private static final double MIN_LOCALITY = 0.25;

  private final OrderingPlan plan;
  private final Labels labelSpace;

  ClusterOrdering(OrderingPlan plan) {
    this.plan = plan;
    labelSpace = Labels.create(plan.edgeCount());
  }

  Phase createFirstPhase() {
    return new SamplePhase();
  }

  private final class SamplePhase extends RangePhase {
    private final Input pages = addPages();

    SamplePhase() {
      super(ClusterOrdering.this.plan, SAMPLE);
    }

    @Override
    public byte[] runTask(int task, TaskContext context) {
      EdgeSample sample = new EdgeSample(plan, pages.getPieces(context), context);
      long[] labels = new long[sample.runs.runCount];
      Arrays.setAll(labels, run -> findFirstLabel(sample, run));
      sample.sendSample(labels, context);
      return new byte[0];
    }

    private long findFirstLabel(EdgeSample sample, int run) {
      long id = findTopId(sample, run, false);
      return labelSpace.computeLabel(
          sample.pool, sample.isHub(id) ? findTopId(sample, run, true) : id);
    }

    /** Returns the one of a source and its targets whose label has the highest priority. */
    private long findTopId(EdgeSample sample, int run, boolean excludesHubs) {
      EdgeRuns runs = sample.runs;
      int firstEdge = runs.offsets[run];
      long best = (long) computePriority(sample.pool, runs.sources[run]) << Integer.SIZE;
      for (int edge = firstEdge; edge != runs.offsets[run + 1]; edge++) {
        if (!excludesHubs || !sample.isHub(runs.targets[edge])) {
          long priority = computePriority(sample.pool, runs.targets[edge]);
          long lead = (priority << Integer.SIZE | (edge + 1)) - best;
          best += lead & ~(lead >> 63);
        }
      }
      return (int) best == 0 ? runs.sources[run] : runs.targets[(int) best - 1];
    }

    private int computePriority(IdPool pool, long id) {
      return Labels.getPriority(labelSpace.computeLabel(pool, id));
    }

    @Override
    public Step planNextStep(byte[] result) {
      return new TargetVotePhase();
    }
  }

  private final class TargetVotePhase extends RangePhase {
    private final Input sourceIds = addInput(SAMPLE, Output.SOURCE_IDS);
    private final Input sourceLabels = addInput(SAMPLE, Output.LABELS);
    private final Input edges = addInput(SAMPLE, Output.TO_TARGETS);

    TargetVotePhase() {
      super(ClusterOrdering.this.plan, TARGET_VOTE);
    }

    @Override
    public byte[] runTask(int task, TaskContext context) {
      IdPool pool = plan.createPool();
      long[] sources = pool.readIdArray(sourceIds.openPiece(context));
      Arrival arrival =
          LinkExchange.receiveVertexEdges(edges.getPieces(context), sources, pool, plan, context);
      long[] ids = arrival.ids();
      long[] labels = Arrays.copyOf(sourceLabels.readLongs(context), ids.length);
      for (int node = sources.length; node < ids.length; node++) {
        // A dangling vertex has no label of its own, and every such node has a vote.
        labels[node] = arrival.votes().values()[arrival.votes().getStart(node)];
      }
      labels = Labels.electLabels(labels, NodeLists.EMPTY, arrival.votes());
      storeLongs(labels, context, Output.LABELS);
      arrival.ends().sendLabels(labels, context, Output.TO_SOURCES);
      return new byte[0];
    }

    @Override
    public Step planNextStep(byte[] result) {
      return new SourceVotePhase();
    }
  }

  private final class SourceVotePhase extends RangePhase {
    private final Input outLinks = addInput(SAMPLE, Output.OUT_LINKS);
    private final Input ownLabels = addInput(TARGET_VOTE, Output.LABELS);
    private final Input targetLabels = addInput(TARGET_VOTE, Output.TO_SOURCES);
    private final ClusterMerger merger =
        new ClusterMerger(plan, labelSpace, SOURCE_VOTE, RelabelPhase::new);

    SourceVotePhase() {
      super(ClusterOrdering.this.plan, SOURCE_VOTE);
    }

    @Override
    public byte[] runTask(int task, TaskContext context) {
      NodeLists votes =
          LinkEnds.readEnds(outLinks.openPiece(context))
              .receiveVotes(targetLabels.getPieces(context));
      long[] labels = Labels.electLabels(ownLabels.readLongs(context), votes, NodeLists.EMPTY);
      storeLongs(labels, context, Output.LABELS);
      merger.sendMembers(labels, votes, context);
      return new byte[0];
    }

    @Override
    public Step planNextStep(byte[] result) {
      return merger.createFirstPhase();
    }
  }

  /** Gives each vertex the label of its merged cluster, and sends it in both directions. */
  private final class RelabelPhase extends RangePhase {
    private final Input memberLinks = addInput(SOURCE_VOTE, Output.OUT_LINKS);
    private final Input outLinks = addInput(SAMPLE, Output.OUT_LINKS);
    private final Input inLinks = addInput(TARGET_VOTE, Output.IN_LINKS);
    private final Input mergedLabels;

    RelabelPhase(String lastMergePhase) {
      super(ClusterOrdering.this.plan, RELABEL);
      mergedLabels = addInput(lastMergePhase, Output.TO_SOURCES);
    }

    @Override
    public byte[] runTask(int task, TaskContext context) {
      NodeLists merged =
          LinkEnds.readEnds(memberLinks.openPiece(context))
              .receiveVotes(mergedLabels.getPieces(context));
      long[] labels = new long[merged.offsets().length - 1];
      Arrays.setAll(labels, node -> merged.values()[merged.getStart(node)]);
      storeLongs(labels, context, Output.LABELS);
      LinkEnds.readEnds(outLinks.openPiece(context)).sendLabels(labels, context, Output.TO_TARGETS);
      LinkEnds.readEnds(inLinks.openPiece(context)).sendLabels(labels, context, Output.TO_SOURCES);
      return new byte[0];
    }

    @Override
    public Step planNextStep(byte[] result) {
      return new LastVotePhase();
    }
  }

  private final class LastVotePhase extends RangePhase {
    private final Input outLinks = addInput(SAMPLE, Output.OUT_LINKS);
    private final Input inLinks = addInput(TARGET_VOTE, Output.IN_LINKS);
    private final Input smallLabels = addInput(SOURCE_VOTE, Output.LABELS);
    private final Input ownLabels = addInput(RELABEL, Output.LABELS);
    private final Input targetLabels = addInput(RELABEL, Output.TO_SOURCES);
    private final Input sourceLabels = addInput(RELABEL, Output.TO_TARGETS);
    private final Input memoryBytes = addInput(SAMPLE, Output.MEMORY_BYTES);

    LastVotePhase() {
      super(ClusterOrdering.this.plan, LAST_VOTE);
    }

    @Override
    public byte[] runTask(int task, TaskContext context) {
      NodeLists outVotes =
          LinkEnds.readEnds(outLinks.openPiece(context))
              .receiveVotes(targetLabels.getPieces(context));
      NodeLists inVotes =
          LinkEnds.readEnds(inLinks.openPiece(context))
              .receiveVotes(sourceLabels.getPieces(context));
      long[] labels = Labels.electLabels(ownLabels.readLongs(context), outVotes, inVotes);
      long internalCount = 0;
      for (int node = 0; node < labels.length; node++) {
        for (int vote = outVotes.getStart(node); vote != outVotes.getEnd(node); vote++) {
          internalCount += ((outVotes.values()[vote] ^ labels[node]) - 1) >>> 63;
        }
      }
      long[] keys = smallLabels.readLongs(context);
      for (int node = 0; node < keys.length; node++) {
        long smallCluster = INTEGERS.hashId(keys[node]) >>> (Long.SIZE - SMALL_CLUSTER_BITS);
        keys[node] = labels[node] << SMALL_CLUSTER_BITS | smallCluster;
      }
      return KeySample.storeKeys(keys, memoryBytes.readLongs(context), plan, task, context)
          .encode(internalCount, outVotes.values().length);
    }

    @Override
    public byte[] reduceSummaries(List<byte[]> summaries) {
      return KeyRanges.selectRanges(summaries, SMALL_CLUSTER_BITS).encode();
    }

    @Override
    public Step planNextStep(byte[] result) {
      KeyRanges ranges = KeyRanges.decode(result);
      return ranges.locality() < MIN_LOCALITY && plan.idOrderStep().isPresent()
          ? plan.idOrderStep().get()
          : new MovePhase(plan, ranges, SAMPLE, TARGET_VOTE, LAST_VOTE);
    }
  }
}
