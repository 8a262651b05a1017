package io.stagger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.ClientConfig;
import io.stagger.client.JobInput;
import io.stagger.client.JobOutput;
import io.stagger.client.JobRequest;
import io.stagger.client.StaggerClient;
import io.stagger.client.model.DatasetStatus;
import io.stagger.client.model.EmbeddedApi;
import io.stagger.client.model.InputKind;
import io.stagger.client.model.JobStatus;
import io.stagger.transport.security.ClientCredentials;
import java.io.File;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks on a real cluster that each argument of a job takes effect, or is rejected. */
class JobArgumentsTest {
  @TempDir static Path directory;
  private static StaggerClient client;

  @BeforeAll
  static void startCluster() throws IOException {
    runOnCluster("cluster start --workers 2 --coordinators 1 --worker-memory 256m")
        .requireSuccess();
    client = new StaggerClient(ClientConfig.read(directory.resolve("cluster")));
    writeFile("edges.csv", "src,dst\n1,2\n2,3\n3,1\n");
    writeFile("points.csv", "x,y\n0.5,1.5\n2.5,1.5\n7.5,3.5\n");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    runOnCluster("cluster stop").requireSuccess();
  }

  @Test
  void overwriteKeepsAFileThatTheClientReads() throws IOException {
    String arguments = " --input @points.csv --output @clusters --overwrite";
    runOnCluster("kmeans --k 2" + arguments).requireSuccess();
    for (String ownResult : List.of("clusters", "clusters/centroids.npy")) {
      runOnCluster("kmeans --k 2 --init @" + ownResult + arguments).requireSuccess();
    }
    Path init = writeFile("clusters/init.csv", "x,y\n0.5,1.5\n7.5,3.5\n");

    for (String command :
        List.of(
            "kmeans --k 2 --init @clusters/init.csv",
            "kmeans --k 2 --warm-start @clusters/init.csv",
            "submit --algorithm kmeans --attachment init=@clusters/init.csv")) {
      runOnCluster(command + arguments).requireError(2, "contains the input file " + init);
    }

    assertThat(init).exists();
  }

  @Test
  void aReusedRequestWithoutAKeyRunsANewJob() throws IOException {
    JobRequest request = createRequest("pagerank", InputKind.GRAPH, "growing.csv");
    writeFile("growing.csv", "src,dst\n1,2\n");
    JobStatus first = client.runJob(request, _ -> {});
    assertThat(request.getIdempotencyKey()).isEqualTo(first.idempotencyKey());
    writeFile("growing.csv", "src,dst\n1,2\n2,3\n");

    assertThat(client.runJob(request, _ -> {}).findMetric("vertexCount")).hasValue(3);
  }

  @Test
  void aRequestAttachesAfterAnExceptionOrWithAStatedKey() {
    JobRequest request = createRequest("pagerank", InputKind.GRAPH, "edges.csv");
    assertThatThrownBy(() ->
            client.runJob(
                request,
                job -> {
                  if (job.state().hasEnded()) {
                    throw new IllegalStateException("lost contact");
                  }
                }))
        .hasMessage("lost contact");
    String jobId = client.listJobs().getLast().id();
    assertThat(client.runJob(request, _ -> {}).id()).isEqualTo(jobId);

    request.setIdempotencyKey("stated");
    assertThat(client.runJob(request, _ -> {}).id())
        .isEqualTo(client.runJob(request, _ -> {}).id());
  }

  @Test
  void anAlgorithmRejectsTheOtherKindOfInput() {
    for (JobRequest request :
        List.of(
            createRequest("pagerank", InputKind.POINTS, "points.csv"),
            createRequest("kmeans", InputKind.GRAPH, "edges.csv"))) {
      var error = client.runJob(request, _ -> {}).error();
      assertThat(error.code()).isEqualTo(ErrorCode.INVALID_INPUT);
      assertThat(error.message()).contains("'kind' must be");
    }
  }

