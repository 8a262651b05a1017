package io.stagger.worker.graphimport.layout;

import io.stagger.api.graph.ColumnReader;
import io.stagger.worker.graphimport.ids.IdDirectory;
import io.stagger.worker.graphimport.ids.IndexArrays;
import io.stagger.worker.runtime.shuffle.Packet;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The owner's side of {@link EdgeCollector}. The senders' degrees give each edge its position in
 * advance, so runs are stored as they arrive, and the result does not depend on their order.
 */
final class EdgeReceiver {
  private final IdDirectory directory;
  private final boolean weighted;
  private final int[] offsets;
  private final List<int[]> positionsBySender = new ArrayList<>();
  private int[] targets = IntArrays.EMPTY_ARRAY;
  private double[] weights = DoubleArrays.EMPTY_ARRAY;

  EdgeReceiver(IndexedGraph graph, boolean weighted) {
    this.weighted = weighted;
    directory = graph.directory();
    int[] degrees = graph.idOrder().rangeDegrees();
    offsets = Arrays.copyOf(degrees, degrees.length + 1);
  }

  void addRun(Packet run) {
    if (positionsBySender.isEmpty()) {
      assignPositions();
    }
    ColumnReader reader = new ColumnReader(run.content());
    int[] positions = positionsBySender.set(run.thread(), IntArrays.EMPTY_ARRAY);
    IndexArrays.storeValues(reader.readPackedInts(), positions, 0, targets);
    IndexArrays.storeValues(reader.readDoubles(), positions, weights);
  }

  OwnedEdges getEdges(long graphEdgeCount) {
    return new OwnedEdges(directory, offsets, targets, weights, graphEdgeCount);
  }

  private void assignPositions() {
    IndexArrays.convertCountsToOffsets(offsets);
    targets = new int[offsets[offsets.length - 1]];
    weights = new double[weighted ? targets.length : 0];
    int[] cursors = offsets.clone();
    for (int sender = 0; sender < directory.thread().getShuffle().getThreadCount(); sender++) {
      int[] sources = directory.subscription().expandPushedCounts(sender);
      positionsBySender.add(IndexArrays.claimPositions(sources, sources.length, cursors));
    }
  }
}
