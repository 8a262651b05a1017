package io.stagger.cli.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.coordinator.server.CoordinatorAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.SetSystemProperty;

class MachineSettingsTest {
  @Test
  void aStartWithTheStoredOptionsNeedsNoDiskSpace(@TempDir Path path) throws IOException {
    var coordinator = new CoordinatorAddress("coordinator-0", "127.0.0.2", 7400, 7401, 7402);
    ClusterDirectory cluster = ClusterDirectory.create(path, List.of(coordinator), Map.of());
    cluster.updateMachineSettings(Map.of("host", "127.0.0.3", "workers", "1"));
    Path file = path.resolve("machine.properties");
    Path original = Files.createLink(path.resolve("original"), file);

    cluster.updateMachineSettings(Map.of("workers", "1"));

    assertThat(Files.isSameFile(file, original)).isTrue();
  }

  @Test
  @SetSystemProperty(key = "user.name", value = "root")
  void rootCannotStartTheNodesOfAnotherUser(@TempDir Path path) throws IOException {
    ClusterDirectory cluster = ClusterDirectory.createLocal(path, 1);
    cluster.updateMachineSettings(Map.of("workers", "2"));
    Path file = path.resolve("machine.properties");
    if (Files.getAttribute(file, "unix:uid").equals(0)) {
      Files.setAttribute(file, "unix:uid", 65_534);
    }

    assertThatThrownBy(() -> cluster.updateMachineSettings(Map.of("workers", "3")))
        .hasMessageContaining("sudo -u " + Files.getOwner(file).getName());
    assertThat(cluster.readSettings().getWorkerCount()).isEqualTo(2);
  }

  @Test
  void aTemplateThatWasCopiedOverALocalClusterIsRefused(@TempDir Path root) throws IOException {
    var coordinator = new CoordinatorAddress("coordinator-0", "127.0.0.2", 7400, 7401, 7402);
    Path template = root.resolve("template");
    ClusterDirectory.create(template, List.of(coordinator), Map.of());
    ClusterDirectory cluster = ClusterDirectory.createLocal(root.resolve("machine"), 1);
    cluster.updateMachineSettings(Map.of("workers", "2"));
    Files.createDirectory(cluster.getWorker(cluster.readSettings(), 0).directory());
    Files.copy(
        template.resolve("cluster.properties"),
        cluster.path().resolve("cluster.properties"),
        StandardCopyOption.REPLACE_EXISTING);

    assertThatThrownBy(() -> cluster.updateMachineSettings(Map.of()))
        .hasMessageContaining("has the nodes of a local cluster");
  }
}
