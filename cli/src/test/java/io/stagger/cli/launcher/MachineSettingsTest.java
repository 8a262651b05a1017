package io.stagger.cli.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.server.CoordinatorAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
