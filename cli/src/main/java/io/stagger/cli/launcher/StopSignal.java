package io.stagger.cli.launcher;

import io.stagger.worker.server.WorkerServer;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a worker tell the leader of a SIGTERM before it exits. A shutdown hook would not do, since
 * a JVM that is shutting down starts no publication on S3.
 */
final class StopSignal {
  private static final Logger LOG = LoggerFactory.getLogger(StopSignal.class);

  /** The longest notice of the common platforms. */
  private static final Duration HANDOVER_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration ANNOUNCEMENT_TIMEOUT = Duration.ofMillis(300);
  private static final int SIGTERM_EXIT_CODE = 143;

  private StopSignal() {}

  /** Returns the longest time from the signal to the start of the exit. */
  static Duration getTimeout(boolean isEphemeral) {
    return isEphemeral ? HANDOVER_TIMEOUT : ANNOUNCEMENT_TIMEOUT;
  }

  /**
   * The JDK exports its only signal API, but a direct use gives a warning that nothing suppresses.
   */
  static void installHandler(CompletableFuture<WorkerServer> server, boolean isEphemeral) {
    Consumer<Object> handler = _ -> System.exit(stopWorker(server, isEphemeral));
    try {
      Class<?> signalType = Class.forName("sun.misc.Signal");
      Class<?> handlerType = Class.forName("sun.misc.SignalHandler");
      MethodHandle accept =
          MethodHandles.publicLookup()
              .findVirtual(
                  Consumer.class, "accept", MethodType.methodType(void.class, Object.class))
              .bindTo(handler);
      signalType
          .getMethod("handle", signalType, handlerType)
          .invoke(
              null,
              signalType.getConstructor(String.class).newInstance("TERM"),
              MethodHandleProxies.asInterfaceInstance(handlerType, accept));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot handle SIGTERM", e);
    }
  }

  private static int stopWorker(CompletableFuture<WorkerServer> server, boolean isEphemeral) {
    long startNanos = System.nanoTime();
    if (isEphemeral) {
      LOG.info("Received a preemption notice; handing over work and blocks");
    }
    boolean isPermitted =
        server
            .thenCompose(WorkerServer::requestStop)
            .thenApply(_ -> true)
            .completeOnTimeout(false, getTimeout(isEphemeral).toMillis(), TimeUnit.MILLISECONDS)
            .join();
    if (!isEphemeral) {
      return SIGTERM_EXIT_CODE;
    }
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    if (!isPermitted) {
      LOG.warn("Exiting after {} ms, although the handover is incomplete", elapsedMillis);
      return SIGTERM_EXIT_CODE;
    }
    LOG.info("Handed over in {} ms", elapsedMillis);
    return 0;
  }
}
