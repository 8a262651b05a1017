package io.stagger.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.stagger.api.ErrorCode;
import io.stagger.api.graph.VertexIds;
import io.stagger.api.result.ResultCodec;
import io.stagger.api.result.ResultPart;
import io.stagger.api.result.ResultValues;
import io.stagger.client.ClientConfig;
import io.stagger.client.JobInput;
import io.stagger.client.JobOutput;
import io.stagger.client.JobRequest;
import io.stagger.client.StaggerClient;
import io.stagger.client.UploadMode;
import io.stagger.client.model.InputKind;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Json;
import io.stagger.client.model.UploadedBlock;
import io.stagger.coordinator.proto.ClusterView;
import io.stagger.coordinator.proto.DatasetView;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobView;
import io.stagger.coordinator.proto.WorkerState;
import io.stagger.formats.output.ExportTimes;
import io.stagger.transport.Attachments;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.security.ClusterCredentials;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import org.assertj.core.api.AbstractThrowableAssert;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java client against the real HTTP server. */
class StaggerClientTest {
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(200);

  private final JobRequest request =
      JobRequest.forAlgorithm("pagerank", InputKind.GRAPH).setIdempotencyKey("nightly-7");
  @TempDir Path directory;
  @AutoClose ApiFixture api;
  private StaggerClient client;

  @BeforeEach
  void startServers(@TempDir Path credentialsDirectory) throws IOException {
    api = new ApiFixture(credentialsDirectory);
    client = new StaggerClient(api.config);
    request.setInput(
        JobInput.of(Files.writeString(directory.resolve("edges"), "1 2\n").toString()));
  }

  @Test
  void retriesWithTheSameKeyThroughAnElection() {
    api.service.planFailures(List.of(ErrorCode.OUTCOME_UNKNOWN, ErrorCode.UNAVAILABLE));
    assertThat(submitJob().accepted()).isTrue();
    assertThat(api.service.submissions)
        .map(JobSpec::getIdempotencyKey)
        .hasSize(3)
        .containsOnly("nightly-7");
  }

  @Test
  void reportsARefusalWithoutRetrying() {
    api.service.planFailures(List.of(ErrorCode.REFUSED));
    assertFailsWith(this::submitJob, ErrorCode.REFUSED);
  }

  @Test
  void listingHasTheOptionalHostsAndTheFileCount() {
    api.service.inputVisibility = _ -> false;
    var input = new JobInput("/in", Map.of("file-count", "8", "header", "true"));
    client.listInput(input, List.of("host-1", "host-2"), List.of(), UploadMode.AUTO, null);

    assertThat(api.service.submissions.getLast().getInput().getOptionsMap())
        .containsEntry("accept-lost-shards", "host-1,host-2")
        .containsEntry("file-count", "8");
  }

  @ParameterizedTest
  @CsvSource({"AUTO, 1", "NEVER, 0"})
  void listingIsUploadableOnlyIfTheJobWouldUpload(UploadMode uploadMode, int expectedCount) {
    api.service.inputVisibility = _ -> false;
    client.listInput(JobInput.of(directory.toString()), List.of(), List.of(), uploadMode, null);

    assertThat(api.service.submissions.getLast().getUploadableLocationsList())
        .hasSize(expectedCount);
  }

  @Test
  void listingRetriesARefusalOnlyWhileAJobIsUnfinished() {
    JobStatus job = submitJob();
    api.service.inputVisibility = _ -> false;
    api.service.planFailures(List.of(ErrorCode.REFUSED, ErrorCode.REFUSED));
    assertFailsWith(() -> client.computeInputDigest("/in"), ErrorCode.REFUSED);
    assertThat(client.computeInputDigest("/in", job)).isEmpty();

    client = new StaggerClient(api.config, SHORT_TIMEOUT, Duration.ZERO);
    api.service.planFailures(List.of(ErrorCode.REFUSED));
    assertFailsWith(() -> client.computeInputDigest("/in", job), ErrorCode.OUTCOME_UNKNOWN)
        .hasMessageContaining(job.id());
  }

  @Test
  void refusalAfterAnUnknownOutcomeStaysUnknown() {
    client = new StaggerClient(api.config, SHORT_TIMEOUT);
    api.service.planFailures(List.of(ErrorCode.OUTCOME_UNKNOWN));
    api.service.planFailures(Collections.nCopies(1000, ErrorCode.REFUSED));
    assertFailsWith(this::submitJob, ErrorCode.OUTCOME_UNKNOWN).hasMessageContaining("nightly-7");
  }

