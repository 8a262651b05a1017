package io.stagger.testing.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the shell commands of the manual and of the systemd unit. */
class OperatorProcedureTest {
  private static final Path HOME = Path.of(System.getProperty("stagger.home"));

  @TempDir Path directory;

  @Test
  void aRepeatedBackupHasExactlyTheLatestFiles() throws IOException {
    String script =
        Files.readAllLines(HOME.resolve("docs/coordinators.md")).stream()
            .filter(line -> line.contains("BACKUP/coordinator-0"))
            .collect(Collectors.joining("\n", "cd \"$1\"\n", ""));
    Path data = Files.createDirectories(directory.resolve("DIR/nodes/coordinator-0/data"));
    Path backup = Files.createDirectory(directory.resolve("BACKUP"));
    Path segment = Files.createFile(data.resolve("first-segment"));
    Shell.runScript(script, directory);
    Files.move(segment, data.resolve("second-segment"));

    Shell.runScript(script, directory);

    assertThat(backup.resolve("coordinator-0").toFile().list()).containsExactly("second-segment");
  }

  @Test
  void theServiceStartsOnlyOnAnExistingCluster() throws IOException {
    String script =
        Files.readAllLines(HOME.resolve("deploy/stagger.service")).stream()
            .filter(line -> line.startsWith("ExecStart"))
            .map(line -> line.split("=", 2)[1].replace("/var/lib/stagger", "\"$1\""))
            .map(command -> command.replace("/opt/stagger/bin/stagger", "echo"))
            .collect(Collectors.joining("\n"));

    assertThatThrownBy(() -> Shell.runScript(script, directory))
        .hasMessageContaining("exited with code");

    Files.createFile(directory.resolve("cluster.properties"));
    assertThat(Shell.runScript(script, directory)).contains("cluster start");
  }
}