  @Test
  void aFieldThatWouldBeIgnoredIsRejected() {
    JobInput edges = JobInput.of(directory.resolve("edges.csv").toString());
    for (JobRequest request :
        List.of(
            JobRequest.forImport("a", InputKind.GRAPH, edges).putParameter("undirected", true),
            JobRequest.forImport("b", InputKind.GRAPH, edges).putVertexValues("teleport", edges),
            JobRequest.forImport("c", InputKind.GRAPH, edges).putAttachment("init", new byte[1]),
            createRequest("kmeans", InputKind.POINTS, "points.csv")
                .putVertexValues("teleport", edges))) {
      assertThatThrownBy(() -> client.submitJob(request, _ -> {})).hasMessageContaining("only to");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "kmeans --k 2 --input @points.csv --weighted",
        "kmeans --k 2 --input @points.csv --adjacency-list",
        "kmeans --k 2 --input @points.csv --target-separator pipe",
        "pagerank --input @edges.csv --allow-rounding",
        "pagerank --input @edges.csv --file-order name",
        "pagerank --input @edges.csv --vertices @edges.csv --file-option vertices.columns=src --file-option vertices.ignore-unmatched=true",
        "pagerank --input @edges.csv --top 2",
        "pagerank --input @edges.csv --output-on-workers"
      })
  void anOptionThatWouldBeIgnoredIsRejected(String command) throws IOException {
    runOnCluster(command + " --detach").requireError(2, "does not apply");
  }

  @Test
  void anOptionOfAnotherInputIsRejected() {
    String location = directory.resolve("edges.csv").toString();
    for (JobRequest request :
        List.of(
            JobRequest.forImport(
                "d", InputKind.POINTS, new JobInput(location, Map.of("undirected", "true"))),
            createRequest("pagerank", InputKind.GRAPH, "edges.csv")
                .putVertexValues("teleport", new JobInput(location, Map.of("weighted", "true"))))) {
      assertThatThrownBy(() -> client.submitJob(request, _ -> {}))
          .hasMessageContaining("does not apply");
    }
  }

  @Test
  void clustersHaveNoTopRows() {
    JobStatus job =
        client.runJob(
            createRequest("kmeans", InputKind.POINTS, "points.csv").putParameter("k", 2), _ -> {});
    var output = new JobOutput(directory.resolve("top").toString(), Map.of("top", "2"), false);

    assertThatThrownBy(() -> client.exportResult(job.id(), output))
        .hasMessageContaining("does not apply");
  }

  @Test
  void aJobOfARunFileMayRefuseToOverwrite() throws IOException {
    writeFile(
        "keep.toml",
        "overwrite = true\n[pagerank]\ninput = 'edges.csv'\noutput = 'kept'\noverwrite = false\n");
    runOnCluster("run @keep.toml --run-id 1").requireSuccess();

    runOnCluster("run @keep.toml --run-id 2").requireError(2, "--overwrite");
    runOnCluster("run @keep.toml --run-id 2 --overwrite").requireSuccess();
  }

  @Test
  void anIdWithTheOtherSignIsUnmatched() throws IOException {
    writeFile("unsigned.csv", "src,dst\n1,2\n2,18446744073709551615\n");
    writeFile("signed.csv", "id,rank\n1,0.5\n-1,0.5\n");
    String command = "pagerank --input @unsigned.csv --output @signs";

    runOnCluster(command + " --teleport @signed.csv").requireError(2, "negative ids");
    JsonNode job = runOnCluster(command + " --warm-start @signed.csv").requireSuccess();

    assertThat(job.get("warm-start.matchedCount").asInt()).isOne();
    assertThat(job.get("warm-start.unmatchedCount").asInt()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"x,y", "a,b,c,d,e,f,g,h,dwell time"})
  void theCentroidsOfAnOutputAreMatchedByName(String header) throws IOException {
    List<String> names = List.of(header.split(","));
    String zeros = "0.5,".repeat(names.size() - 1);
    String first = "9.5," + zeros.substring(0, zeros.length() - 1) + "\n";
    String second = zeros + "9.5\n";
    writeFile("monday.csv", header + "\n" + first + second);
    writeFile("tuesday.csv", String.join(",", names.reversed()) + "\n" + second + first);
    runOnCluster("kmeans --k 2 --input @monday.csv --output @topics --overwrite").requireSuccess();

    runOnCluster("assign --centroids @topics --input @tuesday.csv --output @labels --overwrite")
        .requireSuccess();

    assertThat(directory.resolve("labels/assignments.npy"))
        .hasSameBinaryContentAs(directory.resolve("topics/assignments.npy"));
  }

