package io.stagger.worker.fixedpoint.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.StageAssignment;
import io.stagger.worker.fixedpoint.proto.LoadPolicy;
import io.stagger.worker.fixedpoint.proto.MemberProgress;
import io.stagger.worker.stage.PartitionGroups;
import io.stagger.worker.stage.Placement;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadBalancerTest {
  private static final int MEMBER_COUNT = 24;
  private static final int PARTITIONS_PER_MEMBER = 16;
  private static final long TICK_NANOS = 10_000_000;
  private static final int ROUND_TICKS = 10;

  private final LoadBalancer balancer =
      new LoadBalancer(createView(), MEMBER_COUNT, Duration.ZERO, 0);
  private List<Integer> missingPartitions = List.of();
  private double remainingRounds = 10;
  private long changeNanos;
  private long nowNanos;

  private static View createView() {
    StageAssignment.Builder assignment = StageAssignment.newBuilder();
    for (int member = 0; member < MEMBER_COUNT; member++) {
      assignment.addMembersBuilder().setFailureDomain("domain-" + member);
      assignment.addAllInitialOwners(Collections.nCopies(PARTITIONS_PER_MEMBER, member));
    }
    return new View(
        Placement.of(assignment.build()),
        LoadPolicy.getDefaultInstance(),
        new PartitionGroups(assignment.getMembersList()),
        MEMBER_COUNT,
        partition -> {
          int owner = partition / PARTITIONS_PER_MEMBER;
          return new int[] {owner, (owner + 1 + partition % PARTITIONS_PER_MEMBER) % MEMBER_COUNT};
        });
  }

  /** Returns the first policy within {@code roundCount} rounds in which all members are busy. */
  private Optional<LoadPolicy.Builder> runRounds(int roundCount, Map<Integer, Float> slowdowns) {
    Optional<LoadPolicy.Builder> policy = Optional.empty();
    for (int tick = 0; tick < roundCount * ROUND_TICKS && policy.isEmpty(); tick++) {
      nowNanos += TICK_NANOS;
      Map<Integer, MemberProgress> progress = new TreeMap<>();
      for (int member = 0; member < MEMBER_COUNT; member++) {
        progress.put(
            member,
            MemberProgress.newBuilder()
                .setMember(member)
                .setSweepSpeed(1 / slowdowns.getOrDefault(member, 1f))
                .setBusyNanos(nowNanos)
                .setRoundNanos(ROUND_TICKS * TICK_NANOS)
                .setSweeping(true)
                .addAllMissingPartitions(missingPartitions)
                .build());
      }
      policy =
          balancer.revisePolicy(
              progress, new LagMonitor.Forecast(1, changeNanos, remainingRounds), nowNanos);
    }
    return policy;
  }

  @Test
  void spreadsPartitionsOfSlowMembersOverHealthyHolders() {
    LoadPolicy.Builder policy = runRounds(3, Map.of(0, 3f, 5, 3f)).orElseThrow();

    assertThat(policy.getCapacitiesMap()).containsOnlyKeys(0, 5);
    Collection<Integer> receivers = policy.getOwnersMap().values();
    assertThat(receivers)
        .hasSizeBetween(22, 26)
        .doesNotContain(0, 5)
        .allMatch(receiver -> Collections.frequency(receivers, receiver) <= 2);
  }

  @Test
  void ignoresSlightAndBriefSlowdowns() {
    assertThat(runRounds(100, Map.of(3, 1.6f))).isEmpty();
    for (int member = 0; member < MEMBER_COUNT; member++) {
      assertThat(runRounds(1, Map.of(member, 3f))).isEmpty();
    }
  }

  @Test
  void unloadsMemberAtHalfSpeedOnlyAfterManyRounds() {
    remainingRounds = 20;
    assertThat(runRounds(20, Map.of(3, 2f))).isEmpty();
    assertThat(runRounds(20, Map.of(3, 2f))).isPresent();
  }

  @Test
  void movesOnlyPartitionsWhoseReplicasHaveArrived() {
    missingPartitions = IntStream.range(1, PARTITIONS_PER_MEMBER).boxed().toList();
    assertThat(runRounds(5, Map.of(0, 3f))).isEmpty();

    missingPartitions = List.of(10, 11, 12, 13, 14, 15);
    assertThat(runRounds(1, Map.of(0, 3f)).orElseThrow().getOwnersMap())
        .containsOnlyKeys(0, 1, 2, 3, 4, 5, 6, 7, 8, 9);
  }

  @Test
  void movesOnlyIfSavingRepaysDurationOfLastChange() {
    changeNanos = 12 * ROUND_TICKS * TICK_NANOS;
    assertThat(runRounds(50, Map.of(0, 3f))).isEmpty();

    remainingRounds = 30;
    assertThat(runRounds(1, Map.of(0, 3f))).isPresent();
  }

  @Test
  void movesNothingShortlyBeforeJobEnds() {
    remainingRounds = 2;
    assertThat(runRounds(5, Map.of(0, 3f))).isEmpty();
  }
}
