package io.stagger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.stagger.cli.launcher.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataRestoreTest {
  @TempDir Path directory;

  @AfterEach
  void stopCluster() throws IOException {
    runCommand("cluster stop").requireSuccess();
  }

  /** No entry is lost, so only the declaration tells the coordinator of the restore. */
  @Test
  void aDeclaredRestoreWaitsForAWorkerThatIsDown() throws IOException {
    runCommand("cluster start --workers 3 --coordinators 1 --worker-memory 128m").requireSuccess();
    Path backup = Files.createDirectory(directory.resolve("running"));
    Files.writeString(backup.resolve("identity"), "coordinator-0");
    runCommand("coordinator restore @running").requireError(2, "another coordinator uses");
    Files.writeString(backup.resolve("identity"), "../other");
    runCommand("coordinator restore @running").requireError(2, "coordinators are coordinator-0");
    runCommand("cluster stop").requireSuccess();
    Files.move(directory.resolve("cluster/nodes/coordinator-0/data"), directory.resolve("backup"));
    Files.createFile(directory.resolve("cluster/nodes/worker-2/removed"));

    runCommand("coordinator restore @backup").requireSuccess();
    runCommand("cluster start").requireSuccess();

    assertThat(getUnreportedNames()).map(JsonNode::asText).containsExactly("worker-2");
    runCommand("cluster remove worker-2").requireSuccess();
    assertThat(getUnreportedNames()).isEmpty();
  }

  @Test
  void aStartLaunchesTheWorkersThatExitOnTheRestore() throws IOException {
    runCommand("cluster start --workers 2 --coordinators 1 --worker-memory 128m").requireSuccess();
    Path data = directory.resolve("cluster/nodes/coordinator-0/data");
    killCoordinator();
    try (Stream<Path> paths = Files.walk(data)) {
      for (Path path : paths.toList()) {
        Files.copy(path, directory.resolve("backup").resolve(data.relativize(path)));
      }
    }
    runCommand("cluster start").requireSuccess();
    Files.writeString(directory.resolve("edges.tsv"), "1\t2\n2\t3\n3\t1\n");
    runCommand("dataset import graph edges --input @edges.tsv").requireSuccess();
    killCoordinator();

    runCommand("coordinator restore @backup").requireSuccess();

    runCommand("cluster start --timeout 60s").requireSuccess();
    assertThat(getUnreportedNames()).isEmpty();
  }

  @Test
  void refusesTheBackupOfAnotherMachinesCoordinator() throws IOException {
    runCommand("cluster init --coordinator-hosts 127.0.0.1,127.0.0.2,127.0.0.3").requireSuccess();
    ClusterDirectory.open(directory.resolve("cluster"))
        .updateMachineSettings(Map.of("host", "127.0.0.2"));
    Path backup = Files.createDirectory(directory.resolve("backup"));
    Files.writeString(backup.resolve("identity"), "coordinator-0");

    runCommand("coordinator restore @backup").requireError(2, "this machine runs coordinator-1");
  }

  private void killCoordinator() throws IOException {
    String pid = Files.readString(directory.resolve("cluster/nodes/coordinator-0/pid")).strip();
    ProcessHandle process = ProcessHandle.of(Long.parseLong(pid)).orElseThrow();
    process.destroyForcibly();
    process.onExit().join();
  }

  private JsonNode getUnreportedNames() throws IOException {
    return runCommand("cluster status").requireSuccess().at("/storage/unreportedSinceRestore");
  }

  private CommandResult runCommand(String commandLine) throws IOException {
    return CommandResult.runCommand(directory, commandLine + " --cluster @cluster");
  }
}