  @Test
  void theClusterRefusesPermutedCentroidsForADataset() throws IOException {
    writeFile("ordered.csv", "clicks,dwell\n9.5,0.5\n0.5,9.5\n");
    writeFile("permuted.csv", "dwell,clicks\n0.5,9.5\n9.5,0.5\n");
    runOnCluster("kmeans --k 2 --input @ordered.csv --output @model").requireSuccess();
    runOnCluster("dataset import points ordered --input @ordered.csv").requireSuccess();
    runOnCluster("dataset import points permuted --input @permuted.csv").requireSuccess();

    runOnCluster("assign --centroids @model --dataset ordered --output @same").requireSuccess();
    runOnCluster("assign --centroids @model --dataset permuted --output @other")
        .requireError(2, "in another order");
    runOnCluster("kmeans --k 2 --init @model --dataset permuted --output @other")
        .requireError(2, "in another order");
    runOnCluster(
            "assign --centroids @model --file-option centroids.columns=2,1 --dataset permuted --output @other")
        .requireSuccess();

    assertThat(directory.resolve("other/assignments.npy"))
        .hasSameBinaryContentAs(directory.resolve("model/assignments.npy"));
  }

  @Test
  void theClusterRefusesPermutedCentroidsWhoseNamesTheStatusOmits() throws IOException {
    writeFile("commas.csv", "\"size, x\",\"size, y\"\n9.5,0.5\n0.5,9.5\n");
    writeFile("swapped.csv", "\"size, y\",\"size, x\"\n0.5,9.5\n9.5,0.5\n");
    runOnCluster("kmeans --k 2 --input @commas.csv --output @sizes").requireSuccess();

    runOnCluster("assign --centroids @sizes --input @commas.csv --output @equal").requireSuccess();
    runOnCluster("assign --centroids @sizes --input @swapped.csv --output @unequal")
        .requireError(2, "in another order");
  }

  @Test
  void aRetriedDeletionKeepsALaterDatasetOfThatName() throws IOException {
    JobInput edges = JobInput.of(directory.resolve("edges.csv").toString());
    Runnable importDataset =
        () -> client.runJob(JobRequest.forImport("retried", InputKind.GRAPH, edges), _ -> {});
    importDataset.run();
    ClientConfig config = ClientConfig.read(directory.resolve("cluster"));
    var credentials = ClientCredentials.load(directory.resolve("cluster/credentials"));
    var deleteCount = new AtomicInteger();

    try (var http = HttpClient.newBuilder().sslContext(credentials.createSslContext()).build()) {
      EmbeddedApi proxy =
          (method, target, _) -> {
            HttpRequest request =
                HttpRequest.newBuilder(client.getCoordinators().getFirst().url().resolve(target))
                    .header("Authorization", "Bearer " + config.token())
                    .method(method, HttpRequest.BodyPublishers.noBody())
                    .build();
            var response = http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
            if (method.equals("DELETE") && deleteCount.incrementAndGet() == 1) {
              importDataset.run();
              throw new StaggerException(ErrorCode.OUTCOME_UNKNOWN, "the response is lost");
            }
            if (response.statusCode() == 404) {
              throw new StaggerException(ErrorCode.NOT_FOUND, "status 404");
            }
            return response.body();
          };
      StaggerClient.createEmbedded(config, proxy).deleteDataset("retried");
    }

    assertThat(deleteCount).hasValue(2);
    assertThat(client.listDatasets()).map(DatasetStatus::name).contains("retried");
  }

  @Test
  void everyDatasetNameThatIsAcceptedCanBeDeleted() {
    JobInput edges = JobInput.of(directory.resolve("edges.csv").toString());
    String name = "€".repeat(1024);
    client.runJob(JobRequest.forImport(name, InputKind.GRAPH, edges), _ -> {});
    client.deleteDataset(name);

    assertThatThrownBy(
            () -> client.runJob(JobRequest.forImport(name + "x", InputKind.GRAPH, edges), _ -> {}))
        .hasMessageContaining("at most 1024 characters");
  }

