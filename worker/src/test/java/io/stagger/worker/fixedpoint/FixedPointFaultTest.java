package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.SyncMode;
import io.stagger.worker.node.StageHarness;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class FixedPointFaultTest {
  private static final int MEMBER_COUNT = 9;

  /** Returns a job that takes several virtual seconds. */
  private static FixedPointFixture createFixture(long seed, String exchange) {
    FixedPointFixture fixture = new FixedPointFixture(seed, MEMBER_COUNT);
    fixture
        .spec
        .putTuning("exchange", exchange)
        .putTuning("max-staleness", "4")
        .putParameters("tolerance", "1e-10");
    fixture.nanosPerWork = 10_000;
    return fixture;
  }

  @Test
  void recoversWhenOwnerDiesAfterPartialPublish() {
    FixedPointFixture fixture = createFixture(1, "direct");
    int owner = 4;
    Set<Integer> suppliedMembers = new HashSet<>();
    fixture.filter =
        (sender, receiver, envelope) ->
            sender != owner
                || envelope.getVersion().getRound() < 6
                || (receiver != owner
                    && suppliedMembers.size() < 5
                    && suppliedMembers.add(receiver));
    fixture.startAttempt();
    fixture.harness.runUntil(() -> suppliedMembers.size() == 5);
    fixture.harness.getProcess(owner).kill();
    // The five members run rounds on the version that the other three never get.
    fixture.harness.getSimulator().runFor(Duration.ofMillis(300));
    fixture.harness.declareLost(owner);

    fixture.awaitCertifiedRanks();
  }

  @ParameterizedTest
  @CsvSource({"direct, true", "direct, false", "grid, true", "grid, false"})
  void recoversWhenMemberDiesDuringHandover(String exchange, boolean killsPreviousOwner) {
    FixedPointFixture fixture = createFixture(2, exchange);
    AtomicInteger killedMember = new AtomicInteger(-1);
    fixture.filter =
        (sender, receiver, envelope) ->
            !envelope.hasHandover()
                || killedMember.compareAndSet(-1, killsPreviousOwner ? sender : receiver)
                || sender != killedMember.get();
    fixture.setSlowdown(3, 3);
    fixture.startAttempt();
    fixture.harness.runUntil(() -> killedMember.get() >= 0);
    fixture.harness.killMember(killedMember.get());

    fixture.awaitCertifiedRanks();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 4})
  void repeatsGlobalRoundWhenMemberDiesDuringIt(int member) {
    FixedPointFixture fixture = new FixedPointFixture(3, MEMBER_COUNT);
    fixture.spec.putTuning("exchange", "grid").putTuning("max-staleness", "4");
    Set<Integer> frozenMembers = new HashSet<>();
    fixture.filter =
        (sender, _, envelope) -> {
          if (envelope.getVersion().getFrozen()) {
            frozenMembers.add(sender);
          }
          return true;
        };
    fixture.startAttempt();
    fixture.harness.runUntil(() -> frozenMembers.contains(member));
    fixture.harness.killMember(member);

    assertThat(fixture.awaitCertifiedRanks().getSummary().getGlobalRounds()).isGreaterThan(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"direct", "grid"})
  void movesPartitionsFromSlowMemberAndBackOnce(String exchange) {
    FixedPointFixture fixture = createFixture(4, exchange);
    fixture.setSlowdown(0, 3);
    fixture.startAttempt();
    fixture.harness.runUntil(() -> fixture.getCapacity(0) < 1);
    fixture.setSlowdown(0, 1);
    fixture.harness.runUntil(() -> fixture.harness.getStatistics(0).getReassignedPartitions() > 3);

    fixture.awaitCertifiedRanks();
    assertThat(fixture.policies).hasSize(2);
  }

  @Test
  void keepsOnePolicyWhileMemberStaysSlow() {
    FixedPointFixture fixture = createFixture(5, "grid");
    fixture.setSlowdown(5, 3);
    fixture.startAttempt();

    fixture.awaitCertifiedRanks();
    assertThat(fixture.policies).hasSize(1);
    assertThat(fixture.policies.firstEntry().getValue().getCapacitiesMap()).containsOnlyKeys(5);
  }

  /** Member 0 is the root, member 3 is a reducer, and every member is a relay. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 4})
  void finishesWithoutSilentMemberThatIsNeverDeclaredLost(int member) {
    FixedPointFixture fixture = createFixture(6, "grid");
    fixture.startAttempt();
    fixture.harness.getSimulator().runFor(Duration.ofMillis(700));
    fixture.harness.getProcess(member).kill();

    fixture.awaitCertifiedRanks();
    assertThat(fixture.getCapacity(member)).isZero();
  }

  @Test
  void restartsFromCheckpointWithFewerMembers() {
    FixedPointFixture fixture = createFixture(7, "direct");
    fixture.startAttempt();
    fixture.harness.runUntil(() -> !fixture.harness.listCommits().isEmpty());
    Manifest checkpoint = fixture.harness.listCommits().getFirst().manifest();
    fixture.harness.getProcess(2).kill();
    fixture.assignment.setCheckpoint(checkpoint);
    // The checkpoint meets this tolerance, so only a start from the initial values takes long.
    fixture.spec.putParameters(
        "tolerance", Double.toString(2 * FixedPointFixture.getErrorBound(checkpoint)));
    fixture.startAttempt();

    long checkpointRounds = checkpoint.getSummary().getRounds();
    assertThat(fixture.awaitCertifiedRanks().getSummary().getRounds())
        .isBetween(checkpointRounds, checkpointRounds + 4);
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("stagger.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void certifiesRanksUnderRandomFaults(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    FixedPointFixture fixture = createFixture(seed, random.nextBoolean() ? "grid" : "direct");
    fixture
        .spec
        .setSyncMode(seed % 5 == 0 ? SyncMode.SYNC_MODE_BARRIER : SyncMode.SYNC_MODE_PARTIAL)
        .putTuning("max-staleness", Integer.toString(random.nextInt(5)))
        .putTuning("checkpoint-interval-millis", Integer.toString(random.nextInt(1000)));
    StageHarness harness = fixture.harness;
    fixture.startAttempt();
    int crashStep = random.nextInt(12);
    for (int step = 0; step < 8; step++) {
      harness.getSimulator().runFor(Duration.ofMillis(random.nextInt(700)));
      int member = random.nextInt(MEMBER_COUNT);
      Duration duration = Duration.ofMillis(random.nextInt(3000));
      if (step == crashStep) {
        harness.getProcess(member).kill();
        harness.getSimulator().schedule(duration, () -> harness.declareLost(member));
        continue;
      }
      switch (random.nextInt(3)) {
        case 0 -> fixture.setSlowdown(member, random.nextInt(1, 11));
        case 1 -> {
          harness.getProcess(member).pause();
          harness.getSimulator().schedule(duration, harness.getProcess(member)::resume);
        }
        default -> cutOutboundLinks(harness, member, duration);
      }
    }

    fixture.awaitCertifiedRanks();
  }

  private static void cutOutboundLinks(StageHarness harness, int member, Duration duration) {
    for (int target = 0; target < MEMBER_COUNT; target++) {
      harness
          .getNetwork()
          .cutLink(harness.getWorker(member).getHost(), harness.getWorker(target).getHost());
    }
    harness.getSimulator().schedule(duration, harness.getNetwork()::healLinks);
  }
}
