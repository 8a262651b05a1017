package io.stagger.formats.location;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileNameListingTest {
  @Test
  void namesALinkOutOfTheRootsButNoDanglingLink(@TempDir Path root, @TempDir Path outside)
      throws IOException {
    Path file = Files.createFile(Files.createDirectory(root.resolve("a")).resolve("job.json"));
    Files.createSymbolicLink(root.resolve("b"), Path.of("removed"));
    Path link = Files.createSymbolicLink(root.resolve("c"), outside);

    assertThat(
            new FileAccess(List.of(root.toString())).listFileNames(root + "/*/job.json", _ -> {}))
        .containsExactly(file.toString(), link.toString());
  }
}
