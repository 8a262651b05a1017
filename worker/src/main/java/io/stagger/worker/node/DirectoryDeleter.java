package io.stagger.worker.node;

import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.transport.proto.DirectoryDeletion;
import io.stagger.transport.proto.DirectoryReport;
import io.stagger.transport.proto.WorkerMessage;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds this machine's directory of a deleted output, and removes it once the leader confirms. */
final class DirectoryDeleter {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryDeleter.class);

  private final WorkerEnvironment environment;
  private final LeaderConnection leader;
  private final Set<Long> runningRequestIds = new HashSet<>();

  DirectoryDeleter(WorkerEnvironment environment, LeaderConnection leader) {
    this.environment = environment;
    this.leader = leader;
  }

  void handleRequest(DirectoryDeletion request) {
    if (runningRequestIds.add(request.getRequestId())) {
      environment
          .blockingPool()
          .submit(
              () -> applyRequest(request),
              state -> sendReport(request, state),
              cause -> {
                LOG.warn(
                    "cannot delete the output {}: {}", request.getLocation(), cause.toString());
                sendReport(request, DirectoryReport.State.STATE_KEPT);
              });
    }
  }

  private DirectoryReport.State applyRequest(DirectoryDeletion request) throws IOException {
    FileAccess files = environment.files();
    var replacement =
        new OutputGenerations.Replacement(
            request.getLocation(), request.getPathHash(), request.getGeneration(), _ -> true);
    if (!request.getIsConfirmed()) {
      return OutputGenerations.isStale(files, replacement)
          ? DirectoryReport.State.STATE_FOUND
          : DirectoryReport.State.STATE_ABSENT;
    }
    if (OutputGenerations.deleteIfStale(files, replacement)) {
      LOG.info("deleted generation {} of {}", request.getGeneration(), request.getLocation());
    }
    return DirectoryReport.State.STATE_ABSENT;
  }

  private void sendReport(DirectoryDeletion request, DirectoryReport.State state) {
    runningRequestIds.remove(request.getRequestId());
    leader.send(
        WorkerMessage.newBuilder()
            .setDirectoryReport(
                DirectoryReport.newBuilder().setRequestId(request.getRequestId()).setState(state))
            .build());
  }
}
