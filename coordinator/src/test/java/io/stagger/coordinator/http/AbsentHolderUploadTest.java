package io.stagger.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.client.JobInput;
import io.stagger.client.JobRequest;
import io.stagger.client.StaggerClient;
import io.stagger.client.UploadMode;
import io.stagger.client.model.InputKind;
import io.stagger.formats.location.FileCount;
import io.stagger.formats.location.ShardNames;
import io.stagger.transport.proto.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No worker sees an input, and a machine that is down may have its own files at that path. */
class AbsentHolderUploadTest {
  @TempDir Path directory;
  private ApiFixture api;
  private Path input;

  @BeforeEach
  void startApi() throws IOException {
    input = Files.createDirectory(directory.resolve("links"));
    api = new ApiFixture(directory);
    api.service.inputVisibility = spec -> spec.getInput().getUploadedFilesCount() > 0;
    api.service.invisibilityReason =
        ShardNames.MISSING_SHARDS_TEXT + ", since " + ShardNames.ABSENT_HOLDER_TEXT;
  }

  @AfterEach
  void stopApi() {
    api.close();
  }

  @ParameterizedTest
  @CsvSource({
    "part-0, '', ''",
    "part-0, '', any",
    "part-0, '', 2",
    "part-0-of-1, '', any",
    "part-0-of-2, /part-*, ''"
  })
  void aPossibleShardIsNotUploadedAndItsJobWaits(String name, String suffix, String fileCount)
      throws IOException {
    submitJob(name, suffix, fileCount);

    assertThat(api.service.submissions)
        .allMatch(spec -> spec.getInput().getUploadedFilesCount() == 0)
        .map(JobSpec::getUploadableLocationsCount)
        .containsExactly(1, 0);
  }

  @ParameterizedTest
  @CsvSource({"part-0, /part-0, ''", "part-0, '', 1", "part-0-of-1, '', ''"})
  void aCompleteInputIsUploadedAtOnce(String name, String suffix, String fileCount)
      throws IOException {
    submitJob(name, suffix, fileCount);

    assertThat(api.service.submissions)
        .map(spec -> spec.getInput().getUploadedFilesCount())
        .containsExactly(0, 1);
  }

  @Test
  void theListingOfAPossibleShardWaitsToo() throws IOException {
    Files.writeString(input.resolve("part-0"), "1 2\n");

    new StaggerClient(api.config)
        .listInput(JobInput.of(input.toString()), List.of(), List.of(), UploadMode.AUTO, null);

    assertThat(api.service.submissions)
        .map(JobSpec::getUploadableLocationsCount)
        .containsExactly(1, 0);
  }

  private void submitJob(String name, String suffix, String fileCount) throws IOException {
    Files.writeString(input.resolve(name), "1 2\n");
    Map<String, String> options =
        fileCount.isEmpty() ? Map.of() : Map.of(FileCount.OPTION, fileCount);
    new StaggerClient(api.config)
        .submitJob(
            JobRequest.forAlgorithm("pagerank", InputKind.GRAPH)
                .setInput(new JobInput(input + suffix, options)),
            _ -> {});
  }
}
