package io.stagger.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.cli.launcher.Node;
import io.stagger.client.model.ClusterStatus;
import io.stagger.client.model.CoordinatorStatus;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterReportTest {
  private static final String LEADER_ID = "coordinator-0";
  @TempDir Path directory;

  @Test
  void answeringLeaderIsUpDespiteAFailedProbeAndAMissingPidFile() {
    var node = new Node(LEADER_ID, Node.Role.COORDINATOR, 0, directory);
    var probe =
        new CoordinatorStatus(
            LEADER_ID,
            URI.create("https://127.0.0.1:1"),
            CoordinatorStatus.State.DOWN,
            false,
            null);
    var status = new ClusterStatus(LEADER_ID, List.of(), 2, 0, 0, 0, 0, List.of());

    ClusterReport report =
        ClusterReport.createReport(Map.of(LEADER_ID, node), List.of(probe), status);

    assertThat(report.formatText()).contains("UP (leader)").doesNotContain("DOWN");
  }

  @Test
  void namesAnExcludedWorkerWithTheReason() {
    var worker = new ClusterStatus.Worker("w", "UP", "a", 1, "a", 1, 1, 0, 0, 0, "it is slow");
    var status = new ClusterStatus(LEADER_ID, List.of(worker), 2, 1, 0, 0, 0, List.of());

    assertThat(ClusterReport.createReport(Map.of(), List.of(), status).formatText())
        .contains("Jobs run without w: it is slow.");
  }

  @Test
  void aWorkerWithoutAPidFileIsDownOnlyIfTheLeaderDoesNotHearIt() {
    var nodes =
        Map.of(
            "supervised",
            new Node("supervised", Node.Role.WORKER, 0, directory),
            "stopped",
            new Node("stopped", Node.Role.WORKER, 1, directory));
    var worker = new ClusterStatus.Worker("supervised", "UP", "a", 1, "a", 1, 1, 0, 0, 0, null);
    var status = new ClusterStatus(LEADER_ID, List.of(worker), 2, 1, 0, 0, 0, List.of());

    assertThat(ClusterReport.createReport(nodes, List.of(), status).nodes())
        .map(node -> node.id() + " " + node.state())
        .containsExactlyInAnyOrder("supervised UP", "stopped DOWN");
  }
}
