package io.stagger.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only an export to the workers replaces an output on the workers. */
class DownloadTargetTest {
  private static final String EARLIER_JOB_JSON = "{\"globalRounds\": 1}";

  @TempDir Path output;

  @Test
  void refusesADirectoryWithAGenerationBeforeTheJobRuns() {
    writeGeneration();

    assertThatThrownBy(() -> StaggerClient.checkOutput(createOutput(false)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT)
        .hasMessageContaining("stagger output delete");
    StaggerClient.checkOutput(createOutput(true));
  }

  @Test
  void refusesAGenerationThatAppearsDuringTheExport() {
    StaggerClient client =
        FakeLeader.createClient(path -> {
          if (path.endsWith("/exports")) {
            writeGeneration();
          }
          return formatResponse(path, "[]");
        });

    assertThatThrownBy(() -> client.exportResult("job-1", createOutput(false)))
        .hasMessageContaining("stagger output delete");
    assertThat(output.resolve("job.json")).hasContent(EARLIER_JOB_JSON);
  }

  /** This machine has no part, or its directory is the download of an earlier release. */
  @ParameterizedTest
  @ValueSource(strings = {"CURRENT", "REPLACED"})
  void refusesARecordedPath(String state) {
    StaggerClient client =
        FakeLeader.createClient(path -> formatResponse(path, formatRecord(state)));

    assertThatThrownBy(() -> client.checkNotRecorded(createOutput(false)))
        .hasMessageContaining("already exists on the workers");
    assertThatThrownBy(() -> client.exportResult("job-1", createOutput(false)))
        .hasMessageContaining("already exists on the workers");
    assertThat(output).isEmptyDirectory();
    client.checkNotRecorded(createOutput(true));
  }

  @Test
  void refusesARecordThatAppearsDuringTheExport() {
    var records = new AtomicReference<>("[]");
    StaggerClient client =
        FakeLeader.createClient(path -> {
          if (path.endsWith("/exports")) {
            records.set(formatRecord("CURRENT"));
          }
          return formatResponse(path, records.get());
        });

    assertThatThrownBy(() -> client.exportResult("job-1", createOutput(false)))
        .hasMessageContaining("already exists on the workers");
    assertThat(output).isEmptyDirectory();
  }

  @Test
  void writesNothingIfTheLeaderOfAnEarlierReleaseHasNoCatalog() {
    StaggerClient client =
        FakeLeader.createClient(path -> {
          if (path.equals("/v1/outputs")) {
            throw new StaggerException(ErrorCode.NOT_FOUND, "no such endpoint");
          }
          return formatResponse(path, "");
        });

    assertThatThrownBy(() -> client.exportResult("job-1", createOutput(false)))
        .hasMessageContaining("no such endpoint");
    assertThat(output).isEmptyDirectory();
  }

  @Test
  void writesAtThePathOfADeletedRecord() {
    FakeLeader.createClient(path -> formatResponse(path, formatRecord("DELETED")))
        .exportResult("job-1", createOutput(false));

    assertThat(output.resolve("job.json")).exists();
  }

  private String formatRecord(String state) {
    return "[{\"path\": \"%s\", \"generation\": 7, \"state\": \"%s\"}]".formatted(output, state);
  }

  private static byte[] formatResponse(String path, String records) {
    return (path.equals("/v1/outputs") ? records : FakeLeader.formatJob("COMPLETE"))
        .getBytes(UTF_8);
  }

  private JobOutput createOutput(boolean onWorkers) {
    return new JobOutput(output.toString(), Map.of("on-workers", "" + onWorkers), true);
  }

  private void writeGeneration() {
    try {
      Files.writeString(output.resolve("_GENERATION"), "7\n");
      Files.writeString(output.resolve("job.json"), EARLIER_JOB_JSON);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
