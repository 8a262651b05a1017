package io.stagger.testing.simulator;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.api.result.ResultCodec;
import io.stagger.api.result.ResultPart;
import io.stagger.coordinator.core.ClusterService;
import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.proto.ResultLease;
import io.stagger.simulation.Simulator;
import io.stagger.transport.proto.Manifest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A client that retries through elections. Each method runs the simulation until it has an answer.
 */
final class SimulatedClient {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(8);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final long TIME_LIMIT_NANOS = Duration.ofMinutes(8).toNanos();

  /** One committed round, as a reader gets it. */
  record Round(Manifest manifest, List<ResultPart> parts) {}

  private final Simulator simulator;
  private final SimulatedCluster cluster;

  SimulatedClient(Simulator simulator, SimulatedCluster cluster) {
    this.simulator = simulator;
    this.cluster = cluster;
  }

  <T> T call(Function<ClusterService, CompletableFuture<T>> request) {
    while (true) {
      CompletableFuture<T> reply = request.apply(cluster.findLeader().getService());
      if (simulator.tryRunUntil(reply::isDone, REQUEST_TIMEOUT)) {
        if (!reply.isCompletedExceptionally()) {
          return reply.resultNow();
        } else if (!(reply.exceptionNow() instanceof StaggerException failure)) {
          throw new AssertionError("a request failed unexpectedly: " + reply, reply.exceptionNow());
        } else if (!EnumSet.of(ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN, ErrorCode.REFUSED)
            .contains(failure.getCode())) {
          throw failure;
        }
      }
      sleep(RETRY_DELAY, reply::toString);
    }
  }

  /** Fails with {@code describeWait} once the simulation has run far longer than all its faults. */
  void sleep(Duration duration, Supplier<String> describeWait) {
    if (simulator.nanoTime() > TIME_LIMIT_NANOS) {
      throw new AssertionError("JobsFinishAfterFaultsEnd: " + describeWait.get());
    }
    simulator.runFor(duration);
  }

  Round readRound(String jobId, boolean latestRound) {
    ResultLease lease = call(service -> service.openResult(jobId, latestRound));
    List<ResultPart> parts = new ArrayList<>();
    for (int index = 0; index < lease.getManifest().getEntriesCount(); index++) {
      if (BlockTable.isResultEntry(lease.getManifest().getEntries(index))) {
        int entryIndex = index;
        parts.addAll(
            ResultCodec.decode(
                call(service -> service.readResultBlock(lease.getLeaseId(), entryIndex))));
      }
    }
    call(service -> service.closeLease(lease.getLeaseId(), true));
    return new Round(lease.getManifest(), parts);
  }
}