  @Test
  void aZeroVectorUnderCosineIsFoundBeforeAcceptance() throws IOException {
    writeFile("zero.csv", createRows(20_000, ",") + "z,0.0,-0.0\n" + createRows(100, ","));
    String command = "kmeans --k 2 --input @zero.csv --id-column 1 --header false --detach";

    runOnCluster(command + " --metric cosine")
        .requireError(2, "zero.csv, line 20001: the point with the id 'z' is a zero vector");

    assertThat(client.listJobs().getLast().accepted()).isFalse();
    runOnCluster(command).requireSuccess();
  }

  @Test
  void aTruncatedWord2vecFileIsRejected() throws IOException {
    String command =
        "kmeans --k 2 --max-rounds 1 --input @words.vec --header true --id-column 1 --quotes none"
            + " --comments false --max-bad-rows 1 --output @words --overwrite";
    writeFile("words.vec", "20001 2\n" + createRows(20_000, " ") + "bad nan 1.5\n");
    assertThat(runOnCluster(command).requireSuccess().get("pointCount").asInt()).isEqualTo(20_000);
    writeFile("words.vec", "20001 2\n" + createRows(20_000, " "));

    runOnCluster(command).requireError(2, "words.vec: the file declares 20001 entries");
  }

  @Test
  void aWarmStartWithoutARankOfTheGraphStartsCold() throws IOException {
    String command = "pagerank --input @edges.csv --warm-start @old.tsv --output @cold --overwrite";
    for (String ranks : List.of("77\t0.5\n78\t0.5\n", "1\t0.0\n77\t1.0\n")) {
      writeFile("old.tsv", ranks);

      runOnCluster(command).requireSuccess();

      assertUniformRanks("cold");
    }
    runOnCluster(command + " --rounds 3").requireError(2, "positive, finite sum");
  }

  @Test
  void pageRankAcceptsEveryFiniteWeight() throws IOException {
    writeFile("tiny.csv", "src,dst,weight\n1,2,1e-250\n2,3,5e-324\n3,1,1e308\n3,1,1e308\n");

    runOnCluster("pagerank --input @tiny.csv --weighted --output @tiny").requireSuccess();

    assertUniformRanks("tiny");
  }

  @Test
  void aRunFileTakesColumnsAsAnArray() throws IOException {
    writeFile("named.csv", "x,a,b\n7,1,2\n7,2,1\n");
    writeFile(
        "columns.toml",
        """
        [pagerank]
        input = 'named.csv'
        columns = ['a', 'b']
        teleport = 'named.csv'
        file-option = { teleport.columns = ['a', 'x'] }
        output = 'columns'
        """);

    JsonNode schemas =
        runOnCluster("run @columns.toml").requireSuccess().at("/jobs/pagerank/schemas");

    assertThat(schemas.get("input").asText()).containsSubsequence("'a'", "'b'");
    assertThat(schemas.get("teleport").asText()).containsSubsequence("'a'", "'x'");
  }

  @Test
  void everyPathOfARunFileStartsAtItsDirectory() throws IOException {
    writeFile("seeds.csv", "id,value\n1,1.5\n");
    writeFile(
        "paths.toml",
        """
        [assign]
        input = 'points.csv'
        centroids = 'points.csv'
        output = 'assigned'
        [submit]
        algorithm = 'pagerank'
        input = 'edges.csv'
        vertex-values = ['teleport=seeds.csv']
        output = 'seeded'
        """);

    assertThat(runOnCluster("run @paths.toml").requireSuccess().at("/jobs/submit/schemas"))
        .hasSize(2);
  }

