package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.Snapshot;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.LostDisk;
import io.stagger.transport.proto.ShardListing;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.WorkerInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What the cluster knows of input on the hosts' own disks: the disks that are gone, and the hosts
 * that had files at each location. An import uses it to tell a smaller input from a partial one.
 */
final class ShardHistory {
  private static final int MAX_LOST_DISKS = 1_000;
  private static final int MAX_LOCATIONS = 64;
  private static final int MAX_DISKS_PER_HOST = 16;

  private final List<LostDisk> lostDisks = new ArrayList<>();
  private final SequencedMap<String, ShardListing> listingsByLocation = new LinkedHashMap<>();

  void recordLostDisk(WorkerInfo worker, WorkerTable workers, long nowMillis) {
    LostDisk.Builder disk =
        LostDisk.newBuilder()
            .setHost(worker.getHost())
            .setLossMillis(nowMillis)
            .addHostDiskIds(worker.getDiskId());
    workers.listWorkers().stream()
        .sorted(Comparator.comparing(other -> !other.getUp() || other.getDraining()))
        .map(WorkerRecord::getInfo)
        .filter(other -> other.getHost().equals(worker.getHost()) && !other.equals(worker))
        .limit(MAX_DISKS_PER_HOST)
        .forEach(other -> disk.addHostDiskIds(other.getDiskId()));
    lostDisks.add(disk.build());
    if (lostDisks.size() > MAX_LOST_DISKS) {
      lostDisks.removeFirst();
    }
  }

  /**
   * Forgets the losses of the hosts that have shown that they still have {@code workers}' disks.
   */
  void recordPresentDisks(List<WorkerInfo> workers) {
    Set<Long> diskIds = workers.stream().map(WorkerInfo::getDiskId).collect(Collectors.toSet());
    lostDisks.removeIf(disk -> disk.getHostDiskIdsList().stream().anyMatch(diskIds::contains));
  }

  void recordListing(ShardListing listing) {
    listingsByLocation.putLast(listing.getLocation(), listing);
    if (listingsByLocation.size() > MAX_LOCATIONS) {
      listingsByLocation.pollFirstEntry();
    }
  }

  void addToAssignment(StageAssignment.Builder assignment) {
    assignment.addAllLostDisks(lostDisks);
    for (InputSpec input : JobSubmission.listInputs(assignment.getSpec())) {
      ShardListing listing = listingsByLocation.get(input.getLocation());
      if (listing != null) {
        assignment.addEarlierListings(listing);
      }
    }
  }

  Snapshot.Builder createSnapshot() {
    return Snapshot.newBuilder()
        .addAllLostDisks(lostDisks)
        .addAllShardListings(listingsByLocation.values());
  }

  void restoreSnapshot(Snapshot snapshot) {
    lostDisks.addAll(snapshot.getLostDisksList());
    snapshot.getShardListingsList().forEach(this::recordListing);
  }
}
