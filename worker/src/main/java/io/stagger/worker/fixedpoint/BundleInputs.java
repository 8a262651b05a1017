package io.stagger.worker.fixedpoint;

import io.stagger.worker.fixedpoint.control.Roles;
import io.stagger.worker.fixedpoint.exchange.Inbox;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The streams that reach a bundle's shards in one step. Round 0 is the exchange. */
final class BundleInputs {
  private static final class Shard {
    final List<OwnedPartition> partitions;
    final Inbox groupInbox;
    final Inbox relayedInbox;

    /** The number of streams from its group that have a version in every round. */
    long neighborCount;

    Shard(int node, List<OwnedPartition> partitions, StreamLinks links) {
      this.partitions = partitions;
      groupInbox = links.getGroupInbox(node);
      relayedInbox = links.getRelayedInbox(node);
    }
  }

  private final List<Shard> shards;
  private final int otherPartitionCount;

  BundleInputs(Roles roles, StreamLinks links, List<OwnedPartition> partitions) {
    int[] nodes = roles.getShards();
    shards =
        partitions.stream()
            .collect(Collectors.groupingBy(partition -> nodes[partition.getIndex()]))
            .entrySet()
            .stream()
            .map(entry -> new Shard(entry.getKey(), entry.getValue(), links))
            .toList();
    otherPartitionCount = nodes.length - partitions.size();
  }

  boolean isComplete(int round) {
    for (Shard shard : shards) {
      if (round == 0
          ? shard.groupInbox.getCoveredCount() + shard.relayedInbox.getCoveredCount()
              != otherPartitionCount
          : shard.groupInbox.listVersions(round).size() != shard.neighborCount) {
        return false;
      }
    }
    return true;
  }

  /** Returns the aggregates of all other partitions, in parts, once the exchange is complete. */
  Stream<double[]> streamAggregates() {
    Shard shard = shards.getFirst();
    return Stream.concat(
        shard.groupInbox.streamAggregates(), shard.relayedInbox.streamAggregates());
  }

  /**
   * Removes the versions of {@code round}, and returns the action that reads them for each shard.
   */
  List<Runnable> takeVersions(int round) {
    return shards.stream().map(shard -> takeVersions(shard, round)).toList();
  }

  private static Runnable takeVersions(Shard shard, int round) {
    if (round == 0) {
      shard.neighborCount =
          shard.groupInbox.listVersions(0).stream()
              .filter(version ->
                  version.section().getValueCount() > 0 && !version.header().getSkipsRounds())
              .count();
    }
    Runnable relayedDecoding = shard.relayedInbox.takeVersions(round);
    Runnable groupDecoding = shard.groupInbox.takeVersions(round);
    return () -> {
      if (round == 0) {
        relayedDecoding.run();
        shard.partitions.forEach(partition -> partition.readRelayedInputs(shard.relayedInbox));
      }
      groupDecoding.run();
      shard.partitions.forEach(partition -> partition.readGroupInputs(shard.groupInbox));
    };
  }
}
