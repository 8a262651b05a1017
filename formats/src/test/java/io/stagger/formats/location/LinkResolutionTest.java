package io.stagger.formats.location;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LinkResolutionTest {
  @Test
  void resolvesOnlyTheLinksBelowTheInnermostAllowedRoot(@TempDir Path directory)
      throws IOException {
    Files.createDirectories(directory.resolve("disk-7/night-2"));
    Path root = Files.createSymbolicLink(directory.resolve("data"), Path.of("disk-7"));
    Path current = Files.createSymbolicLink(root.resolve("current"), Path.of("night-2"));
    var files = new FileAccess(List.of(directory.toString(), root.toString()));

    assertThat(files.resolveLinksBelowRoot(current)).isEqualTo(root.resolve("night-2"));
    assertThat(files.resolveLinksBelowRoot(root)).isEqualTo(root);
  }
}
