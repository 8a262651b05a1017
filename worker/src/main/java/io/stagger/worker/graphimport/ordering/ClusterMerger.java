package io.stagger.worker.graphimport.ordering;

import static io.stagger.worker.graphimport.pieces.IntegerIdPool.INTEGERS;

import io.stagger.worker.graphimport.ordering.LinkExchange.Arrival;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.Function;

/**
 * Merges small clusters into sites, by label propagation on the graph of clusters. The id of a
 * cluster is its label. Each vertex links to its cluster, and thereby tells it of neighboring ones.
 */
final class ClusterMerger {
  private static final String CONTRACT = "contract";

  /** The rounds after that of {@link ContractPhase}, which needs no exchange. */
  private static final int ROUND_COUNT = 3;

  /** The neighboring clusters that one vertex reports. */
  private static final int MAX_REPORT_COUNT = 3;

  /** More edges of one cluster do not improve the cut. */
  private static final int MAX_CLUSTER_EDGE_COUNT = 128;

  /**
   * One in this many vertices without an outside neighbor votes for leaving its cluster as it is.
   */
  private static final int INTERNAL_REPORT_STRIDE = 8;

  private final OrderingPlan plan;
  private final Labels labelSpace;
  private final String memberPhase;
  private final Function<String, Step> nextStep;

  /**
   * Creates the phases after {@code memberPhase}, which calls {@link #sendMembers}.
   *
   * @param nextStep takes the name of the phase that sends each vertex its merged label
   */
  ClusterMerger(
      OrderingPlan plan, Labels labelSpace, String memberPhase, Function<String, Step> nextStep) {
    this.plan = plan;
    this.labelSpace = labelSpace;
    this.memberPhase = memberPhase;
    this.nextStep = nextStep;
  }

  Phase createFirstPhase() {
    return new ContractPhase();
  }

  /** A vertex without a neighbor in another cluster reports its own cluster. */
  void sendMembers(long[] labels, NodeLists neighborLabels, TaskContext context) {
    int[] offsets = new int[labels.length + 1];
    LongArrayList reports = new LongArrayList(2 * labels.length);
    for (int node = 0; node < labels.length; node++) {
      int end = neighborLabels.getEnd(node);
      for (int vote = neighborLabels.getStart(node);
          vote < end && reports.size() < offsets[node] + MAX_REPORT_COUNT;
          vote++) {
        if (neighborLabels.values()[vote] != labels[node]) {
          reports.add(neighborLabels.values()[vote]);
        }
      }
      if (reports.size() == offsets[node]) {
        reports.add(labels[node]);
      }
      offsets[node + 1] = reports.size();
    }
    long[] reportedLabels = reports.toLongArray();
    long[] clusters = LinkExchange.expandLabels(new NodeLists(offsets, reportedLabels), labels);
    sendEdges(new NodeLists(offsets, clusters), reportedLabels, context);
  }

  private void sendEdges(NodeLists edges, long[] labels, TaskContext context) {
    LinkExchange.sendEdges(
        edges, labels, INTEGERS, labelSpace.createRanges(plan.rangeCount()), context);
  }

  private static String formatRoundName(int round) {
    return round == 0 ? CONTRACT : "merge-" + round;
  }

  private final class ContractPhase extends RangePhase {
    private final Input members = addInput(memberPhase, Output.TO_TARGETS);

    ContractPhase() {
      super(ClusterMerger.this.plan, CONTRACT);
    }

    @Override
    public byte[] runTask(int task, TaskContext context) {
      Arrival arrival =
          LinkExchange.receiveEdges(
              members.getPieces(context), new long[0], INTEGERS, plan.rangeCount(), context);
      long[] ids = arrival.ids();
      NodeLists edges = selectEdges(ids, arrival.votes());
      long[] labels = Labels.electLabels(ids, edges, NodeLists.EMPTY);
      for (int node = 0; node < ids.length; node++) {
        // Priorities only grow here, or two clusters that choose each other would swap labels.
        if (Labels.getPriority(labels[node]) < Labels.getPriority(ids[node])) {
          labels[node] = ids[node];
        }
      }
      storeLongs(ids, context, Output.SOURCE_IDS);
      storeLongs(labels, context, Output.LABELS);
      sendEdges(edges, LinkExchange.expandLabels(edges, labels), context);
      return new byte[0];
    }

