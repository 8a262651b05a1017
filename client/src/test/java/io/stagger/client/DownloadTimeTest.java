package io.stagger.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.client.model.CoordinatorStatus;
import io.stagger.client.model.Json;
import io.stagger.formats.output.ExportTimes;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A download's time is compared with those of other exports, so it must be the leader's. */
@Timeout(30)
class DownloadTimeTest {
  private static final String EXPORT_JOB_TIME = "2001-01-01T00:00:00Z";

  @Test
  void ignoresASlowClientClock(@TempDir Path directory) throws IOException {
    Path output = directory.resolve("output");

    createClient("2999-01-01T00:00:00Z").exportResult("job-1", JobOutput.of(output.toString()));

    assertThat(readExportTime(output)).isEqualTo("2999-01-01T00:00:00Z");
  }

  @Test
  void ignoresAFastClientClock(@TempDir Path directory) throws IOException {
    Path output = directory.resolve("output");

    createClient("2001-01-01T00:00:01Z").exportResult("job-1", JobOutput.of(output.toString()));

    assertThat(readExportTime(output)).isEqualTo("2001-01-01T00:00:01Z");
  }

  @Test
  void usesTheFailedExportJobWithoutAnOpenTime(@TempDir Path directory) throws IOException {
    Path output = directory.resolve("output");

    createClient(null).exportResult("job-1", JobOutput.of(output.toString()));

    assertThat(readExportTime(output)).isEqualTo(EXPORT_JOB_TIME);
  }

  private static Instant readExportTime(Path output) throws IOException {
    return ExportTimes.findSubmitTime(Files.readString(output.resolve("job.json"))).orElseThrow();
  }

  /** Returns a client whose export jobs fail, so that it downloads. It opens no connection. */
  private static StaggerClient createClient(@Nullable String openTime) {
    URI url = URI.create("https://localhost");
    var leader = new CoordinatorStatus("leader", url, CoordinatorStatus.State.UP, true, null);
    String job = formatJob("job-1", "COMPLETE", "2000-01-01T00:00:00Z");
    String result =
        "{\"leaseId\": \"1\", \"job\": %s%s}"
            .formatted(job, openTime == null ? "" : ", \"openTime\": \"" + openTime + "\"");
    Map<String, String> responses =
        Map.of(
            "/v1/coordinator",
            Json.format(leader),
            "/v1/jobs/job-1/exports",
            formatJob("job-2", "FAILED", EXPORT_JOB_TIME),
            "/v1/outputs",
            "[]",
            "/v1/jobs/job-1/results",
            result);
    return StaggerClient.createEmbedded(
        new ClientConfig(Map.of(leader.id(), url), "token", ""),
        (_, target, _) -> responses.getOrDefault(target.getPath(), job).getBytes(UTF_8));
  }

  private static String formatJob(String id, String state, String submitTime) {
    return """
    {"id": "%s", "idempotencyKey": "%s", "state": "%s", "submitTime": "%s", "seconds": {}}\
    """
        .formatted(id, id, state, submitTime);
  }
}
