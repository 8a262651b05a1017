package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.stage.StageContext;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Small shares on a machine with many more workers than cores. */
class OverloadTest {
  private static final int WORKER_COUNT = 16;

  /** Returns {@code target}, except that its method {@code methodName} returns {@code result}. */
  private static <T> T overrideMethod(Class<T> type, T target, String methodName, Object result) {
    InvocationHandler handler =
        (_, method, arguments) ->
            method.getName().equals(methodName) ? result : method.invoke(target, arguments);
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static FixedPointFixture createFixture(long nanosPerWork, int overloadFactor) {
    FixedPointFixture fixture = new FixedPointFixture(1, WORKER_COUNT);
    fixture.nanosPerWork = nanosPerWork;
    fixture.contextDecorator =
        context ->
            overrideMethod(
                StageContext.class,
                context,
                "getEventLoop",
                overrideMethod(
                    EventLoop.class, context.getEventLoop(), "getOverloadFactor", overloadFactor));
    return fixture;
  }

  private static int countMessages(FixedPointFixture fixture) {
    AtomicInteger messageCount = new AtomicInteger();
    fixture.filter = (_, _, _) -> messageCount.incrementAndGet() > 0;
    fixture.startAttempt();
    fixture.awaitCertifiedRanks();
    return messageCount.get();
  }

  @Test
  void overloadedSmallSharesSendFewerMessagesThanLargeShares() {
    int overloadedCount = countMessages(createFixture(10, 8));

    assertThat(overloadedCount)
        .isLessThan(countMessages(createFixture(10, 1)) * 3 / 4)
        .isLessThan(countMessages(createFixture(100_000, 1)));
  }

  /** A runtime in lockstep, with a solve, needs 24 rounds of one frame a link. */
  @Test
  @ExpectedToFail(
      value = "each hop of a closed cycle is a frame",
      withExceptions = AssertionError.class)
  void aSmallShareSendsNoMoreFramesThanRoundsInLockstep() {
    FixedPointFixture fixture = createFixture(10, 8);
    int[] frameCounts = new int[WORKER_COUNT * WORKER_COUNT];
    fixture.filter =
        (sender, receiver, message) -> {
          frameCounts[sender * WORKER_COUNT + receiver] += message.hasFrame() ? 1 : 0;
          return true;
        };

    fixture.runToCompletion();

    assertThat(IntStream.of(frameCounts).filter(count -> count > 0).average().orElseThrow())
        .isLessThanOrEqualTo(24);
  }

  @Test
  void unitsStayWhileRandomWorkersLoseLessTimeThanAMoveTakes() {
    FixedPointFixture fixture = createFixture(20_000, 8);
    SplittableRandom random = new SplittableRandom(1);
    fixture.startAttempt();
    for (int interval = 0; interval < 20; interval++) {
      int worker = random.nextInt(WORKER_COUNT);
      fixture.setSlowdown(worker, 4);
      fixture.harness.getSimulator().runFor(Duration.ofMillis(200));
      fixture.setSlowdown(worker, 1);
    }

    fixture.awaitCertifiedRanks();
    assertThat(fixture.handovers).isEmpty();
  }
}