    private NodeLists selectEdges(long[] ids, NodeLists reports) {
      int[] offsets = new int[ids.length + 1];
      LongArrayList targets = new LongArrayList();
      for (int node = 0; node < ids.length; node++) {
        int end = reports.getEnd(node);
        for (int report = reports.getStart(node);
            report < end && targets.size() < offsets[node] + MAX_CLUSTER_EDGE_COUNT;
            report++) {
          if (reports.values()[report] != ids[node] || report % INTERNAL_REPORT_STRIDE == 0) {
            targets.add(reports.values()[report]);
          }
        }
        offsets[node + 1] = targets.size();
      }
      return new NodeLists(offsets, targets.toLongArray());
    }

    @Override
    public Step planNextStep(byte[] result) {
      return new FirstRoundPhase();
    }
  }

  /** Receives the edges between clusters. A label that lost all its vertices becomes a node too. */
  private final class FirstRoundPhase extends RangePhase {
    private final Input clusterIds = addInput(CONTRACT, Output.SOURCE_IDS);
    private final Input ownLabels = addInput(CONTRACT, Output.LABELS);
    private final Input edges = addInput(CONTRACT, Output.TO_TARGETS);

    FirstRoundPhase() {
      super(ClusterMerger.this.plan, formatRoundName(1));
    }

    @Override
    public byte[] runTask(int task, TaskContext context) {
      long[] sources = clusterIds.readLongs(context);
      Arrival arrival =
          LinkExchange.receiveEdges(
              edges.getPieces(context), sources, INTEGERS, plan.rangeCount(), context);
      long[] labels = Arrays.copyOf(arrival.ids(), arrival.ids().length);
      System.arraycopy(ownLabels.readLongs(context), 0, labels, 0, sources.length);
      labels = Labels.electLabels(labels, NodeLists.EMPTY, arrival.votes());
      storeLongs(labels, context, Output.LABELS);
      arrival.ends().sendLabels(labels, context, Output.TO_SOURCES);
      return new byte[0];
    }

    @Override
    public Step planNextStep(byte[] result) {
      return new RoundPhase(2);
    }
  }

  /** In an even round sources get their targets' labels, and in an odd one the reverse. */
  private final class RoundPhase extends RangePhase {
    private final int round;
    private final Input ownLabels;
    private final Input neighborLabels;
    private final Input links;
    private final Input nextLinks;

    RoundPhase(int round) {
      super(ClusterMerger.this.plan, formatRoundName(round));
      this.round = round;
      boolean isEven = round % 2 == 0;
      String previous = formatRoundName(round - 1);
      ownLabels = addInput(previous, Output.LABELS);
      neighborLabels = addInput(previous, isEven ? Output.TO_SOURCES : Output.TO_TARGETS);
      links =
          isEven
              ? addInput(CONTRACT, Output.OUT_LINKS)
              : addInput(formatRoundName(1), Output.IN_LINKS);
      nextLinks = round == ROUND_COUNT ? addInput(CONTRACT, Output.IN_LINKS) : links;
    }

    @Override
    public byte[] runTask(int task, TaskContext context) {
      NodeLists votes =
          LinkEnds.readEnds(links.openPiece(context))
              .receiveVotes(neighborLabels.getPieces(context));
      long[] labels = Labels.electLabels(ownLabels.readLongs(context), votes, NodeLists.EMPTY);
      storeLongs(labels, context, Output.LABELS);
      boolean sendsToTargets = round % 2 == 0 && round < ROUND_COUNT;
      LinkEnds.readEnds(nextLinks.openPiece(context))
          .sendLabels(labels, context, sendsToTargets ? Output.TO_TARGETS : Output.TO_SOURCES);
      return new byte[0];
    }

    @Override
    public Step planNextStep(byte[] result) {
      return round == ROUND_COUNT ? nextStep.apply(getName()) : new RoundPhase(round + 1);
    }
  }
}
