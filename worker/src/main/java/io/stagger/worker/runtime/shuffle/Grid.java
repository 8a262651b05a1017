package io.stagger.worker.runtime.shuffle;

import io.stagger.worker.runtime.Topology;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One worker's two-hop routes: along its row to a relay, then along the relay's column. The rows
 * are the partition groups, so that iteration finds the same connections open.
 */
final class Grid {
  private final Topology topology;
  private final int[] rowWorkers;
  private final int rowCount;

  /** For each target, its relay in this row. */
  private final int[] relays;

  private final int[] columnWorkers;

  Grid(Topology topology) {
    this.topology = topology;
    int worker = topology.getLocalWorker();
    List<int[]> rows =
        IntStream.range(0, topology.getGroupCount()).mapToObj(topology::listGroupWorkers).toList();
    rowWorkers = rows.get(topology.getGroup(worker));
    rowCount = rows.size();
    relays = new int[rows.getLast()[0] + rows.getLast().length];
    for (int targetRow = 0; targetRow < rowCount; targetRow++) {
      int[] targets = rows.get(targetRow);
      for (int column = 0; column < targets.length; column++) {
        // A column that this row lacks is spread over the whole row.
        int relayColumn =
            column < rowWorkers.length ? column : (targetRow + column) % rowWorkers.length;
        relays[targets[column]] = rowWorkers[relayColumn];
      }
    }
    columnWorkers =
        IntStream.range(0, relays.length).filter(target -> relays[target] == worker).toArray();
  }

  int getRelay(int target) {
    return relays[target];
  }

  /** Returns the relay of the other two-hop route: along this column, then the target's row. */
  int getColumnRelay(int target) {
    return topology.getColumnWorker(
        topology.getGroup(target), topology.getLocalWorker() - rowWorkers[0]);
  }

  /** Returns the number of rows, each of which has one relay for this worker. */
  int getRowCount() {
    return rowCount;
  }

  /** Returns the workers of this row in ascending order, this one included. */
  int[] getRowWorkers() {
    return rowWorkers;
  }

  /** Returns the targets that this worker relays to in ascending order, itself included. */
  int[] getColumnWorkers() {
    return columnWorkers;
  }
}