  @Test
  void submissionAfterTheLeaderStoppedIsCertainlyNotAccepted() {
    client = new StaggerClient(api.config, SHORT_TIMEOUT);
    client.listJobs();
    api.leader.close();
    assertFailsWith(this::submitJob, ErrorCode.UNAVAILABLE)
        .hasMessageContaining("1 of 2 coordinators answer");
  }

  @Test
  @Timeout(15)
  void retriesEndBeforeTheLeaderTimeoutIfEveryCoordinatorRefusesConnections() {
    client = new StaggerClient(api.config, Duration.ofSeconds(16));
    api.leader.close();
    api.follower.close();
    assertFailsWith(client::listJobs, ErrorCode.UNAVAILABLE)
        .hasMessageContaining("0 of 2 coordinators answer");
  }

  @Test
  void silentCoordinatorGetsNoSubmission() throws IOException {
    try (var silent = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      var urls =
          Map.of("a", URI.create("https://127.0.0.1:" + silent.getLocalPort()), "b", api.leaderUrl);
      client =
          new StaggerClient(
              new ClientConfig(urls, api.config.token(), api.config.certificateAuthority()),
              Duration.ZERO);
      assertThat(submitJob().accepted()).isTrue();
    }
  }

  @Test
  void waitContinuesPastTheLeaderTimeoutAndNeverReportsNotAccepted() {
    client = new StaggerClient(api.config, Duration.ZERO);
    String jobId = submitJob().id();
    api.service.planFailures(Collections.nCopies(5, ErrorCode.UNAVAILABLE));
    assertThat(client.waitForJob(jobId, _ -> {}).state().hasEnded()).isTrue();

    client = new StaggerClient(api.config, Duration.ZERO, SHORT_TIMEOUT);
    String secondJobId = submitJob().id();
    api.leader.close();
    assertFailsWith(() -> client.waitForJob(secondJobId, _ -> {}), ErrorCode.OUTCOME_UNKNOWN)
        .hasMessageContaining("nightly-7");
  }

