package io.stagger.formats.location;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DocumentationFilesTest {
  @TempDir Path directory;

  @Test
  void skipsDocumentationButNoData() throws IOException {
    List<String> data = List.of("README/part-0", "a/data.arrow", "b/state.json", "license.csv");
    for (String name :
        Stream.concat(
                data.stream(),
                Stream.of("README.md", "LICENSE", "a/state.json", "a/dataset_info.json"))
            .toList()) {
      Files.createDirectories(directory.resolve(name).getParent());
      Files.writeString(directory.resolve(name), "1 2");
    }
    Files.writeString(
        directory.resolve("a/state.json"), "{\"_data_files\": [{\"filename\": \"data.arrow\"}]}");
    FileAccess files = FileAccess.createUnrestricted();
    assertThat(files.listFiles(directory.toString()))
        .map(file -> directory.relativize(Path.of(file.name())).toString())
        .isEqualTo(data);
    assertThat(files.listFiles(directory + "/README.md")).hasSize(1);
  }
}
