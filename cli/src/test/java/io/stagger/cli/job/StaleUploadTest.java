package io.stagger.cli.job;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.client.RecordedOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StaleUploadTest {
  @ParameterizedTest
  @ValueSource(strings = {"links", "links/*.npy", "runs/*/centroids.npy"})
  void anUploadThatReachesAReplacedGenerationIsRefused(String name, @TempDir Path directory)
      throws IOException {
    Path root = directory.toRealPath();
    Path output = FakeCatalog.writeGeneration(root.resolve("runs/out"), 5);
    Files.createSymbolicLink(
        Files.createDirectory(root.resolve("links")).resolve("a.npy"),
        output.resolve("centroids.npy"));
    String location = root.resolve(name).toString();
    var catalog = new FakeCatalog();
    catalog.putRecord(output, 5);
    RecordedOutput.checkCurrentCopies(catalog, location);

    catalog.putRecord(output, 7);

    assertThatThrownBy(() -> RecordedOutput.checkCurrentCopies(catalog, location))
        .hasMessageContaining("no current copy");
  }
}
