package io.stagger.worker.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.PlacementChange;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.stage.Placement;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OwnershipTableTest {
  private static final List<WorkerInfo> WORKERS =
      Collections.nCopies(3, WorkerInfo.getDefaultInstance());

  private Placement placement =
      Placement.of(StageAssignment.newBuilder().addAllMembers(WORKERS).addInitialOwners(0).build());
  private final List<OwnershipTable> tables =
      IntStream.range(0, 3)
          .mapToObj(worker -> new OwnershipTable(new Topology(WORKERS, worker, () -> placement), 1))
          .toList();

  @Test
  void laterMoveWinsInAnyOrderOfArrival() {
    long grantEpoch = tables.get(0).assignUnit(0, 1);
    tables.get(1).mergeEntry(0, 1, grantEpoch);
    long returnEpoch = tables.get(1).assignUnit(0, 0);
    assertThat(tables.get(2).mergeEntry(0, 0, returnEpoch)).isTrue();
    assertThat(tables.get(2).mergeEntry(0, 1, grantEpoch)).isFalse();
    assertThat(tables.get(2).getOwner(0)).isZero();
  }

  @Test
  void newHomeInvalidatesTheGrantsOfTheLostOne() {
    long epoch = tables.get(0).assignUnit(0, 1);
    tables.get(1).mergeEntry(0, 1, epoch);
    applyChange(PlacementChange.newBuilder().addLostMembers(0).addPartitions(0).addNewOwners(2));
    assertThat(tables.get(2).mergeEntry(0, 1, epoch)).isFalse();
    assertThat(tables).allMatch(table -> table.getOwner(0) == 2);
  }

  @Test
  void unitOfLostThiefReturnsHomeUnderNewEpoch() {
    long epoch = tables.get(0).assignUnit(0, 1);
    tables.get(2).mergeEntry(0, 1, epoch);
    applyChange(PlacementChange.newBuilder().addLostMembers(1));
    assertThat(tables).allMatch(table -> table.getOwner(0) == 0);
    assertThat(tables.get(0).getEpoch(0)).isGreaterThan(epoch);
  }

  private void applyChange(PlacementChange.Builder change) {
    Placement previous = placement;
    placement = previous.applyChange(change.build());
    tables.forEach(table -> table.applyPlacement(previous, placement));
  }
}
