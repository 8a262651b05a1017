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
    Files.writeString(directory.resolve("a/dataset_info.json"), "{\n  \"citation\": \"\"\n}");
    FileAccess files = FileAccess.createUnrestricted();
    assertThat(files.listFiles(directory.toString()))
        .map(file -> directory.relativize(Path.of(file.name())).toString())
        .isEqualTo(data);
    assertThat(files.listFiles(directory + "/README.md")).hasSize(1);
  }

  @Test
  void readsDataWithTheNameOfDocumentation() throws IOException {
    for (String name : List.of("README.csv", "README.parquet", "README.toy", "dataset_dict.json")) {
      Files.writeString(directory.resolve(name), "{\"a\": 1, \"b\": 2}\n{\"a\": 2, \"b\": 3}\n");
    }

    assertThat(FileAccess.createUnrestricted().listFiles(directory.toString()))
        .map(file -> directory.relativize(Path.of(file.name())).toString())
        .containsExactly("README.csv", "README.parquet", "dataset_dict.json");
  }
}
