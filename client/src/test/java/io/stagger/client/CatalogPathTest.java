package io.stagger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogPathTest {
  @Test
  void aLookupFollowsDanglingLinks(@TempDir Path directory) throws IOException {
    Path root = directory.toRealPath();
    Files.createSymbolicLink(root.resolve("latest"), Path.of("store/b"));
    Path night =
        Files.createSymbolicLink(
            Files.createDirectory(root.resolve("nights")).resolve("1"), Path.of("../latest"));

    assertThat(CatalogClient.resolveRealPath(night + "/ranks")).isEqualTo(root + "/store/b/ranks");
  }
}
