package io.stagger.worker.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.stage.Placement;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaChooserTest {
  private static final int PARTITIONS_PER_WORKER = 16;

  @ParameterizedTest
  @CsvSource({"24, 1", "3, 8", "13, 8", "100, 8"})
  void everyWorkerHoldsAnEqualShareFromOtherDomains(int domainCount, int domainSize) {
    List<WorkerInfo> workers = createWorkers(domainCount, domainSize);
    Placement placement = Placement.of(StageAssignment.newBuilder().addAllMembers(workers).build());
    ReplicaChooser chooser = new ReplicaChooser(workers);
    int[] copyCounts = new int[workers.size()];

    for (int owner : IntStream.range(0, workers.size()).toArray()) {
      int[] holders =
          IntStream.range(0, PARTITIONS_PER_WORKER)
              .map(ordinal -> chooser.chooseWorker(owner, ordinal, placement))
              .toArray();
      assertThat(holders).doesNotHaveDuplicates();
      assertThat(Arrays.stream(holders).map(holder -> holder / domainSize).distinct())
          .doesNotContain(owner / domainSize)
          .hasSize(Math.min(PARTITIONS_PER_WORKER, domainCount - 1));
      assertThat(Arrays.stream(holders).map(holder -> holder % domainSize).distinct())
          .hasSize(domainSize);
      for (int ordinal = 0; ordinal < holders.length; ordinal++) {
        assertThat(chooser.chooseWorker(holders[ordinal], ordinal ^ 1, placement)).isEqualTo(owner);
        copyCounts[holders[ordinal]]++;
      }
    }

    assertThat(copyCounts).containsOnly(PARTITIONS_PER_WORKER);
  }

  @ParameterizedTest
  @CsvSource({"100, 20", "300, 20", "797, 40", "800, 40", "1000, 40"})
  void copiesSpreadOverUndeclaredRacksOfConsecutiveNames(int machineCount, int rackSize) {
    List<WorkerInfo> workers = createWorkers(machineCount, 1);
    Placement placement = Placement.of(StageAssignment.newBuilder().addAllMembers(workers).build());
    ReplicaChooser chooser = new ReplicaChooser(workers);

    for (int owner : IntStream.range(0, machineCount).toArray()) {
      assertThat(
              IntStream.range(0, PARTITIONS_PER_WORKER)
                  .map(ordinal -> chooser.chooseWorker(owner, ordinal, placement) / rackSize)
                  .distinct())
          .hasSizeGreaterThanOrEqualTo(Math.min(10, machineCount / rackSize));
    }
  }

  private static List<WorkerInfo> createWorkers(int domainCount, int domainSize) {
    return IntStream.range(0, domainCount * domainSize)
        .mapToObj(worker ->
            WorkerInfo.newBuilder().setFailureDomain("host-" + worker / domainSize).build())
        .toList();
  }
}
