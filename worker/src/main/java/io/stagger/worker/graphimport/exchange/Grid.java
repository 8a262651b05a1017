package io.stagger.worker.graphimport.exchange;

import io.stagger.worker.runtime.Topology;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One member's two-hop routes: along its row to a relay, then along the relay's column. The rows
 * are the partition groups, so that iteration finds the same connections open.
 */
final class Grid {
  private final int[] rowMembers;
  private final int rowCount;

  /** For each target, its relay in this row. */
  private final int[] relays;

  private final int[] columnMembers;

  Grid(Topology topology) {
    int member = topology.getLocalWorker();
    List<int[]> rows =
        IntStream.range(0, topology.getGroupCount()).mapToObj(topology::listGroupWorkers).toList();
    rowMembers = rows.get(topology.getGroup(member));
    rowCount = rows.size();
    relays = new int[rows.getLast()[0] + rows.getLast().length];
    for (int targetRow = 0; targetRow < rowCount; targetRow++) {
      int[] targets = rows.get(targetRow);
      for (int column = 0; column < targets.length; column++) {
        // A column that this row lacks is spread over the whole row.
        int relayColumn =
            column < rowMembers.length ? column : (targetRow + column) % rowMembers.length;
        relays[targets[column]] = rowMembers[relayColumn];
      }
    }
    columnMembers =
        IntStream.range(0, relays.length).filter(target -> relays[target] == member).toArray();
  }

  int getRelay(int target) {
    return relays[target];
  }

  /** Returns the number of rows, each of which has one relay for this member. */
  int getRowCount() {
    return rowCount;
  }

  /** Returns the members of this row in ascending order, this one included. */
  int[] getRowMembers() {
    return rowMembers;
  }

  /** Returns the targets that this member relays to in ascending order, itself included. */
  int[] getColumnMembers() {
    return columnMembers;
  }
}
