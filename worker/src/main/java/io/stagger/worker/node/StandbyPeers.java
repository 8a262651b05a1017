package io.stagger.worker.node;

import io.stagger.transport.AssignmentTree;
import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import io.stagger.transport.grid.SlotLayout;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.stage.PartitionGroups;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The peers on other hosts with which {@code worker} exchanges data in every job: its row and
 * column of the grid, the holders of its replicas, and its children in the {@link AssignmentTree}.
 * See journal/standby-connections.md.
 */
record StandbyPeers(List<WorkerInfo> workers, int worker) {
  /** One for each partition of a worker, by default. */
  private static final int REPLICA_HOLDER_COUNT = 16;

  Map<Service, List<Peer>> listPeers() {
    SlotLayout layout =
        SlotLayout.arrangeWorkers(workers, SlotLayout.chooseGroupSize(workers.size()), Map.of());
    List<WorkerInfo> slots = layout.workers();
    int slot = slots.indexOf(workers.get(worker));
    var groups = PartitionGroups.ofSizes(layout.groupSizes());
    int[] row = groups.listWorkers(groups.getGroup(slot));
    IntStream column =
        IntStream.range(0, groups.getGroupCount())
            .mapToObj(groups::listWorkers)
            .mapToInt(group -> group[(slot - row[0]) % group.length]);
    int[] holders =
        IntStream.of(new ReplicaChooser(workers).listCandidates(worker))
            .limit(REPLICA_HOLDER_COUNT)
            .toArray();
    IntStream gridPeers =
        IntStream.concat(IntStream.of(row), column).map(peer -> workers.indexOf(slots.get(peer)));
    IntStream stagePeers =
        workers.size() <= PartitionGroups.MAX_MESH_WORKER_COUNT
            ? IntStream.range(0, workers.size())
            : IntStream.concat(gridPeers, IntStream.of(holders));
    return Map.of(
        Service.STAGE,
        selectRemote(stagePeers.distinct().mapToObj(workers::get).toList()),
        Service.STORAGE,
        selectRemote(IntStream.of(holders).mapToObj(workers::get).toList()),
        Service.CONTROL,
        selectRemote(AssignmentTree.listChildren(workers, worker)));
  }

  private List<Peer> selectRemote(List<WorkerInfo> peers) {
    String host = workers.get(worker).getHost();
    return peers.stream().filter(peer -> !peer.getHost().equals(host)).map(Peer::of).toList();
  }
}
