package io.stagger.worker.exact;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.simulation.SimulatedProcess;
import io.stagger.simulation.Simulator;
import io.stagger.transport.proto.SyncMode;
import io.stagger.worker.exact.ExactScenario.Delivery;
import io.stagger.worker.exact.proto.ExactMessage.BodyCase;
import io.stagger.worker.node.StageHarness;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The harness fails a test if the attempt restarts, so every recovery here is confined. */
class ExactRoundRecoveryTest {
  private static final int LAST_ROUND = 8;

  @ParameterizedTest
  @CsvSource({
    "16,PARTIAL,4", "16,TOTAL,4", "16,PARTIAL,8", "16,TOTAL,8",
    "49,PARTIAL,4", "49,TOTAL,4", "49,PARTIAL,8", "49,TOTAL,8"
  })
  void recoversWhenMemberDiesAfterFeedingFiveOthers(int memberCount, BodyCase body, int round) {
    ExactScenario scenario = createSmallScenario(1, memberCount);
    Set<Integer> fedMembers = new HashSet<>();
    scenario.setDeliveryFilter(delivery -> {
      if (delivery.sender() != 0 || delivery.receiver() == 0) {
        return true;
      }
      if (fedMembers.size() == 5) {
        return false;
      }
      if (delivery.message().getBodyCase() == body
          && delivery.message().getSenderRound() == round
          && fedMembers.add(delivery.receiver())
          && fedMembers.size() == 5) {
        scenario.harness.killMember(0);
      }
      return true;
    });
    scenario.startAttempt();
    scenario.finishAndVerify();
    assertThat(fedMembers).hasSize(5);
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void recoversFromCrashDuringHandover(boolean killsVictim, boolean deliversGrant) {
    ExactScenario scenario = new ExactScenario(2, 8, LAST_ROUND);
    Set<Integer> killedMembers = new HashSet<>();
    scenario.setDeliveryFilter(delivery -> {
      if (killedMembers.isEmpty() && delivery.message().getGrant().getSlicesCount() > 0) {
        killedMembers.add(killsVictim ? delivery.sender() : delivery.receiver());
        killedMembers.forEach(scenario.harness::killMember);
        return deliversGrant;
      }
      return !killedMembers.contains(delivery.sender());
    });
    scenario.startAttempt();
    scenario.runUntilRound(4);
    scenario.harness.getProcess(3).setSlowdown(3);
    scenario.finishAndVerify();
    assertThat(killedMembers).hasSize(1);
  }

  /** Until the grant, both members count the offered work as the thief's. */
  @ParameterizedTest
  @CsvSource({
    "OFFER,true,true",
    "OFFER,true,false",
    "OFFER,false,true",
    "OFFER,false,false",
    "STEAL_REQUEST,true,true",
    "STEAL_REQUEST,true,false",
    "STEAL_REQUEST,false,true",
    "STEAL_REQUEST,false,false"
  })
  void finishesWhenMemberStopsBeforeGrant(BodyCase body, boolean stopsSender, boolean isCrash) {
    ExactScenario scenario = new ExactScenario(7, 8, LAST_ROUND);
    Set<Integer> stoppedMembers = new HashSet<>();
    scenario.setDeliveryFilter(delivery -> {
      if (stoppedMembers.isEmpty() && delivery.message().getBodyCase() == body) {
        int member = stopsSender ? delivery.sender() : delivery.receiver();
        stoppedMembers.add(member);
        if (isCrash) {
          scenario.harness.killMember(member);
        } else {
          scenario.harness.getProcess(member).pause();
        }
        return stopsSender;
      }
      return true;
    });
    scenario.startAttempt();
    scenario.runUntilRound(4);
    scenario.harness.getProcess(3).setSlowdown(3);
    assertThat(scenario.finishAndVerify()).isLessThan(Duration.ofSeconds(8));
    assertThat(stoppedMembers).hasSize(1);
  }

  /** Member 0 is the first root and commits the result. Member 8 commits the checkpoints. */
  @ParameterizedTest
  @CsvSource({"direct,0", "direct,8", "grid,0", "grid,8"})
  void finishesWithoutSilentMemberThatIsNeverDeclaredLost(String topology, int member) {
    ExactScenario scenario = new ExactScenario(3, 9, 14);
    scenario.spec.putTuning("topology", topology);
    scenario.startAttempt();
    scenario.runUntilRound(4);
    scenario.harness.getProcess(member).pause();
    assertThat(scenario.finishAndVerify()).isLessThan(Duration.ofSeconds(5));
    assertThat(scenario.harness.listCommits())
        .anySatisfy(commit -> assertThat(commit.manifest().getSequence()).isBetween(6L, 14L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"direct", "grid"})
  void pausedMemberCatchesUpAndGetsItsSlicesBack(String topology) {
    ExactScenario scenario = new ExactScenario(4, 9, 20);
    scenario.spec.putTuning("topology", topology);
    scenario.startAttempt();
    scenario.runUntilRound(3);
    scenario.harness.getProcess(2).pause();
    scenario.runUntilRound(12);
    scenario.harness.getProcess(2).resume();
    scenario.finishAndVerify();
    List<Delivery> received =
        scenario.deliveries.stream().filter(delivery -> delivery.receiver() == 2).toList();
    assertThat(received).anyMatch(delivery -> delivery.message().hasSnapshot());
    assertThat(
            received.stream()
                .mapToInt(delivery -> delivery.message().getGrant().getSlicesCount())
                .sum())
        .isGreaterThan(50);
  }

  @Test
  void restartsFromCheckpointWithFewerMembers() {
    ExactScenario scenario = new ExactScenario(5, 6, 12);
    scenario.startAttempt();
    scenario.harness.runUntil(() -> scenario.harness.listCommits().size() == 2);
    long committedRound = scenario.harness.listCommits().getLast().manifest().getSequence();
    scenario.harness.getProcess(1).kill();
    scenario.deliveries.clear();
    scenario.startAttempt();
    scenario.finishAndVerify();
    assertThat(scenario.deliveries)
        .allMatch(delivery -> delivery.message().getSenderRound() >= committedRound);
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("stagger.exact.seeds", 150));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesSynchronousRunUnderRandomFaults(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    int memberCount = random.nextInt(3, 15);
    StageHarness harness = new StageHarness(seed, memberCount, random.nextInt(1, 3), 1);
    runWithRandomFaults(harness, random, memberCount);
  }

  static LongStream listFewerSeeds() {
    return listSeeds().filter(seed -> seed % 10 == 0);
  }

  /** With three members on each host, a grid has three levels. */
  @ParameterizedTest
  @MethodSource("listFewerSeeds")
  void matchesSynchronousRunUnderRandomFaultsOnSharedHosts(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    int memberCount = 3 * random.nextInt(8, 13);
    runWithRandomFaults(new StageHarness(seed, memberCount, 1, 3), random, memberCount);
  }

  /** Member 4 forwards its host's sums without those of member 5. Its substitute's overlap them. */
  @Test
  void recoversWhenHostReducerPausesAfterForwardingPartOfItsHost() {
    ExactScenario scenario =
        new ExactScenario(new StageHarness(6, 64, 1, 4), 64, 4, new HashChainJob(5, true));
    scenario.spec.putTuning("slices-per-thread", "8");
    scenario.setDeliveryFilter(delivery -> {
      if (delivery.message().getPartial().getRound() != 4) {
        return true;
      }
      if (delivery.sender() == 4 && delivery.receiver() == 0) {
        scenario.harness.getProcess(4).pause();
      }
      return delivery.sender() != 5 || delivery.receiver() != 4;
    });
    scenario.startAttempt();
    scenario.finishAndVerify();

    assertThat(scenario.deliveries)
        .anyMatch(delivery -> delivery.message().getPartial().getSeries() > 0);
  }

  private static void runWithRandomFaults(
      StageHarness harness, RandomGenerator random, int memberCount) {
    ExactScenario scenario =
        new ExactScenario(harness, memberCount, 3, new HashChainJob(12, random.nextInt(4) > 0));
    scenario
        .spec
        .setSyncMode(
            random.nextInt(8) > 0 ? SyncMode.SYNC_MODE_PARTIAL : SyncMode.SYNC_MODE_BARRIER)
        .putTuning("topology", random.nextBoolean() ? "grid" : "direct")
        .putTuning("max-staleness", random.nextBoolean() ? "0" : "1")
        .putTuning(
            "cache-transfer", List.of("rebuild", "move", "auto", "auto").get(random.nextInt(4)));
    harness.getNetwork().setDelay(Duration.ZERO, Duration.ofMillis(random.nextInt(1, 10)));
    harness.getNetwork().setLossProbability(random.nextInt(4) > 0 ? 0 : 0.01);
    scenario.startAttempt();
    // Members that are four apart share no partition.
    int nextVictim = random.nextInt(memberCount);
    int remainingKillCount = Math.max(1, memberCount / 4);
    for (int round : random.ints(10, 0, 13).sorted().toArray()) {
      scenario.runUntilRound(round);
      harness.getSimulator().runFor(Duration.ofMillis(random.nextInt(60)));
      if (remainingKillCount > 0 && random.nextInt(5) == 0 && !harness.isFinished()) {
        int victim = nextVictim % memberCount;
        nextVictim += 4;
        remainingKillCount--;
        harness.getProcess(victim).kill();
        harness.getSimulator().schedule(drawDuration(random), () -> harness.declareLost(victim));
      } else {
        injectTemporaryFault(harness, random, memberCount);
      }
    }
    scenario.finishAndVerify();
  }

  private static void injectTemporaryFault(
      StageHarness harness, RandomGenerator random, int memberCount) {
    Simulator simulator = harness.getSimulator();
    int member = random.nextInt(memberCount);
    SimulatedProcess process = harness.getProcess(member);
    switch (random.nextInt(3)) {
      case 0 -> {
        process.setSlowdown(random.nextInt(2, 11));
        simulator.schedule(drawDuration(random), () -> process.setSlowdown(1));
      }
      case 1 -> {
        process.pause();
        simulator.schedule(drawDuration(random), process::resume);
      }
      default -> {
        String host = harness.getWorker(member).getHost();
        random
            .ints(random.nextInt(1, memberCount), 0, memberCount)
            .filter(peer -> peer != member)
            .forEach(peer -> harness.getNetwork().cutLink(host, harness.getWorker(peer).getHost()));
        simulator.schedule(drawDuration(random), harness.getNetwork()::healLinks);
      }
    }
  }

  private static Duration drawDuration(RandomGenerator random) {
    return Duration.ofMillis(random.nextInt(random.nextInt(3) == 0 ? 50 : 3000));
  }

  private static ExactScenario createSmallScenario(long seed, int memberCount) {
    return new ExactScenario(
        new StageHarness(seed, memberCount), memberCount, 2, new HashChainJob(LAST_ROUND, true));
  }
}
