package io.stagger.client;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.model.CoordinatorStatus;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends requests to whichever coordinator leads, and retries through elections. Thread-safe. */
final class LeaderConnection {
  private static final ApiRequest PROBE =
      ApiRequest.of("GET", "/v1/coordinator").withResponseTimeout(Duration.ofSeconds(2));
  private static final Duration MAX_RESPONSE_TIMEOUT = Duration.ofSeconds(30);

  /** Shortens the timeout when every coordinator refuses connections: no election is under way. */
  private static final int STOPPED_CLUSTER_DIVISOR = 8;

  private record Probe(CoordinatorStatus status, @Nullable StaggerException failure) {
    static Probe ofFailure(String id, URI url, StaggerException failure) {
      return new Probe(
          new CoordinatorStatus(id, url, CoordinatorStatus.State.DOWN, false, null), failure);
    }

    String describeState() {
      return failure != null
          ? String.valueOf(failure.getMessage())
          : status.id() + " is " + status.state();
    }
  }

  private final ClientConfig config;
  private final ApiTransport transport;
  private final Duration leaderTimeout;
  private volatile @Nullable URI knownLeader;

  LeaderConnection(ClientConfig config, ApiTransport transport, Duration leaderTimeout) {
    this.config = config;
    this.leaderTimeout = leaderTimeout;
    this.transport = transport;
  }

  /**
   * Returns a connection that shares this one's transport, and makes one attempt for each request.
   */
  LeaderConnection withoutRetries() {
    return new LeaderConnection(config, transport, Duration.ZERO);
  }

  <T> T sendRequest(ApiRequest request, Class<T> responseType) {
    return HttpTransport.parseResponse(sendRequest(request), responseType);
  }

  byte[] sendRequest(ApiRequest request) {
    return sendRequest(request, () -> {});
  }

  /**
   * Returns the response body. After an attempt that may have changed state, a failure is never
   * {@code UNAVAILABLE} or {@code REFUSED}, which promise that nothing changed.
   *
   * @param onUnknownOutcome runs after such an attempt, which may apply even after this call
   */
  byte[] sendRequest(ApiRequest request, Runnable onUnknownOutcome) {
    var backoff = new Backoff();
    boolean possiblyApplied = false;
    ApiRequest attempt = request;
    while (true) {
      try {
        // A change goes only to a coordinator that has just answered. Sent to a dead or paused
        // one, it would have an unknown outcome.
        URI cached = request.changesState() ? null : knownLeader;
        return transport.sendRequest(cached == null ? findLeader() : cached, attempt);
      } catch (StaggerException e) {
        ErrorCode code = e.getCode();
        if (request.changesState() && code == ErrorCode.OUTCOME_UNKNOWN) {
          possiblyApplied = true;
          onUnknownOutcome.run();
        }
        if (possiblyApplied && code == ErrorCode.NOT_FOUND && request.method().equals("DELETE")) {
          return new byte[0];
        }
        if (!isContactFailure(e) && !(possiblyApplied && code == ErrorCode.REFUSED)) {
          throw e;
        }
        knownLeader = null;
        boolean stopped = !possiblyApplied && e.getCause() instanceof ClusterStoppedException;
        if (!backoff.waitBeforeRetry(
            stopped ? leaderTimeout.dividedBy(STOPPED_CLUSTER_DIVISOR) : leaderTimeout)) {
          throw new StaggerException(
              possiblyApplied ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE,
              String.valueOf(e.getMessage()),
              e);
        }
        if (e.getCause() instanceof SocketTimeoutException
            && attempt.responseTimeout().compareTo(MAX_RESPONSE_TIMEOUT) < 0) {
          attempt = attempt.withResponseTimeout(attempt.responseTimeout().multipliedBy(2));
        }
      }
    }
  }

  /** Sends a request that only releases resources early, once, and returns whether it succeeded. */
  boolean trySendRequest(ApiRequest request) {
    try {
      URI cached = knownLeader;
      transport.sendRequest(cached == null ? findLeader() : cached, request);
      return true;
    } catch (StaggerException e) {
      return false;
    }
  }

