package io.stagger.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stagger.api.result.ResultCodec;
import io.stagger.api.result.ResultPart;
import io.stagger.api.result.ResultValues;
import io.stagger.coordinator.proto.ClusterView;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobTimeline;
import io.stagger.coordinator.proto.JobView;
import io.stagger.coordinator.proto.StageView;
import io.stagger.coordinator.proto.WorkerState;
import io.stagger.coordinator.proto.WorkerTimeline;
import io.stagger.coordinator.proto.WorkerView;
import io.stagger.formats.npy.NpyHeader;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.StageStatistics;
import io.stagger.transport.proto.TraceSpan;
import io.stagger.transport.proto.WorkerInfo;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ApiServerTest {
  private static final JobView RUNNING_JOB =
      JobView.newBuilder()
          .setId("job-0")
          .setSpec(JobSpec.newBuilder().setAlgorithm("pagerank"))
          .setState(JobState.JOB_STATE_RUNNING)
          .setSubmitMillis(1000)
          .setSummary(
              JobSummary.newBuilder()
                  .setRounds(41)
                  .putMetrics("errorBound", 7.1e-7)
                  .putMetrics("vertexCount", 3e9)
                  .putMetrics("state", 1)
                  .putMetrics("diverged", Double.NaN))
          .addStages(
              StageView.newBuilder()
                  .setKind(StageKind.STAGE_KIND_IMPORT)
                  .setStartMillis(1000)
                  .setEndMillis(7000))
          .addStages(
              StageView.newBuilder()
                  .setKind(StageKind.STAGE_KIND_ITERATE)
                  .setStartMillis(7000)
                  .setFraction(0.25)
                  .setStatistics(
                      StageStatistics.newBuilder()
                          .setComputeNanos(98)
                          .setWaitNanos(2)
                          .setMessageBytes(5)
                          .setBlockBytes(6)))
          .build();

  @AutoClose HttpClient http;
  @AutoClose ApiFixture api;

  @BeforeEach
  void startServers(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory);
    http = HttpClient.newBuilder().sslContext(api.credentials.createSslContext()).build();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/", "/v1/jobs", "/v1/coordinator", "/metrics", "/unknown"})
  void rejectsMissingAndWrongTokens(String path) throws Exception {
    HttpRequest.Builder request = HttpRequest.newBuilder(api.leaderUrl.resolve(path));
    assertThat(sendRequest(request).statusCode()).isEqualTo(401);
    assertThat(sendRequest(request.header("Authorization", "Bearer wrong")).statusCode())
        .isEqualTo(401);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/healthz", "/readyz"})
  void aHealthCheckNeedsNoTokenAndHasNoBody(String path) throws Exception {
    var response = sendRequest(HttpRequest.newBuilder(api.leaderUrl.resolve(path)));
    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(response.body()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "null",
        "[",
        "{}",
        "{'kind': 'tree'}",
        "{'kind': 'graph', 'algoritm': 'pagerank'}",
        "{'kind': 'graph', 'input': {}}",
        "{'kind': 'graph', 'input': {'location': 'relative'}}",
        "{'kind': 'graph', 'algorithm': 'wcc', 'dataset': 'a', 'input': {'location': '/in'}}",
        "{'kind': 'graph', 'algorithm': 'wcc', 'dataset': 'a', 'vertexList': {'location': '/in'}}",
        "{'kind': 'graph', 'input': {'location': '/in', 'options': {'undirect': 'true'}}}",
        "{'kind': 'graph', 'input': {'location': '/in', 'options': {'undirected': 'yes'}}}",
        "{'kind': 'graph', 'parameters': {'k': null}}",
        "{'kind': 'graph', 'attachments': {'jar': '?'}}",
        "{'kind': 'graph', 'deadlineSeconds': -1}"
      })
  void rejectsMalformedSubmissions(String json) throws Exception {
    HttpResponse<String> response =
        sendRequest(
            createRequest(api.leaderUrl, "/v1/jobs")
                .POST(HttpRequest.BodyPublishers.ofString(json.replace('\'', '"'))));
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains("INVALID_INPUT");
    assertThat(api.service.submissions).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"'accept-lost-shards': 'host-1'", "'file-count': 'all'"})
  void theErrorForAnInvalidStatementOfTheFilesNamesFileCount(String option) throws Exception {
    String json = "{'kind': 'graph', 'input': {'location': '/in', 'options': {" + option + "}}}";
    HttpResponse<String> response =
        sendRequest(
            createRequest(api.leaderUrl, "/v1/jobs")
                .POST(HttpRequest.BodyPublishers.ofString(json.replace('\'', '"'))));
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains("--file-count");
  }

  @Test
  void refusesAnOversizedBodyWithoutReadingIt() throws Exception {
    assertBodyIsTooLarge(api.leaderUrl.getPort(), "/v1/jobs", 9_000_000_000L);
  }

  @ParameterizedTest
  @CsvSource({"/v1/jobs, 8388609", "/v1/leases/1/blocks, 67108865"})
  void followerRefusesABodyAboveTheLimitOfItsRoute(String path, int length) throws Exception {
    assertBodyIsTooLarge(api.followerUrl.getPort(), path, length);
  }

  private void assertBodyIsTooLarge(int port, String path, long length) throws Exception {
    try (Socket socket =
        http.sslContext().getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port)) {
      socket.setSoTimeout(30_000);
      String head =
          "POST %s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
              .formatted(path, api.config.token(), length);
      socket.getOutputStream().write(head.getBytes(StandardCharsets.UTF_8));
      assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 413");
    }
  }

  @Test
  void followerForwardsABlockAboveTheLimitOfJson() throws Exception {
    HttpResponse<String> response =
        sendRequest(
            createRequest(api.followerUrl, "/v1/leases/1/blocks")
                .POST(HttpRequest.BodyPublishers.ofByteArray(new byte[9 << 20])));
    assertThat(response.statusCode()).isEqualTo(200);
  }

  @Test
  void followerForwardsRequestsAndErrors() throws Exception {
    String body = "{\"algorithm\": \"pagerank\", \"kind\": \"graph\", \"dataset\": \"web\"}";
    HttpResponse<String> response =
        sendRequest(
            createRequest(api.followerUrl, "/v1/jobs")
                .POST(HttpRequest.BodyPublishers.ofString(body)));
    assertThat(response.body()).contains("\"id\":\"job-0\"");
    assertThat(api.service.submissions).hasSize(1);
    response = sendRequest(createRequest(api.followerUrl, "/v1/jobs/a%20b?waitMillis=5"));
    assertThat(response.statusCode()).isEqualTo(404);
    assertThat(response.body()).contains("no job a b");
    api.leader.close();
    response = sendRequest(createRequest(api.followerUrl, "/v1/jobs"));
    assertThat(response.statusCode()).isIn(503, 504);
  }

  @Test
  void followerRedirectsARequestThatMustNotBeForwarded() throws Exception {
    HttpResponse<String> response =
        sendRequest(
            createRequest(api.followerUrl, "/v1/jobs/a%20b?waitMillis=5")
                .header("Stagger-No-Forward", "true"));
    assertThat(response.statusCode()).isEqualTo(307);
    assertThat(response.headers().firstValue("Location"))
        .hasValue(api.leaderUrl + "/v1/jobs/a%20b?waitMillis=5");
  }

  @Test
  void jobDocumentHasTheContractFields() throws Exception {
    api.service.jobs.add(
        RUNNING_JOB.toBuilder().setState(JobState.JOB_STATE_COMPLETE).setEndMillis(9400).build());
    JsonNode job = getJson("/v1/jobs/job-0");
    assertThat(job.get("state").asText()).isEqualTo("COMPLETE");
    assertThat(job.get("errorBound").asDouble()).isEqualTo(7.1e-7);
    assertThat(job.get("vertexCount")).hasToString("3000000000");
    assertThat(job.has("diverged") || job.has("metrics")).isFalse();
    assertThat(job.get("seconds"))
        .hasToString("{\"total\":8.4,\"import\":6.0,\"iterate\":2.4,\"export\":0.0}");
    assertThat(job.get("waitFraction").asDouble()).isEqualTo(0.02);
    assertThat(job.get("networkBytes")).hasToString("{\"import\":0,\"iterate\":11}");
  }

  /** The job could complete before the export's entry is applied, which would then accept it. */
  @Test
  void submitsNoExportWithTheStatusOfARunningJob() throws Exception {
    api.service.jobs.add(RUNNING_JOB);

    HttpResponse<String> response =
        sendRequest(
            createRequest(api.leaderUrl, "/v1/jobs/job-0/exports")
                .POST(HttpRequest.BodyPublishers.ofString("{\"location\": \"/data/ranks\"}")));

    assertThat(response.statusCode()).isEqualTo(409);
    assertThat(response.body()).contains("is RUNNING and has no final result");
    assertThat(api.service.submissions).isEmpty();
  }

  @Test
  void extrapolatesTheFinishTimeFromIterationProgress() {
    assertThat(JobDocuments.convertJob(RUNNING_JOB, 9000).estimatedFinishTime())
        .isEqualTo("1970-01-01T00:00:15Z");
  }

  @Test
  void aWorkerThatIsDownHasNoFreeDiskMetric() throws Exception {
    var cluster = ClusterView.newBuilder();
    cluster
        .addWorkersBuilder()
        .setState(WorkerState.WORKER_STATE_UP)
        .getInfoBuilder()
        .setNodeId("full");
    cluster
        .addWorkersBuilder()
        .setState(WorkerState.WORKER_STATE_DOWN)
        .getInfoBuilder()
        .setNodeId("down");
    api.service.cluster = cluster.build();

    assertThat(sendRequest(createRequest(api.leaderUrl, "/metrics")).body().lines())
        .filteredOn(line -> line.startsWith("stagger_worker_free_disk_bytes"))
        .containsExactly("stagger_worker_free_disk_bytes{worker=\"full\"} 0.0");
  }

  @Test
  void onlyTheLeaderReportsClusterMetrics() throws Exception {
    api.service.jobs.add(RUNNING_JOB);
    api.service.cluster =
        ClusterView.newBuilder()
            .setUnderReplicatedBlockCount(4)
            .addWorkers(
                WorkerView.newBuilder()
                    .setInfo(WorkerInfo.newBuilder().setNodeId("a\"\nb"))
                    .setBlockBytes(9))
            .build();
    assertThat(sendRequest(createRequest(api.leaderUrl, "/metrics")).body().lines())
        .contains(
            "stagger_blocks_under_replicated 4.0",
            "stagger_jobs{state=\"RUNNING\"} 1.0",
            "stagger_latest_job_rounds{algorithm=\"pagerank\"} 41.0",
            "stagger_worker_block_bytes{worker=\"a\\\"\\nb\"} 9.0");
    assertThat(sendRequest(createRequest(api.followerUrl, "/metrics")).body())
        .contains("stagger_raft_applied_index 17.0")
        .doesNotContain("stagger_jobs");
  }

  @Test
  void servesSpansAsATraceAndAsATimeline() throws Exception {
    api.service.timeline =
        JobTimeline.newBuilder()
            .addWorkers(
                WorkerTimeline.newBuilder()
                    .setNodeId("worker-0")
                    .addSpans(
                        TraceSpan.newBuilder()
                            .setName("sweep")
                            .setStartMicros(5000)
                            .setDurationMicros(25))
                    .addSpans(
                        TraceSpan.newBuilder()
                            .setName("reassign partition 3 from worker-1")
                            .setStartMicros(6999)))
            .build();
    assertThat(getJson("/v1/jobs/job-0/trace").get("traceEvents").toString())
        .contains("{\"name\":\"sweep\",\"ph\":\"X\",\"pid\":1,\"tid\":1,\"ts\":0,\"dur\":25}");
    JsonNode timeline = getJson("/v1/jobs/job-0/timeline");
    assertThat(timeline.at("/workers/0/busyPercent").toString()).startsWith("[100,100,50,0,");
    assertThat(timeline.at("/reassignments/0/from").asText()).isEqualTo("worker-1");
  }

  /**
   * The array exceeds the sockets' buffers, so its last rows are read after the response starts.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noCoordinatorHoldsAllCentroids(boolean isForwarded) throws Exception {
    int blockCount = 96;
    for (int row = blockCount - 1; row >= 0; row--) {
      api.service.blocks.add(encodeCentroid(row, row));
    }
    URI server = isForwarded ? api.followerUrl : api.leaderUrl;
    String path = "/v1/outputs/centroids?path=/out&generation=1";

    HttpResponse<InputStream> response =
        http.send(createRequest(server, path).build(), HttpResponse.BodyHandlers.ofInputStream());
    api.service.blocks.set(0, encodeCentroid(blockCount - 1, -1));

    try (InputStream file = response.body()) {
      file.skipNBytes(NpyHeader.ENCODED_BYTES);
      for (int row = 0; row < blockCount; row++) {
        assertThat(
                ByteBuffer.wrap(file.readNBytes(1 << 20)).order(ByteOrder.LITTLE_ENDIAN).getFloat())
            .isEqualTo(row < blockCount - 1 ? row : -1);
      }
      assertThat(file.read()).isEqualTo(-1);
    }
    HttpResponse<String> error =
        sendRequest(createRequest(server, path + "&array=initial-centroids"));
    assertThat(error.statusCode()).isEqualTo(404);
    assertThat(error.body()).contains("no whole array");
  }

  private static MemorySegment encodeCentroid(int row, float firstValue) {
    float[] values = new float[(1 << 20) / Float.BYTES];
    values[0] = firstValue;
    return ResultCodec.encode(
        List.of(
            new ResultPart.ArraySlice("centroids", row, values.length, ResultValues.of(values))));
  }

  private JsonNode getJson(String path) throws Exception {
    return new ObjectMapper().readTree(sendRequest(createRequest(api.leaderUrl, path)).body());
  }

  private HttpRequest.Builder createRequest(URI server, String path) {
    return HttpRequest.newBuilder(server.resolve(path))
        .header("Authorization", "Bearer " + api.config.token());
  }

  private HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
