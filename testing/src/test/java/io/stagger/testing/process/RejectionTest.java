package io.stagger.testing.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.api.result.ResultValues;
import io.stagger.cli.launcher.ClusterDirectory;
import io.stagger.client.ClientConfig;
import io.stagger.client.JobRequest;
import io.stagger.client.StaggerClient;
import io.stagger.client.model.ClusterStatus;
import io.stagger.client.model.ErrorDetail;
import io.stagger.client.model.ErrorResponse;
import io.stagger.client.model.InputKind;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Json;
import io.stagger.formats.npy.NpyArray;
import io.stagger.testing.promises.JobPlan;
import io.stagger.testing.promises.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RejectionTest extends ClusterFixture {
  private Path outputParent;

  RejectionTest() {
    super(3);
  }

  @BeforeAll
  void writeInputs() throws IOException {
    outputParent = Files.createDirectory(directory.resolve("outputs"));
    Files.writeString(directory.resolve("valid.tsv"), "1 2\n2 1\n");
    Files.writeString(directory.resolve("malformed.tsv"), "1 2\n".repeat(700) + "3 x\n2 1\n");
    Files.writeString(directory.resolve("empty.tsv"), "");
    float[] values = new float[400];
    new NpyArray(new long[] {100, 4}, ResultValues.of(values))
        .write(directory.resolve("valid.npy"));
    values[4 * 57 + 2] = Float.NaN;
    new NpyArray(new long[] {100, 4}, ResultValues.of(values)).write(directory.resolve("nan.npy"));
    Files.write(
        directory.resolve("truncated.npy"),
        Arrays.copyOf(Files.readAllBytes(directory.resolve("valid.npy")), 900));
  }

  @ParameterizedTest
  @CsvSource({
    "pagerank --input malformed.tsv, malformed.tsv.*701.*x",
    "pagerank --input empty.tsv, empty.tsv.*no edges",
    "kmeans --input nan.npy --k 2, nan.npy.*57.*NaN",
    "kmeans --input truncated.npy --k 2, truncated.npy.*truncated.*900",
    "kmeans --input valid.npy --k 101, k .*101.*100"
  })
  void badInputIsNamedAndLeavesNothingBehind(String arguments, String messagePattern)
      throws Exception {
    ErrorDetail error = runFailingJob(arguments, 2);

    assertThat(error.message()).containsPattern(messagePattern);
    assertThat(cluster.getClient().listDatasets()).isEmpty();
    assertThat(cluster.getClient().listJobs()).allMatch(job -> job.state().hasEnded());
    Polling.waitUntil(
        "the workers have deleted every block",
        ProcessCluster.RECOVERY_TIMEOUT,
        this::listBlockFiles,
        List::isEmpty);
    assertThat(cluster.getClient().getCluster().blockCount()).isZero();
  }

  @Test
  void refusalStatesRequiredAndAnsweringFailureDomains() throws Exception {
    try (var _ = cluster.pauseNodes(cluster.getWorkers().subList(1, 3))) {
      Instant start = Instant.now();
      ErrorDetail error = runFailingJob("pagerank --input valid.tsv --idempotency-key refused", 3);

      assertThat(Duration.between(start, Instant.now())).isLessThan(Duration.ofSeconds(15));
      assertThat(error.code()).isEqualTo(ErrorCode.REFUSED);
      assertThat(error.message()).contains("needs 2 failure domains, but 1 answer");
    }
    cluster.waitUntilHealthy();
    assertThat(cluster.getClient().listJobs())
        .extracting(JobStatus::idempotencyKey)
        .doesNotContain("refused");
  }

  @Test
  void clientWithoutTokenCanDoNothing() throws Exception {
    JobPlan plan = createPlan(Workload.PAGERANK_WEB);
    String jobId = runJob(plan);
    ClientConfig config = ClientConfig.read(cluster.getDirectory().path());
    var client =
        new StaggerClient(
            new ClientConfig(config.coordinators(), "wrong-token", config.certificateAuthority()));
    List<ThrowingCallable> requests =
        List.of(
            client::getCluster,
            client::listJobs,
            () -> client.getTrace(jobId),
            () -> client.deleteJob(jobId),
            () -> client.drainWorker("worker-0"),
            () ->
                client.submitJob(
                    JobRequest.forAlgorithm("pagerank", InputKind.GRAPH).setDataset("graph"),
                    _ -> {}));

    for (ThrowingCallable request : requests) {
      assertThatThrownBy(request)
          .isInstanceOfSatisfying(
              StaggerException.class,
              e -> assertThat(e.getCode()).isEqualTo(ErrorCode.UNAUTHENTICATED));
    }
    assertThat(runJob(plan)).isEqualTo(jobId);
    assertPromisesHold();
    cluster.getClient().deleteJob(jobId);
  }

  /** The two runs differ only in the node key and its certificate. */
  @Test
  void workerJoinsOnlyWithNodeKey() throws Exception {
    Path foreign = ClusterDirectory.createLocal(directory.resolve("foreign"), 1).path();
    String arguments =
        "worker --cluster foreign --index 9 --worker-memory 200m --host "
            + VirtualNetwork.getClientAddress();
    copyClusterFiles(foreign, "cluster.properties", "credentials/ca.crt");
    Process worker = startCommand(arguments);
    try {
      assertThat(worker.waitFor(8, TimeUnit.SECONDS)).isFalse();
      assertThat(listWorkerStates("worker-9")).isEmpty();

      worker.destroyForcibly().waitFor();
      copyClusterFiles(foreign, "credentials/node.crt", "credentials/node.key");
      worker = startCommand(arguments);
      waitForWorkerState("worker-9", "UP");
    } finally {
      worker.destroyForcibly().waitFor();
    }
    waitForWorkerState("worker-9", "DOWN");
    cluster.getClient().removeWorker("worker-9");
  }

  private void waitForWorkerState(String workerId, String state) throws Exception {
    Polling.waitUntil(
        workerId + " is " + state,
        ProcessCluster.RECOVERY_TIMEOUT,
        () -> listWorkerStates(workerId),
        states -> states.contains(state));
  }

  private List<String> listWorkerStates(String workerId) {
    return cluster.getClient().getCluster().workers().stream()
        .filter(worker -> worker.id().equals(workerId))
        .map(ClusterStatus.Worker::state)
        .toList();
  }

  private void copyClusterFiles(Path target, String... names) throws IOException {
    for (String name : names) {
      Files.copy(
          cluster.getDirectory().path().resolve(name),
          target.resolve(name),
          StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private List<String> listBlockFiles() {
    return cluster.getWorkers().stream()
        .flatMap(worker -> Stream.of(worker.getDataDirectory().resolve("blocks").toFile().list()))
        .filter(name -> name.endsWith(".block"))
        .toList();
  }

  private ErrorDetail runFailingJob(String arguments, int expectedExitCode) throws Exception {
    Process process = startCommand(arguments + " --cluster cluster --json --output outputs/result");
    ErrorDetail error =
        Json.parse(process.getInputStream().readAllBytes(), ErrorResponse.class).error();
    assertThat(process.waitFor()).as("the exit code of %s", error).isEqualTo(expectedExitCode);
    assertThat(outputParent).isEmptyDirectory();
    return error;
  }

  private Process startCommand(String arguments) throws IOException {
    var builder = new ProcessBuilder(arguments.split(" ", -1));
    builder
        .command()
        .addFirst(Path.of(System.getProperty("stagger.home"), "bin", "stagger").toString());
    return builder
        .directory(directory.toFile())
        .redirectError(directory.resolve("command.log").toFile())
        .start();
  }
}