  static boolean isContactFailure(StaggerException failure) {
    return failure.getCode() == ErrorCode.UNAVAILABLE
        || failure.getCode() == ErrorCode.OUTCOME_UNKNOWN;
  }

  /** A coordinator that the leader does not reach is no part of its majority, although it votes. */
  List<CoordinatorStatus> getCoordinators() {
    List<CoordinatorStatus> statuses =
        startProbes().stream().map(probe -> probe.join().status()).toList();
    boolean hasLeader = statuses.stream().anyMatch(CoordinatorStatus::leader);
    return statuses.stream()
        .map(status ->
            hasLeader
                    && status.state() == CoordinatorStatus.State.UP
                    && status.leaderUrl() == null
                    && !status.leader()
                ? new CoordinatorStatus(
                    status.id(), status.url(), CoordinatorStatus.State.RECOVERING, false, null)
                : status)
        .toList();
  }

  /** Asks all coordinators at once, so that a silent one causes no delay. */
  private URI findLeader() {
    List<CompletableFuture<Probe>> probes = startProbes();
    List<CompletableFuture<Probe>> pending = new ArrayList<>(probes);
    while (!pending.isEmpty()) {
      var probe =
          (Probe) CompletableFuture.anyOf(pending.toArray(CompletableFuture<?>[]::new)).join();
      if (probe.status().leader()) {
        knownLeader = probe.status().url();
        return probe.status().url();
      }
      pending.removeIf(future -> future.isDone() && !future.join().status().leader());
    }
    throw describeMissingLeader(probes.stream().map(CompletableFuture::join).toList());
  }

  private static StaggerException describeMissingLeader(List<Probe> probes) {
    String details = probes.stream().map(Probe::describeState).collect(Collectors.joining("; "));
    long answerCount = probes.size() - countFailures(probes, _ -> true);
    if (answerCount == 0
        && countFailures(probes, e -> e.getCode() == ErrorCode.UNAUTHENTICATED) > 0) {
      return new StaggerException(ErrorCode.UNAUTHENTICATED, details);
    }
    boolean stopped =
        countFailures(probes, e -> e.getCause() instanceof ConnectException) == probes.size();
    return new StaggerException(
        ErrorCode.UNAVAILABLE,
        "the cluster has no leader: %d of %d coordinators answer, and a majority is %d (%s)"
            .formatted(answerCount, probes.size(), probes.size() / 2 + 1, details),
        stopped ? new ClusterStoppedException() : null);
  }

  private static long countFailures(List<Probe> probes, Predicate<StaggerException> condition) {
    return probes.stream()
        .filter(probe -> probe.failure() != null && condition.test(probe.failure()))
        .count();
  }

  private List<CompletableFuture<Probe>> startProbes() {
    return config.coordinators().entrySet().stream()
        .map(entry ->
            CompletableFuture.supplyAsync(
                () -> probeCoordinator(entry.getKey(), entry.getValue()),
                Thread.ofPlatform().daemon().name("probe")::start))
        .toList();
  }

  private Probe probeCoordinator(String id, URI url) {
    try {
      CoordinatorStatus own =
          StartupJson.parseRecord(transport.sendRequest(url, PROBE), CoordinatorStatus.class);
      // The configured URL may be a tunnel to the one that the coordinator reports.
      return new Probe(
          new CoordinatorStatus(id, url, own.state(), own.leader(), own.leaderUrl()), null);
    } catch (StaggerException e) {
      return Probe.ofFailure(id, url, e);
    } catch (IOException e) {
      return Probe.ofFailure(id, url, HttpTransport.describeInvalidResponse(e));
    }
  }

  private static final class ClusterStoppedException extends Exception {
    private static final long serialVersionUID = 1;

    ClusterStoppedException() {
      super("every coordinator refuses connections");
    }
  }
}