  @Test
  void rejectsAnotherClustersToken() throws IOException {
    try (var other = new ApiFixture(directory.resolve("other"))) {
      var wrongToken =
          new ClientConfig(
              api.config.coordinators(), other.config.token(), api.config.certificateAuthority());
      assertFailsWith(new StaggerClient(wrongToken)::listJobs, ErrorCode.UNAUTHENTICATED);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"https", "http"})
  void serverWithAnotherCertificateReceivesNoRequest(String configuredScheme) throws IOException {
    ClusterCredentials credentials = ClusterCredentials.generate(directory, List.of());
    List<URI> requests = new CopyOnWriteArrayList<>();
    HttpsServer server =
        HttpsServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              requests.add(exchange.getRequestURI());
              exchange.close();
            });
    server.setHttpsConfigurator(new HttpsConfigurator(credentials.createSslContext()));
    server.start();
    try {
      URI url = URI.create(configuredScheme + "://127.0.0.1:" + server.getAddress().getPort());
      var config =
          new ClientConfig(Map.of("a", url), api.config.token(), api.config.certificateAuthority());
      assertFailsWith(new StaggerClient(config, Duration.ZERO)::listJobs, ErrorCode.UNAVAILABLE)
          .hasMessageContaining("PKIX");
    } finally {
      server.stop(0);
    }
    assertThat(requests).isEmpty();
  }

  @Test
  void uploadsOnlyTheInputThatWorkersCannotSee() throws IOException {
    byte[] content = new byte[(8 << 20) + 5];
    new Random(1).nextBytes(content);
    Path vertices = Files.createDirectory(directory.resolve("vertices"));
    Files.write(vertices.resolve("part-0"), content);
    Files.write(vertices.resolve("part-1"), new byte[0]);
    Files.write(vertices.resolve("part-2"), new byte[] {7});
    request.setVertexList(JobInput.of(vertices.toString())).putAttachment("jar", new byte[] {1, 2});
    api.service.inputVisibility = spec -> spec.getVertexList().getUploadedFilesCount() > 0;
    List<JobStatus> reports = new ArrayList<>();

    client.submitJob(request, reports::add);

    JobSpec spec = api.service.submissions.getLast();
    assertThat(spec.getInput().getUploadedFilesList()).isEmpty();
    assertThat(spec.getVertexList().getUploadedFilesList())
        .map(file -> readBlocks(file.getBlocksList()))
        .containsExactly(content, new byte[0], new byte[] {7});
    assertThat(readBlocks(List.of(spec.getAttachmentsOrThrow("jar")))).containsExactly(1, 2);
    assertThat(reports).isNotEmpty().allMatch(JobStatus::accepted);
    assertThat(api.service.commands).endsWith("close 1");
  }

  @Test
  void uploadsAnAttachmentAboveTheBlockLimitInSeveralBlocks() {
    byte[] content = new byte[UploadedBlock.MAX_BYTES + 5];
    new Random(2).nextBytes(content);

    client.submitJob(request.putAttachment("init", content), _ -> {});

    List<BlockRef> blocks = Attachments.listBlocks(api.service.submissions.getLast()).get("init");
    assertThat(blocks).hasSize(17);
    assertThat(Arrays.mismatch(readBlocks(blocks), content)).isEqualTo(-1);
  }

  @Test
  void waitForWorkersCountsOnlyThoseThatTakeWork() {
    var cluster = ClusterView.newBuilder();
    cluster.addWorkersBuilder().setState(WorkerState.WORKER_STATE_UP);
    cluster.addWorkersBuilder().setState(WorkerState.WORKER_STATE_DRAINING);
    cluster.addWorkersBuilder().setState(WorkerState.WORKER_STATE_DRAINED);
    api.service.cluster = cluster.build();

    assertThat(client.waitForWorkers(1, Duration.ZERO).workers()).hasSize(3);
    assertFailsWith(() -> client.waitForWorkers(2, Duration.ZERO), ErrorCode.UNAVAILABLE);
  }

  @Test
  void jobFileHasTheExportTimeBesideTheStatus() throws IOException {
    addJobWithResult(JobState.JOB_STATE_RUNNING);
    Path output = directory.resolve("output");
    Instant startTime = Instant.now();

    JobStatus exported = client.exportLatestRound("job-0", JobOutput.of(output.toString()));

    Path jobFile = output.resolve("job.json");
    assertThat(ExportTimes.findSubmitTime(Files.readString(jobFile)).orElseThrow())
        .isBetween(startTime, Instant.now());
    assertThat(Json.parse(Files.readAllBytes(jobFile), JobStatus.class)).isEqualTo(exported);
  }

  /** The fake's export job has the submit time 0, so only {@code openTime} can be in the range. */
  @Test
  void downloadRecordsTheOpenTimeOfItsResult() throws IOException {
    addJobWithResult(JobState.JOB_STATE_COMPLETE);
    Path output = directory.resolve("output");
    Instant startTime = Instant.now();

    client.exportResult("job-0", JobOutput.of(output.toString()));

    String jobJson = Files.readString(output.resolve("job.json"));
    assertThat(ExportTimes.findSubmitTime(jobJson).orElseThrow())
        .isBetween(startTime, Instant.now());
  }

  @Test
  void latestRoundIsDescribedByItsOwnFigures() {
    addJobWithResult(JobState.JOB_STATE_RUNNING);
    Path output = directory.resolve("output");
    assertFailsWith(
        () -> client.exportResult("job-0", JobOutput.of(output.toString())), ErrorCode.CONFLICT);
    JobStatus exported = client.exportLatestRound("job-0", JobOutput.of(output.toString()));
    assertThat(exported.findMetric("errorBound")).hasValue(0.25);
    assertThat(exported.findMetric("vertexCount")).hasValue(2);
    assertThat(output.resolve("job.json"))
        .content()
        .contains("\"rounds\" : 5", "\"errorBound\" : 0.25", "RUNNING");
  }

  @Test
  void jobFileHasTheBoundOfAResultThatItsExportHasRecomputed() {
    addJobWithResult(JobState.JOB_STATE_COMPLETE);
    api.service.recomputedSummary = JobSummary.newBuilder().putMetrics("errorBound", 0.02).build();
    Path output = directory.resolve("output");

    JobStatus exported = client.exportResult("job-0", JobOutput.of(output.toString()));

    assertThat(exported.findMetric("errorBound")).hasValue(0.02);
    assertThat(output.resolve("job.json")).content().contains("\"errorBound\" : 0.02");
  }

  @Test
  void failedDownloadLeavesTheEarlierOutputIntact() throws IOException {
    addJobWithResult(JobState.JOB_STATE_COMPLETE);
    var output = new JobOutput(directory.resolve("output").toString(), Map.of(), true);
    client.exportResult("job-0", output);
    api.service.blockReadFailure = ErrorCode.DATA_LOST;

    assertFailsWith(() -> client.exportResult("job-0", output), ErrorCode.DATA_LOST);

    assertThat(directory.toFile().list()).containsExactlyInAnyOrder("edges", "output");
    try (var parts = Files.list(directory.resolve("output/ranks"))) {
      assertThat(parts.sorted().toList())
          .map(part -> Files.readString(part))
          .containsExactly("0\t0.5\n", "1\t0.5\n");
    }
  }

  @Test
  void resultCountsAsExportedOnlyOnceItsOutputIsPublished() {
    addJobWithResult(JobState.JOB_STATE_COMPLETE);
    var output = JobOutput.of(directory.resolve("output").toString());
    api.service.blockReadFailure = ErrorCode.DATA_LOST;
    assertFailsWith(() -> client.exportResult("job-0", output), ErrorCode.DATA_LOST);
    assertThat(api.service.submissions.getLast().getExport().getStaged()).isTrue();
    assertThat(api.service.commands).containsExactly("close 2 without export");

    api.service.blockReadFailure = null;
    client.exportResult("job-0", output);
    assertThat(api.service.commands).containsOnlyOnce("confirm export job-0");
  }

  @Test
  void exportToWorkerDisksNeverFallsBackToTheClientsDisk() {
    addJobWithResult(JobState.JOB_STATE_COMPLETE);
    var output =
        new JobOutput(directory.resolve("output").toString(), Map.of("on-workers", "true"), false);
    assertFailsWith(() -> client.exportResult("job-0", output), ErrorCode.PATH_NOT_VISIBLE);
    assertThat(api.service.submissions.getLast().getExport().getLocation())
        .isEqualTo(output.location());
    assertThat(directory.toFile().list()).containsExactly("edges");
  }

  @Test
  void exportToWorkerDisksRetriesARefusal() {
    addJobWithResult(JobState.JOB_STATE_COMPLETE);
    api.service.refusedSubmissionCount = 2;
    var output = new JobOutput("/output", Map.of("on-workers", "true"), false);
    assertFailsWith(() -> client.exportResult("job-0", output), ErrorCode.PATH_NOT_VISIBLE);
    assertThat(api.service.submissions).hasSize(3);
  }

  @Test
  void namesReachTheServiceUnchanged() {
    String name = "a b+c/../%2F?é\r\n#";
    api.service.datasets = List.of(DatasetView.newBuilder().setName(name).build());
    client.deleteDataset(name);
    client.drainWorker(name);
    client.removeWorker(name);
    assertThat(api.service.commands)
        .containsExactly("delete dataset " + name, "drain " + name, "remove " + name);
  }

  @Test
  void repeatedDeletionSucceedsOnlyAfterAnUnknownOutcome() {
    api.service.planFailures(
        List.of(ErrorCode.OUTCOME_UNKNOWN, ErrorCode.NOT_FOUND, ErrorCode.NOT_FOUND));
    client.deleteJob("job-0");
    assertFailsWith(() -> client.deleteJob("job-0"), ErrorCode.NOT_FOUND);
  }

  private JobStatus submitJob() {
    return client.submitJob(request, _ -> {});
  }

  private void addJobWithResult(JobState state) {
    api.service.jobs.add(
        JobView.newBuilder()
            .setId("job-0")
            .setState(state)
            .setSummary(
                JobSummary.newBuilder()
                    .setRounds(9)
                    .putMetrics("errorBound", 0.01)
                    .putMetrics("vertexCount", 2))
            .setCommittedRound(JobSummary.newBuilder().setRounds(5).putMetrics("errorBound", 0.25))
            .build());
    for (long id = 0; id < 2; id++) {
      var ranks =
          new ResultPart.Table(
              "ranks", new VertexIds.Numeric(new long[] {id}), ResultValues.of(new double[] {1}));
      api.service.blocks.add(ResultCodec.encode(List.of(ranks)));
    }
  }

  private byte[] readBlocks(List<BlockRef> blocks) {
    var content = new ByteArrayOutputStream();
    blocks.forEach(block ->
        content.writeBytes(
            api.service.blocks.get(block.getId().getIndex()).toArray(ValueLayout.JAVA_BYTE)));
    return content.toByteArray();
  }

  private static AbstractThrowableAssert<?, ?> assertFailsWith(
      ThrowingCallable call, ErrorCode expected) {
    return assertThatThrownBy(call).hasFieldOrPropertyWithValue("code", expected);
  }
}
