package io.stagger.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.ErrorCode;
import io.stagger.client.ClientConfig;
import io.stagger.client.StaggerClient;
import io.stagger.client.UploadMode;
import io.stagger.client.model.CoordinatorStatus;
import io.stagger.client.model.Json;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No worker sees the input during its listing. Its holder may return before the job starts. */
class RunKeyTest {
  private static final String FAILED_LISTING =
      """
      {"id": "job-1", "idempotencyKey": "key", "state": "FAILED", "seconds": {},
       "error": {"code": "PATH_NOT_VISIBLE", "message": "no worker sees the input"}}
      """;

  @TempDir Path directory;

  @Test
  void aJobThatNeverUploadsIsNotKeyedByTheClientsFile() {
    assertThatThrownBy(() -> selectKey(UploadMode.NEVER, "1,2\n"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.PATH_NOT_VISIBLE)
        .hasMessageContaining("edges.csv");
  }

  @Test
  void aJobThatMayUploadIsKeyedByTheClientsFile() throws Exception {
    assertThat(selectKey(UploadMode.AUTO, "1,2\n"))
        .isNotEqualTo(selectKey(UploadMode.AUTO, "3,4\n"));
  }

  private String selectKey(UploadMode uploadMode, String edges) throws Exception {
    URI url = URI.create("https://localhost");
    var leader = new CoordinatorStatus("leader", url, CoordinatorStatus.State.UP, true, null);
    StaggerClient client =
        StaggerClient.createEmbedded(
            new ClientConfig(Map.of(leader.id(), url), "token", ""),
            (_, target, _) ->
                (target.getPath().equals("/v1/coordinator") ? Json.format(leader) : FAILED_LISTING)
                    .getBytes(UTF_8));
    var command = new PageRankCommand();
    command.input = Files.writeString(directory.resolve("edges.csv"), edges).toString();
    command.outputOptions.location = directory.resolve("out").toString();
    command.submissionOptions.uploadMode = uploadMode;
    var step = new RunStep("ranks", List.of("pagerank"), command, null, LocalDate.EPOCH, Map.of());
    return new RunKey(step, new JobRunner(client, directory), client, command.createRequest(), null)
        .selectKey(List.of());
  }
}
