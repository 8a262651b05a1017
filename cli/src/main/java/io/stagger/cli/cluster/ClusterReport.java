package io.stagger.cli.cluster;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.cli.console.TextFormat;
import io.stagger.cli.launcher.ClusterDirectory;
import io.stagger.cli.launcher.Node;
import io.stagger.client.StaggerClient;
import io.stagger.client.model.ClusterStatus;
import io.stagger.client.model.CoordinatorStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The output of {@code cluster status}: this machine's processes, merged with the leader's view.
 *
 * @param storage null when no leader answers
 */
record ClusterReport(List<NodeReport> nodes, boolean acceptingJobs, @Nullable Storage storage) {
  /** One node. Only the nodes of this machine have a pid, while they run, and a data directory. */
  record NodeReport(
      String id,
      String role,
      String state,
      @Nullable Long pid,
      @Nullable String dataDirectory,
      boolean leader,
      @Nullable String address,
      @Nullable String failureDomain,
      @Nullable String exclusionReason) {}

  record Storage(
      int requiredFailureDomains,
      int answeringFailureDomains,
      long blockCount,
      long underReplicatedBlockCount,
      long unavailableBlockCount,
      List<String> unreportedSinceRestore) {}

  static ClusterReport collectReport(Path clusterPath, StaggerClient client) throws IOException {
    Map<String, Node> localNodes = new LinkedHashMap<>();
    if (ClusterDirectory.hasCluster(clusterPath)) {
      ClusterDirectory.open(clusterPath)
          .listNodes()
          .forEach(node -> localNodes.put(node.id(), node));
    }
    List<CoordinatorStatus> coordinators = client.getCoordinators();
    ClusterStatus status = null;
    try {
      if (localNodes.isEmpty() || coordinators.stream().anyMatch(CoordinatorStatus::leader)) {
        status = client.getCluster();
      }
    } catch (StaggerException e) {
      if (localNodes.isEmpty() || e.getCode() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
    }
    return createReport(localNodes, coordinators, status);
  }

  /** {@code status} is newer than {@code coordinators}, and null if no leader answers. */
  static ClusterReport createReport(
      Map<String, Node> localNodes,
      List<CoordinatorStatus> coordinators,
      @Nullable ClusterStatus status) {
    Map<String, NodeReport> reports = new LinkedHashMap<>();
    for (CoordinatorStatus coordinator : coordinators) {
      boolean leader = status != null && status.leader().equals(coordinator.id());
      reports.put(
          coordinator.id(),
          new NodeReport(
              coordinator.id(),
              "coordinator",
              // The leader has answered after its probe, which may have timed out.
              (leader ? CoordinatorStatus.State.UP : coordinator.state()).name(),
              null,
              null,
              leader,
              coordinator.url().toString(),
              null,
              null));
    }
    // Without a leader, a running process is all that is known of a worker.
    String unlistedState = status == null ? "UP" : "STARTING";
    localNodes.forEach((id, node) -> {
      String state = node.findProcess().isPresent() ? unlistedState : "DOWN";
      reports.putIfAbsent(
          id, new NodeReport(id, "worker", state, null, null, false, null, null, null));
    });
    Storage storage = null;
    if (status != null) {
      for (ClusterStatus.Worker worker : status.workers()) {
        reports.put(
            worker.id(),
            new NodeReport(
                worker.id(),
                "worker",
                worker.state(),
                null,
                null,
                false,
                worker.host() + ":" + worker.port(),
                worker.failureDomain(),
                worker.exclusionReason()));
      }
      storage =
          new Storage(
              status.requiredFailureDomains(),
              status.answeringFailureDomains(),
              status.blockCount(),
              status.underReplicatedBlockCount(),
              status.unavailableBlockCount(),
              status.unreportedSinceRestore());
    }
    localNodes.forEach(
        (id, node) -> reports.computeIfPresent(id, (_, report) -> addProcess(report, node)));
    return new ClusterReport(
        List.copyOf(reports.values()),
        storage != null && storage.answeringFailureDomains() >= storage.requiredFailureDomains(),
        storage);
  }

  /** A node that answers is up even without a known process, as under another supervisor. */
  private static NodeReport addProcess(NodeReport report, Node node) {
    Long pid = node.findProcess().map(ProcessHandle::pid).orElse(null);
    return new NodeReport(
        report.id(),
        report.role(),
        report.state(),
        pid,
        node.getDataDirectory().toString(),
        report.leader(),
        report.address(),
        report.failureDomain(),
        report.exclusionReason());
  }

  String formatText() {
    String table =
        TextFormat.formatTable(
            List.of("NODE", "STATE", "PID", "ADDRESS", "FAILURE DOMAIN"),
            nodes,
            node ->
                List.of(
                    node.id(),
                    node.state() + (node.leader() ? " (leader)" : ""),
                    Objects.toString(node.pid(), ""),
                    Objects.toString(node.address(), ""),
                    Objects.toString(node.failureDomain(), "")));
    if (storage == null) {
      return table + "\nNo leader answers, so jobs are not accepted.";
    }
    return table
        + "\n%d failure domains answer; jobs need %d. Blocks: %d, under-replicated: %d, unavailable: %d."
            .formatted(
                storage.answeringFailureDomains(),
                storage.requiredFailureDomains(),
                storage.blockCount(),
                storage.underReplicatedBlockCount(),
                storage.unavailableBlockCount())
        + nodes.stream()
            .filter(node -> node.exclusionReason() != null)
            .map(node -> "\nJobs run without %s: %s.".formatted(node.id(), node.exclusionReason()))
            .collect(Collectors.joining())
        + (storage.unreportedSinceRestore().isEmpty()
            ? ""
            : "\nNot reported since the metadata was restored: %s. Start or remove them."
                .formatted(String.join(", ", storage.unreportedSinceRestore())));
  }
}
