package io.stagger.coordinator.core.membership;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.core.term.ConditionWaiters;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.storage.BlockClient;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** Checks that enough failure domains answer now to store a job's results (P5). */
public final class FailureDomainProbe {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

  /** Other domains answer with their periodic heartbeats. */
  private static final int PROBED_DOMAIN_COUNT = 8;

  private final Term term;
  private final WorkerSessions sessions;
  private final DirectiveSender directives;
  private final ConditionWaiters waiters;

  public FailureDomainProbe(
      Term term, WorkerSessions sessions, DirectiveSender directives, ConditionWaiters waiters) {
    this.term = term;
    this.sessions = sessions;
    this.directives = directives;
    this.waiters = waiters;
  }

  public static String describeDomainShortage(int domainCount) {
    return "storing results safely needs %d failure domains, but %d answer"
        .formatted(BlockClient.DURABLE_COPY_COUNT, domainCount);
  }

  /** A listing and an export store no block. */
  public static int getMinDomainCount(JobSpec spec) {
    return spec.getListingOnly() || spec.hasExport() ? 1 : BlockClient.DURABLE_COPY_COUNT;
  }

  /**
   * Runs {@code onAnswered} once {@code minDomainCount} failure domains have answered a message
   * sent from now on.
   */
  public void probeFailureDomains(
      int minDomainCount, Runnable onAnswered, Consumer<Throwable> onRefused) {
    WorkerTable workers = term.getState().getWorkers();
    long probe = sessions.startProbe();
    Map<String, WorkerInfo> workersByDomain = new LinkedHashMap<>();
    sessions
        .listResponsive()
        .forEach(worker -> workersByDomain.put(worker.getFailureDomain(), worker));
    directives.requestReplies(
        workersByDomain.values().stream().limit(PROBED_DOMAIN_COUNT).toList());
    IntSupplier countAnswers =
        () ->
            WorkerTable.countFailureDomains(
                workers.listSchedulable().stream()
                    .filter(worker -> sessions.hasAnswered(worker, probe))
                    .toList());
    waiters.waitUntil(
        () -> countAnswers.getAsInt() >= minDomainCount,
        PROBE_TIMEOUT,
        () -> {
          int domainCount = countAnswers.getAsInt();
          if (domainCount >= minDomainCount) {
            onAnswered.run();
          } else {
            onRefused.accept(
                new StaggerException(ErrorCode.REFUSED, describeDomainShortage(domainCount)));
          }
        });
  }
}
