package io.stagger.formats.location;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HuggingFaceFilesTest {
  private static final String SHARD = "data-00000-of-00001.arrow";
  private static final String CACHE = "cache-2d0a802b78a30b76.arrow";

  @TempDir Path directory;

  @Test
  void theStateSelectsTheShards() throws IOException {
    writeState(SHARD);
    writeFiles(SHARD, CACHE, "cache-aa0a802b78a30b76_00000_of_00002.arrow");

    assertThat(listNames("")).containsExactly(SHARD);
  }

  @Test
  void aShardOfAnEarlierSaveIsRefused() throws IOException {
    writeState(SHARD);
    writeFiles(SHARD, "data-00000-of-00002.arrow", "data-00001-of-00002.arrow");

    assertThatThrownBy(() -> listNames(""))
        .hasMessageContainingAll("state.json", "data-00000-of-00002.arrow");
  }

  @Test
  void withoutAStateACacheIsReadOnlyAlone() throws IOException {
    writeFiles("pages-train.arrow", CACHE);

    assertThatThrownBy(() -> listNames("")).hasMessageContaining(CACHE);
    assertThatThrownBy(() -> listNames("/*.arrow")).hasMessageContaining(CACHE);
    assertThat(listNames("/pages-*.arrow")).containsExactly("pages-train.arrow");
    assertThat(listNames("/cache-*.arrow")).containsExactly(CACHE);
  }

  @Test
  void aStateWithRowsIsData() throws IOException {
    writeFiles(SHARD);
    Files.writeString(directory.resolve("state.json"), "{\"src\": 1, \"dst\": 2}\n");

    assertThat(listNames("")).containsExactly(SHARD, "state.json");
  }

  private void writeState(String shardName) throws IOException {
    Files.writeString(
        directory.resolve("state.json"),
        "{\n  \"_data_files\": [\n    {\n      \"filename\": \"%s\"\n    }\n  ],\n  \"_split\": null\n}"
            .formatted(shardName));
  }

  private void writeFiles(String... names) throws IOException {
    for (String name : names) {
      Files.writeString(directory.resolve(name), "rows");
    }
  }

  private List<String> listNames(String glob) {
    return FileAccess.createUnrestricted().listFiles(directory + glob).stream()
        .map(file -> directory.relativize(Path.of(file.name())).toString())
        .toList();
  }
}
