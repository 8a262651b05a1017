package io.stagger.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.model.CoordinatorStatus;
import io.stagger.client.model.DownloadReport;
import io.stagger.client.model.Json;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The leader is a function, and the workers' hosts are literal addresses, so nothing connects. */
@Timeout(30)
class DownloadReporterTest {
  private static final URI LEADER_URL = URI.create("https://localhost");
  private static final String JOB_JSON =
      """
      {"id": "job-1", "idempotencyKey": "key", "state": "COMPLETE", "seconds": {},
       "submitTime": "2001-01-01T00:00:00Z"}
      """;

  @TempDir Path output;
  private final List<String> reports = new ArrayList<>();
  private String workerHost = "127.0.0.1";
  private long recordedGeneration = 7;
  private boolean hasQueryEndpoint = true;

  @Test
  void reportsADownloadOnAMachineWithoutAPart() {
    exportResult();

    assertThat(reports).containsExactly("7 on 127.0.0.1");
  }

  @Test
  void reportsNothingOnAMachineWithoutWorkers() {
    workerHost = "203.0.113.1";

    exportResult();

    assertThat(reports).isEmpty();
  }

  @Test
  void reportsNothingAtAPathWithoutAGeneration() {
    recordedGeneration = 0;

    exportResult();

    assertThat(reports).isEmpty();
  }

  @Test
  void publishesWithALeaderOfAnEarlierRelease() {
    hasQueryEndpoint = false;

    exportResult();

    assertThat(output.resolve("job.json")).exists();
  }

  private void exportResult() {
    StaggerClient.createEmbedded(
            new ClientConfig(Map.of("leader", LEADER_URL), "token", ""),
            (_, target, body) -> handleRequest(target.getPath(), body).getBytes(UTF_8))
        .exportResult("job-1", new JobOutput(output.toString(), Map.of(), true));
  }

  private String handleRequest(String path, byte[] body) {
    if (path.startsWith("/v1/generations/")) {
      DownloadReport report = HttpTransport.parseResponse(body, DownloadReport.class);
      reports.add(Path.of(path).getName(2) + " on " + report.host());
    }
    return switch (path) {
      case "/v1/coordinator" ->
          Json.format(
              new CoordinatorStatus("leader", LEADER_URL, CoordinatorStatus.State.UP, true, null));
      case "/v1/cluster" -> "{\"workers\": [{\"host\": \"%s\"}]}".formatted(workerHost);
      case "/v1/generation-queries" -> {
        if (!hasQueryEndpoint) {
          throw new StaggerException(ErrorCode.NOT_FOUND, "no such endpoint");
        }
        yield "{\"generation\": %d}".formatted(recordedGeneration);
      }
      default -> JOB_JSON;
    };
  }
}
