package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.runtime.Cancellable;
import io.stagger.worker.stage.StageBlocks;
import io.stagger.worker.stage.StageContext;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One worker lacks the blocks of its slot, and copies one in {@link #COPY_TIME}. */
class MissingBlockTest {
  private static final int WORKER_COUNT = 7;
  private static final int SLOT = 3;
  private static final Duration COPY_TIME = Duration.ofSeconds(5);

  private final FixedPointFixture fixture = new FixedPointFixture(1, WORKER_COUNT);
  private final List<Runnable> pendingCopies = new ArrayList<>();

  MissingBlockTest() {
    fixture.harness.useGrid(WORKER_COUNT);
    fixture.nanosPerWork = 10_000;
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private StageContext delayCopies(StageContext context) {
    if (context.getWorkerIndex() != SLOT) {
      return context;
    }
    StageBlocks blocks =
        createProxy(
            StageBlocks.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "isLocal" -> false;
                  case "fetchBlock" -> {
                    context.getBlocks().fetchBlock((BlockRef) arguments[0], () -> {});
                    yield queueCopy((Runnable) arguments[1]);
                  }
                  default -> method.invoke(context.getBlocks(), arguments);
                });
    scheduleCopy(context);
    return createProxy(
        StageContext.class,
        (_, method, arguments) ->
            method.getName().equals("getBlocks") ? blocks : method.invoke(context, arguments));
  }

  private Cancellable queueCopy(Runnable onLocal) {
    pendingCopies.add(onLocal);
    return () -> pendingCopies.remove(onLocal);
  }

  private void scheduleCopy(StageContext context) {
    context
        .getEventLoop()
        .schedule(
            COPY_TIME,
            () -> {
              if (!pendingCopies.isEmpty()) {
                pendingCopies.removeFirst().run();
              }
              scheduleCopy(context);
            });
  }

  private Duration measureRestOfJob() {
    long startNanos = fixture.harness.getSimulator().nanoTime();
    fixture.awaitCertifiedRanks();
    return Duration.ofNanos(fixture.harness.getSimulator().nanoTime() - startNanos);
  }

  @Test
  void standbysRunTheUnitsWhoseHomeLacksTheirBlocks() {
    fixture.contextDecorator = this::delayCopies;
    fixture.startAttempt();

    assertThat(measureRestOfJob()).isLessThan(COPY_TIME);
  }

  /** The two slots share two units, and the joiner holds twelve. */
  @Test
  void joinerFirstCopiesTheUnitsThatItHasTakenOver() {
    fixture.spec.putParameters("tolerance", "1e-10");
    fixture.startAttempt();
    fixture.harness.runUntil(() -> fixture.countRounds() >= 4);
    fixture.harness.killWorker(SLOT);
    fixture.contextDecorator = this::delayCopies;
    fixture.harness.bindWorker(SLOT);
    fixture.harness.getSimulator().runFor(Duration.ofMillis(300));
    fixture.harness.killWorker(WORKER_COUNT - 1);

    assertThat(measureRestOfJob()).isLessThan(COPY_TIME.multipliedBy(4));
  }
}