  @Test
  void aSourceWithoutTargetsIsAVertex() throws IOException {
    for (String prefix : List.of("", "v")) {
      writeFile(
          "lone.adjlist",
          IntStream.range(0, 15_000)
              .mapToObj(index -> prefix + index + (index % 3 == 0 ? " " + prefix + "1\n" : "\n"))
              .collect(Collectors.joining()));
      String arguments = " --input @lone.adjlist --adjacency-list --output @lone" + prefix;

      JsonNode job = runOnCluster("pagerank" + arguments).requireSuccess();

      assertThat(job.get("vertexCount").asInt()).isEqualTo(15_000);
      assertThat(job.get("edgeCount").asInt()).isEqualTo(5_000);
      CommandResult.runCommand(directory, "verify pagerank" + arguments).requireSuccess();
    }
  }

  @Test
  void anAdjacencyListMayHaveNoEdge() throws IOException {
    writeFile("edgeless.adjlist", "5\n6\n7\n");

    runOnCluster("pagerank --input @edgeless.adjlist --adjacency-list --output @edgeless")
        .requireSuccess();

    assertUniformRanks("edgeless");
  }

  @Test
  void theLatestRoundOfARunningJobIsNotWrittenOnTheWorkers() throws IOException {
    String jobId =
        runOnCluster("pagerank --input @edges.csv --rounds 1000000000 --detach")
            .requireSuccess()
            .get("id")
            .asText();
    try {
      runOnCluster(
              "job result %s --round latest --output-on-workers --output @round".formatted(jobId))
          .requireError(2, "without --output-on-workers");
    } finally {
      client.cancelJob(jobId);
    }
  }

  @Test
  void aRepeatedRunKeepsAJobThatReadsAnOutputOnTheWorkers() throws IOException {
    writeFile(
        "chain.toml",
        """
        [first]
        command = 'pagerank'
        input = 'edges.csv'
        output = 'first'
        output-on-workers = true
        [second]
        command = 'pagerank'
        input = 'edges.csv'
        teleport = 'first'
        output = 'second'
        """);
    String command = "run @chain.toml --run-id 1";
    JsonNode jobId = runOnCluster(command).requireSuccess().at("/jobs/second/id");

    assertThat(runOnCluster(command).requireSuccess().at("/jobs/second/id")).isEqualTo(jobId);
  }

  @Test
  @Timeout(60)
  void theDeadlineOfARunCoversAJobToWhichItAttaches() throws Exception {
    Path file =
        writeFile(
            "endless.toml",
            """
            cluster = 'cluster'
            run-id = '1'
            [endless]
            command = 'pagerank'
            input = 'edges.csv'
            rounds = 1000000000
            output = 'endless'
            """);
    var firstRun =
        CompletableFuture.supplyAsync(() -> Main.runCommand(new String[] {"run", file.toString()}));
    Optional<JobStatus> job;
    do {
      job =
          client.listJobs().stream()
              .filter(status -> status.accepted() && status.idempotencyKey().contains("endless"))
              .findAny();
    } while (job.isEmpty());

    try {
      runOnCluster("run @endless.toml --deadline 1s").requireError(1, "deadline");
    } finally {
      client.cancelJob(job.get().id());
      firstRun.join();
    }
  }

  private static void assertUniformRanks(String output) throws IOException {
    int rowCount = 0;
    for (File part : directory.resolve(output).resolve("ranks").toFile().listFiles()) {
      for (String line : Files.readAllLines(part.toPath())) {
        assertThat(Double.parseDouble(line.substring(2))).isCloseTo(1.0 / 3, within(1e-6));
        rowCount++;
      }
    }
    assertThat(rowCount).isEqualTo(3);
  }

  /** Returns rows of an id and two coordinates. */
  private static String createRows(int rowCount, String delimiter) {
    return IntStream.range(0, rowCount)
        .mapToObj(row -> String.join(delimiter, "w" + row, row % 7 + ".5", row % 5 + ".25\n"))
        .collect(Collectors.joining());
  }

  private static JobRequest createRequest(String algorithm, InputKind kind, String fileName) {
    return JobRequest.forAlgorithm(algorithm, kind)
        .setInput(JobInput.of(directory.resolve(fileName).toString()));
  }

  private static Path writeFile(String name, String content) throws IOException {
    return Files.writeString(directory.resolve(name), content);
  }

  private static CommandResult runOnCluster(String commandLine) throws IOException {
    return CommandResult.runCommand(directory, commandLine + " --cluster @cluster");
  }
}
