package io.stagger.worker.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileIdentityTest {
  @TempDir Path directory;

  @Test
  void machinesWithClonesOfOneDiskImageDoNotShareItsFiles() throws IOException {
    Path file = Files.createFile(directory.resolve("part-0"));

    assertThat(computeHash(file, "boot-1", "host-a"))
        .isEqualTo(computeHash(file, "boot-1", "host-a"))
        .isNotEqualTo(computeHash(file, "boot-2", "host-a"))
        .isNotEqualTo(computeHash(file, "boot-1", "host-b"));
  }

  private long computeHash(Path file, String bootId, String hostName) throws IOException {
    Files.writeString(
        Files.createDirectories(directory.resolve("random")).resolve("boot_id"), bootId);
    Files.writeString(directory.resolve("hostname"), hostName);
    return new FileIdentity(directory).computeHash(directory.resolve("part-*"), file);
  }
}
