package io.stagger.worker.exact;

import io.stagger.worker.exact.commit.BlockWriter;
import io.stagger.worker.exact.map.SliceBatch;
import io.stagger.worker.exact.map.SliceTable;
import io.stagger.worker.exact.member.StageServices;
import io.stagger.worker.exact.proto.Annotations;
import io.stagger.worker.exact.reduce.AllReduce;
import io.stagger.worker.exact.reduce.Fanout;
import io.stagger.worker.exact.reduce.PartialSums;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Contributes this member's batches to the current round's reduce, and retains them for a new
 * placement epoch. Results become durable first, so a complete last round has all of its results.
 */
final class BatchPublisher {
  /** A member that owns less than this share of its slices is slow, and asks for no role. */
  private static final double SLOW_OWNED_SHARE = 0.6;

  private final StageServices services;
  private final AllReduce allReduce;
  private final SliceTable<?> table;
  private final BlockWriter writer;
  private final List<SliceBatch> batches = new ArrayList<>();
  private int round;
  private boolean isLastRound;

  /** Changes whenever the contributions that are being prepared become obsolete. */
  private int generation;

  BatchPublisher(StageServices services, AllReduce allReduce, SliceTable<?> table) {
    this.services = services;
    this.allReduce = allReduce;
    this.table = table;
    writer = new BlockWriter(services);
  }

  void startRound(int round, boolean isLastRound) {
    this.isLastRound = isLastRound;
    this.round = round;
    generation++;
    batches.clear();
  }

  void publishBatch(SliceBatch batch) {
    batches.add(batch);
    int batchGeneration = generation;
    Annotations.Builder annotations = Annotations.newBuilder().setLastRound(isLastRound);
    Arrays.stream(services.monitor().listSuspectedMembers())
        .forEach(annotations::addAvoidedMembers);
    if (table.getOwnedShare() < SLOW_OWNED_SHARE) {
      annotations.addAvoidedMembers(services.context().getMemberIndex());
    }
    writer.writeResultBlocks(
        round + 1L,
        batch.resultParts(),
        blocks ->
            contributeSums(batch, annotations.addAllResultBlocks(blocks).build(), batchGeneration));
  }

  /** Publishes all batches again, with new result blocks, since a lost member may have held one. */
  void republishBatches() {
    List<SliceBatch> retained = List.copyOf(batches);
    startRound(round, isLastRound);
    retained.forEach(this::publishBatch);
  }

  private void contributeSums(SliceBatch batch, Annotations annotations, int batchGeneration) {
    Fanout fanout = allReduce.getMemberFanout();
    services
        .tasks()
        .runUrgent(
            "encode sums",
            () -> fanout.encodeShards(batch.sums()),
            shards -> {
              if (batchGeneration == generation) {
                allReduce.contributeSums(
                    new PartialSums(batch.slices(), batch.isBackup(), 0, annotations, shards));
              }
            });
  }
}
