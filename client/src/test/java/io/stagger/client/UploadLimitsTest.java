package io.stagger.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.model.InputKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class UploadLimitsTest {
  @TempDir Path directory;
  private final List<String> requestedPaths = new CopyOnWriteArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "/v1/leases/1/blocks, lease 1 is closed or has expired",
    "/v1/jobs, uploaded block 1 does not exist; its lease may have expired"
  })
  void anExpiredLeaseIsARefusal(String failingPath, String message) throws IOException {
    Files.writeString(directory.resolve("edges"), "1 2\n");

    assertThatThrownBy(() -> submitUpload(failingPath, message))
        .hasFieldOrPropertyWithValue("code", ErrorCode.REFUSED)
        .hasMessageContaining("repeat");
  }

  @Test
  void tooManyFilesAreRefusedBeforeAnyIsSent() throws IOException {
    writeManyFiles();

    assertThatThrownBy(() -> submitUpload("", ""))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT)
        .hasMessageContaining("2400 files");
    assertThat(requestedPaths).isEmpty();
  }

  @Test
  @ExpectedToFail("The submission names every file, and is one log entry.")
  void anyNumberOfFilesIsUploaded() throws IOException {
    writeManyFiles();

    assertThatThrownBy(() -> submitUpload("/v1/jobs", "the submission has arrived"))
        .hasMessage("the submission has arrived");
  }

  /** Long names reach the size limit of a submission with few files. */
  private void writeManyFiles() throws IOException {
    Path deepDirectory =
        Files.createDirectories(directory.resolve(("d".repeat(250) + "/").repeat(14)));
    for (int index = 0; index < 2400; index++) {
      Files.writeString(deepDirectory.resolve("part-" + index), "1 2\n");
    }
  }

  /** The first request for {@code failingPath} gets {@code NOT_FOUND}. */
  private void submitUpload(String failingPath, String message) {
    FakeLeader.createClient(
            path -> {
              boolean isFirst = !requestedPaths.contains(path);
              requestedPaths.add(path);
              if (path.equals(failingPath) && isFirst) {
                throw new StaggerException(ErrorCode.NOT_FOUND, message);
              }
              return switch (path) {
                case "/v1/uploads" -> "{\"leaseId\": \"1\"}".getBytes(UTF_8);
                case "/v1/jobs" -> "[]".getBytes(UTF_8);
                default -> "{\"handle\": \"block\"}".getBytes(UTF_8);
              };
            })
        .submitJob(
            JobRequest.forAlgorithm("pagerank", InputKind.GRAPH)
                .setInput(JobInput.of(directory.toString()))
                .setUploadMode(UploadMode.ALWAYS),
            _ -> {});
  }
}
