package io.stagger.worker.exact;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.result.ResultCodec;
import io.stagger.simulation.SimulatedProcess;
import io.stagger.simulation.Simulator;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.SyncMode;
import io.stagger.worker.exact.ExactScenario.Delivery;
import io.stagger.worker.exact.proto.ExactMessage.BodyCase;
import io.stagger.worker.exact.proto.RoundMetadata;
import io.stagger.worker.node.StageHarness;
import io.stagger.worker.runtime.proto.Envelope;
import io.stagger.worker.runtime.proto.StealMessage;
import io.stagger.worker.stage.Placement;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The harness fails a test if the attempt restarts, so every recovery here is confined. */
class ExactRoundRecoveryTest {
  private static final int LAST_ROUND = 8;

  @ParameterizedTest
  @CsvSource({
    "25,PARTIAL,4", "16,UPDATE,4", "25,PARTIAL,8", "16,UPDATE,8",
    "49,PARTIAL,4", "49,UPDATE,4", "49,PARTIAL,8", "49,UPDATE,8"
  })
  void recoversWhenWorkerDiesAfterFeedingFiveOthers(int workerCount, BodyCase body, int round) {
    ExactScenario scenario = createSmallScenario(1, workerCount);
    Set<Integer> fedWorkers = new HashSet<>();
    scenario.setDeliveryFilter(delivery -> {
      if (delivery.sender() != 0 || delivery.receiver() == 0) {
        return true;
      }
      if (fedWorkers.size() == 5) {
        return false;
      }
      if (delivery.message().getBodyCase() == body
          && delivery.message().getSenderRound() == round
          && fedWorkers.add(delivery.receiver())
          && fedWorkers.size() == 5) {
        scenario.harness.killWorker(0);
      }
      return true;
    });
    scenario.startAttempt();
    scenario.finishAndVerify();
    assertThat(fedWorkers).hasSize(5);
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void recoversFromCrashDuringHandover(boolean killsVictim, boolean deliversGrant) {
    ExactScenario scenario = new ExactScenario(2, 8, LAST_ROUND);
    Set<Integer> killedWorkers = new HashSet<>();
    scenario.setDeliveryFilter(delivery -> {
      if (killedWorkers.isEmpty() && delivery.getGrantSize() > 0) {
        killedWorkers.add(killsVictim ? delivery.sender() : delivery.receiver());
        killedWorkers.forEach(scenario.harness::killWorker);
        return deliversGrant;
      }
      return !killedWorkers.contains(delivery.sender());
    });
    scenario.startAttempt();
    scenario.runUntilRound(4);
    scenario.harness.getProcess(3).setSlowdown(3);
    scenario.finishAndVerify();
    assertThat(killedWorkers).hasSize(1);
  }

  /** A load report has no body. */
  @ParameterizedTest
  @CsvSource({
    "BODY_NOT_SET,true,true",
    "BODY_NOT_SET,true,false",
    "BODY_NOT_SET,false,true",
    "BODY_NOT_SET,false,false",
    "REQUEST,true,true",
    "REQUEST,true,false",
    "REQUEST,false,true",
    "REQUEST,false,false"
  })
  void finishesWhenWorkerStopsBeforeGrant(
      StealMessage.BodyCase body, boolean stopsSender, boolean isCrash) {
    ExactScenario scenario = new ExactScenario(7, 8, LAST_ROUND);
    Set<Integer> stoppedWorkers = new HashSet<>();
    scenario.setDeliveryFilter(delivery -> {
      if (stoppedWorkers.isEmpty()
          && delivery.steal().getRound() >= 4
          && delivery.steal().getBodyCase() == body
          && (delivery.steal().hasRequest() || delivery.sender() == 3)) {
        int worker = stopsSender ? delivery.sender() : delivery.receiver();
        stoppedWorkers.add(worker);
        if (isCrash) {
          scenario.harness.killWorker(worker);
        } else {
          scenario.harness.getProcess(worker).pause();
        }
        return stopsSender;
      }
      return true;
    });
    scenario.startAttempt();
    scenario.runUntilRound(4);
    scenario.harness.getProcess(3).setSlowdown(3);
    assertThat(scenario.finishAndVerify()).isLessThan(Duration.ofSeconds(8));
    assertThat(stoppedWorkers).hasSize(1);
  }

  /** Worker 0 is the first root and commits the result. Worker 8 commits the checkpoints. */
  @ParameterizedTest
  @ValueSource(ints = {0, 8})
  void finishesWithoutSilentWorkerThatIsNeverDeclaredLost(int worker) {
    ExactScenario scenario = new ExactScenario(3, 9, 14);
    scenario.startAttempt();
    scenario.runUntilRound(4);
    scenario.harness.getProcess(worker).pause();
    assertThat(scenario.finishAndVerify()).isLessThan(Duration.ofSeconds(5));
    assertThat(scenario.harness.listCommits())
        .anySatisfy(commit -> assertThat(commit.manifest().getSequence()).isBetween(6L, 14L));
  }

  @Test
  void pausedWorkerCatchesUpAndGetsItsSlicesBack() {
    ExactScenario scenario = runWithPausedWorker(15_000, /* sendsCache= */ false);
    List<Delivery> received =
        scenario.deliveries.stream().filter(delivery -> delivery.receiver() == 2).toList();
    assertThat(received).anyMatch(delivery -> delivery.catchUp().hasSnapshotPart());
    int lostCount =
        scenario.deliveries.stream()
            .filter(delivery -> delivery.sender() == 2)
            .mapToInt(Delivery::getGrantSize)
            .sum();
    int regainedCount = received.stream().mapToInt(Delivery::getGrantSize).sum();
    assertThat(64 - lostCount + regainedCount).isGreaterThan(50);
    assertThat(regainedCount).isGreaterThan(64 / 2);
  }

  @Test
  @ExpectedToFail(ExactScenario.REBUILD_COST_LIMIT)
  void pausedWorkerGetsItsSlicesBackWithCostlyRebuilds() {
    assertThat(
            runWithPausedWorker(ExactScenario.COSTLY_REBUILD_MICROS, /* sendsCache= */ false)
                .deliveries
                .stream()
                .filter(delivery -> delivery.receiver() == 2)
                .mapToInt(Delivery::getGrantSize)
                .sum())
        .isGreaterThan(50);
  }

  @Test
  void pausedWorkerGetsItsSlicesBackWithSentCaches() {
    assertThat(
            runWithPausedWorker(ExactScenario.COSTLY_REBUILD_MICROS, /* sendsCache= */ true)
                .deliveries
                .stream()
                .filter(delivery -> delivery.receiver() == 2)
                .mapToInt(Delivery::getGrantSize)
                .sum())
        .isGreaterThan(50);
  }

  private static ExactScenario runWithPausedWorker(long rebuildMicros, boolean sendsCache) {
    ExactScenario scenario = new ExactScenario(4, 9, 20);
    scenario.setMoveCost(rebuildMicros, sendsCache);
    scenario.startAttempt();
    scenario.runUntilRound(3);
    scenario.harness.getProcess(2).pause();
    scenario.runUntilRound(12);
    scenario.harness.getProcess(2).resume();
    scenario.finishAndVerify();
    return scenario;
  }

  @Test
  void restartsFromCheckpointWithFewerWorkers() {
    ExactScenario scenario = new ExactScenario(5, 6, 12);
    scenario.startAttempt();
    scenario.harness.runUntil(() -> scenario.harness.listCommits().size() == 2);
    long committedRound = scenario.harness.listCommits().getLast().manifest().getSequence();
    scenario.harness.getProcess(1).kill();
    scenario.deliveries.clear();
    scenario.startAttempt();
    scenario.finishAndVerify();
    assertThat(scenario.deliveries)
        .filteredOn(delivery -> delivery.channel() == Envelope.Channel.EXCHANGE)
        .allMatch(delivery -> delivery.message().getSenderRound() >= committedRound);
  }

  @Test
  void resumesFromACheckpointOfFormatVersion1() {
    ExactScenario scenario = new ExactScenario(5, 4, 8);
    HashChainJob job = new HashChainJob(8, true);
    ByteBuffer model = job.encodeModel(scenario.getReferenceModel(5));
    Manifest.Builder checkpoint =
        Manifest.newBuilder()
            .setSequence(5)
            .setMetadata(
                RoundMetadata.newBuilder().setFormatVersion(1).setRound(5).build().toByteString());
    checkpoint
        .addEntriesBuilder()
        .setRole(ResultCodec.ROLE)
        .setBlock(scenario.harness.storeBlock(ResultCodec.encode(List.of()), 0, 1));
    checkpoint
        .addEntriesBuilder()
        .setRole("model")
        .setBlock(scenario.harness.storeBlock(MemorySegment.ofBuffer(model), 0, 1));

    scenario.startAttempt(Optional.of(checkpoint.build()));
    scenario.finishAndVerify();

    assertThat(scenario.taskCounts.get("map")).isEqualTo(4 * 64 * 4);
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("stagger.exact.seeds", 150));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesSynchronousRunUnderRandomFaults(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    int workerCount = random.nextInt(3, 15);
    StageHarness harness = new StageHarness(seed, workerCount, random.nextInt(1, 3), 1);
    runWithRandomFaults(harness, random, workerCount);
  }

  static LongStream listFewerSeeds() {
    return listSeeds().filter(seed -> seed % 10 == 0);
  }

  @ParameterizedTest
  @MethodSource("listFewerSeeds")
  void matchesSynchronousRunUnderRandomFaultsOnSharedHosts(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    int workerCount = 3 * random.nextInt(8, 13);
    runWithRandomFaults(new StageHarness(seed, workerCount, 1, 3), random, workerCount);
  }

  /**
   * Worker 4 forwards its group's sums without those of worker 5. Its substitute's overlap them.
   */
  @Test
  void recoversWhenGroupReducerPausesAfterForwardingPartOfItsGroup() {
    ExactScenario scenario =
        new ExactScenario(new StageHarness(6, 64, 1, 4), 64, 4, new HashChainJob(5, true));
    scenario.spec.putTuning("slices-per-thread", "8");
    scenario.setDeliveryFilter(delivery -> {
      if (delivery.message().getPartial().getRound() != 4) {
        return true;
      }
      if (delivery.sender() == 4 && delivery.receiver() >= 8) {
        scenario.harness.getProcess(4).pause();
      }
      return delivery.sender() != 5 || delivery.receiver() != 4;
    });
    scenario.startAttempt();
    scenario.finishAndVerify();

    // Worker 12 is a root of the shard that worker 4 reduces, and worker 7 is the group's spare.
    assertThat(scenario.deliveries)
        .filteredOn(delivery ->
            delivery.receiver() == 12 && delivery.message().getPartial().getRound() == 4)
        .map(Delivery::sender)
        .contains(4, 7);
  }

  private static void runWithRandomFaults(
      StageHarness harness, RandomGenerator random, int workerCount) {
    runWithRandomFaults(harness, random, workerCount, new HashChainJob(12, random.nextInt(4) > 0));
  }

  static void runWithRandomFaults(
      StageHarness harness, RandomGenerator random, int workerCount, HashChainJob job) {
    runWithRandomFaults(new ExactScenario(harness, workerCount, 3, job), random, workerCount);
  }

  static void runWithRandomFaults(ExactScenario scenario, RandomGenerator random, int workerCount) {
    StageHarness harness = scenario.harness;
    scenario.spec.setSyncMode(
        random.nextInt(8) > 0 ? SyncMode.SYNC_MODE_PARTIAL : SyncMode.SYNC_MODE_BARRIER);
    scenario.rebuildMicros = random.nextBoolean() ? 40_000 : 9_000;
    harness.getNetwork().setDelay(Duration.ZERO, Duration.ofMillis(random.nextInt(1, 10)));
    harness.getNetwork().setLossProbability(random.nextInt(4) > 0 ? 0 : 0.01);
    scenario.startAttempt();
    BitSet victims = new BitSet();
    int nextVictim = random.nextInt(workerCount);
    int remainingKillCount = Math.max(1, workerCount / 4);
    for (int round : random.ints(10, 0, 13).sorted().toArray()) {
      scenario.runUntilRound(round);
      harness.getSimulator().runFor(Duration.ofMillis(random.nextInt(60)));
      if (remainingKillCount > 0 && random.nextInt(5) == 0 && !harness.isFinished()) {
        while (sharesUnitWithAny(harness.getPlacement(), nextVictim % workerCount, victims)) {
          nextVictim++;
        }
        int victim = nextVictim % workerCount;
        victims.set(victim);
        nextVictim += 4;
        remainingKillCount--;
        harness.getProcess(victim).kill();
        harness.getSimulator().schedule(drawDuration(random), () -> harness.declareLost(victim));
      } else {
        injectTemporaryFault(harness, random, workerCount);
      }
    }
    scenario.finishAndVerify();
  }

  /** The loss of both slots of a unit ends the attempt. */
  private static boolean sharesUnitWithAny(Placement placement, int slot, BitSet others) {
    return IntStream.range(0, placement.getPartitionCount())
        .anyMatch(unit ->
            (placement.getHomeSlot(unit) == slot && others.get(placement.getStandbySlot(unit)))
                || (placement.getStandbySlot(unit) == slot
                    && others.get(placement.getHomeSlot(unit))));
  }

  static void injectTemporaryFault(StageHarness harness, RandomGenerator random, int workerCount) {
    Simulator simulator = harness.getSimulator();
    int worker = random.nextInt(workerCount);
    SimulatedProcess process = harness.getProcess(worker);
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
        String host = harness.getWorker(worker).getHost();
        random
            .ints(random.nextInt(1, workerCount), 0, workerCount)
            .filter(peer -> peer != worker)
            .forEach(peer -> harness.getNetwork().cutLink(host, harness.getWorker(peer).getHost()));
        simulator.schedule(drawDuration(random), harness.getNetwork()::healLinks);
      }
    }
  }

  private static Duration drawDuration(RandomGenerator random) {
    return Duration.ofMillis(random.nextInt(random.nextInt(3) == 0 ? 50 : 3000));
  }

  private static ExactScenario createSmallScenario(long seed, int workerCount) {
    return new ExactScenario(
        new StageHarness(seed, workerCount), workerCount, 2, new HashChainJob(LAST_ROUND, true));
  }
}
