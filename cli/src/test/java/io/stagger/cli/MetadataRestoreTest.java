package io.stagger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

  private JsonNode getUnreportedNames() throws IOException {
    return runCommand("cluster status").requireSuccess().at("/storage/unreportedSinceRestore");
  }

  private CommandResult runCommand(String commandLine) throws IOException {
    return CommandResult.runCommand(directory, commandLine + " --cluster @cluster");
  }
}
