package io.stagger.worker.node;

import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.transport.proto.DirectoryDeletion;
import io.stagger.transport.proto.DirectoryReport;
import io.stagger.transport.proto.WorkerMessage;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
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

  /** {@code knownPaths} has the real paths to which this worker has exported. */
  void handleRequest(DirectoryDeletion request, List<String> knownPaths) {
    if (runningRequestIds.add(request.getRequestId())) {
      environment
          .blockingPool()
          .submit(
              () -> applyRequest(request, knownPaths),
              state -> sendReport(request, state),
              cause -> {
                LOG.warn(
                    "cannot delete the output {}: {}", request.getLocation(), cause.toString());
                sendReport(request, DirectoryReport.State.STATE_KEPT);
              });
    }
  }

  private DirectoryReport.State applyRequest(DirectoryDeletion request, List<String> knownPaths)
      throws IOException {
    FileAccess files = environment.files();
    String directory = FileAccess.resolveRealPath(request.getLocation()).toString();
    long pathHash = OutputGenerations.hashRealPath(directory);
    boolean isRecordPath = pathHash == request.getPathHash();
    if (!isRecordPath && !knownPaths.contains(directory)) {
      return inspectRecordPaths(request);
    }
    // At another real path, an earlier generation may be the output that a copy came from.
    int generationCount = isRecordPath ? request.getGenerationsCount() : 1;
    for (long generation : request.getGenerationsList().subList(0, generationCount)) {
      var replacement =
          new OutputGenerations.Replacement(directory, pathHash, generation, _ -> true);
      if (!request.getIsConfirmed() && OutputGenerations.isStale(files, replacement)) {
        return DirectoryReport.State.STATE_FOUND;
      }
      if (request.getIsConfirmed() && OutputGenerations.deleteIfStale(files, replacement)) {
        LOG.info("deleted generation {} of {}", generation, directory);
      }
    }
    return inspectRecordPaths(request);
  }

  /** The named path may not lead to this machine's directory, or only through a new link. */
  private DirectoryReport.State inspectRecordPaths(DirectoryDeletion request) throws IOException {
    for (String path : request.getRecordPathsList()) {
      var replacement =
          new OutputGenerations.Replacement(
              path, OutputGenerations.computePathHash(path), request.getGenerations(0), _ -> true);
      if (OutputGenerations.isStale(environment.files(), replacement)) {
        return DirectoryReport.State.STATE_KEPT;
      }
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
