package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.SyncMode;
import io.stagger.worker.fixedpoint.proto.Epoch;
import io.stagger.worker.stage.StageContext;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers are lost in turn, and more often than the longest interval between two backups. */
class RepeatedLossTest {
  private static final int WORKER_COUNT = 7;
  private static final int ROUNDS_PER_LOSS = 6;

  private final FixedPointFixture fixture = new FixedPointFixture(1, WORKER_COUNT);

  private void startJob() {
    fixture.harness.useGrid(WORKER_COUNT);
    fixture.spec.putParameters("tolerance", "1e-10");
    fixture.nanosPerWork = 10_000;
    fixture.startAttempt();
  }

  private void runRounds(int roundCount) {
    int endRound = fixture.countRounds() + roundCount;
    fixture.harness.runUntil(
        () -> fixture.countRounds() >= endRound || fixture.harness.isFinished());
  }

  /** A replacement that comes just before the next loss has no backups, but a third worker has. */
  @ParameterizedTest
  @ValueSource(ints = {0, ROUNDS_PER_LOSS})
  void convergesWhileEachWorkerIsReplacedAfter(int vacantRounds) {
    startJob();
    runRounds(ROUNDS_PER_LOSS);

    for (int lossCount = 0; !fixture.harness.isFinished(); lossCount++) {
      assertThat(lossCount).isLessThan(10);
      fixture.harness.killWorker(lossCount % WORKER_COUNT);
      runRounds(vacantRounds);
      fixture.harness.bindWorker(lossCount % WORKER_COUNT);
      runRounds(Math.max(1, ROUNDS_PER_LOSS - vacantRounds));
    }

    fixture.awaitCertifiedRanks();
    assertThat(fixture.countRounds()).isLessThan(8 * ROUNDS_PER_LOSS);
  }

  /** Without any loss, a unit has one backup in 16 tasks. */
  @Test
  void backupsBecomeRareOnceTheLossesEnd() {
    fixture.spec.putParameters("damping", "0.96").putTuning("checkpoint-interval-millis", "999999");
    fixture.spec.setSyncMode(SyncMode.SYNC_MODE_BARRIER).putTuning("hops-per-step", "1");
    startJob();
    for (int slot = 0; slot < 4; slot++) {
      runRounds(2);
      fixture.harness.killWorker(slot);
      fixture.harness.bindWorker(slot);
    }
    runRounds(32);
    int[] backupCount = {0};
    fixture.filter =
        (_, _, message) -> {
          backupCount[0] += message.hasBackup() ? 1 : 0;
          return true;
        };
    runRounds(16);

    assertThat(fixture.harness.isFinished()).isFalse();
    assertThat(backupCount[0]).isBetween(1, 4 * 6 * WORKER_COUNT);
  }

  @Test
  void unitsWithoutBackupsShareOneRequestToTheLeader() {
    int[] requestCount = {0};
    fixture.contextDecorator =
        context ->
            (StageContext)
                Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {StageContext.class},
                    (_, method, arguments) -> {
                      requestCount[0] += method.getName().equals("fetchLastCommit") ? 1 : 0;
                      return method.invoke(context, arguments);
                    });
    fixture.harness.useGrid(2);
    fixture.nanosPerWork = 10_000;
    fixture.startAttempt();
    runRounds(1);
    fixture.harness.killWorker(WORKER_COUNT - 1);
    fixture.awaitCertifiedRanks();

    assertThat(requestCount[0]).isBetween(1, 3);
  }

  @Test
  void recoveryIsTheCheckpointOfARequestedHandover() {
    startJob();
    runRounds(2);
    fixture.harness.getProcess(0).kill();
    fixture.harness.requestHandover();
    fixture.harness.declareLost(0);
    fixture.harness.awaitHandover();

    assertThat(fixture.epochs.tailMap(1L).values())
        .extracting(Epoch::getSnapshot)
        .containsExactly(Epoch.Snapshot.CHECKPOINT);
  }

  @Test
  void firstRecoveryKeepsTheEstimateAndStoresNoCheckpoint() {
    startJob();
    runRounds(ROUNDS_PER_LOSS);

    fixture.harness.killWorker(4);

    fixture.awaitCertifiedRanks();
    Epoch recovery = fixture.listRecoveries().getFirst();
    assertThat(recovery.getSnapshot()).isEqualTo(Epoch.Snapshot.NONE);
    assertThat(recovery.getProgress().getEstimate())
        .isPositive()
        .isLessThan(recovery.getProgress().getFirstEstimate());
  }
}
