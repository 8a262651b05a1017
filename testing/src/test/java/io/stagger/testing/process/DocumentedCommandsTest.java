package io.stagger.testing.process;

import static io.stagger.testing.process.JdkTools.runTool;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Passes every command and option that the help lists through the launcher and its JVM options. */
class DocumentedCommandsTest {
  private static final Pattern SUBCOMMAND = Pattern.compile("(?m)^  ([a-z]+)  +\\S");
  private static final Pattern OPTION = Pattern.compile("(?m)^      (--[a-z-]+)");

  /** Each line must succeed. JOB stands for the id of the last detached job. */
  private static final String SCRIPT =
      """
      --version
      generate graph --edges 2k --shape web --night 1 --parts 2 --shard 0/1 --seed 3 --output links
      generate graph --edges 2k --lift 4 --compression zstd --output lifted
      generate points --points 200 --dimensions 3 --shape topics --output points
      generate points --points 20 --shape embeddings --output embeddings
      manifest points --shard 0/1
      cluster init --cluster template --coordinator-hosts 127.0.0.1 --port 7500 --copies 3 --allowed-root /data
      cluster start --cluster c --coordinators 1 --copies 3 --ephemeral --workers 3 --worker-memory 256m --worker-threads 1 --warm-up false --coordinator-java-option=-Xmx256m --worker-java-option=-Xss1m --no-wait
      cluster wait --cluster c --workers 3 --timeout 2m
      cluster status --cluster c --json
      cluster dashboard --cluster c
      pagerank --cluster c --input links --output ranks --damping 0.8 --tolerance 1e-7 --sync partial --deadline 5m --tuning partitioner=range --upload never
      verify pagerank --input links --result ranks
      pagerank --cluster c --input links --warm-start ranks --damping 0.8 --output warm --output-format parquet --top 3
      verify pagerank --expected ranks --result warm --tolerance 1e-5
      pagerank --cluster c --input edges.csv --header --columns a,b,w --weighted --delimiter comma --quotes double --comments false --trim true --ids integer --max-bad-rows 1 --undirected --vertices ids.csv --teleport ids.csv --file-option teleport.columns=id --file-count 1 --output seeded --output-on-workers
      pagerank --cluster c --input links --rounds 2 --detach --idempotency-key fixed --json
      job wait JOB --cluster c
      job status JOB --cluster c
      job result JOB --cluster c --round final --output ranks --overwrite --top 3
      job trace JOB --cluster c --output trace.json
      job list --cluster c
      job delete JOB --cluster c
      pagerank --cluster c --input links --rounds 1000000 --detach --json
      job cancel JOB --cluster c
      kmeans --cluster c --input points --file-order name --k 2 --seed 1 --max-rounds 2 --metric cosine --no-pruning --output clusters
      verify kmeans --input points --result clusters
      kmeans --cluster c --input points --k 2 --sample-per-cluster 9 --distances --output sampled
      assign --cluster c --input points --centroids sampled --output assigned
      kmeans --cluster c --input rows.csv --column-names id,x,y --id-column id --allow-rounding --init init.csv --k 2 --output labels
      wcc --cluster c --input lists.tsv --target-separator comma --output listed
      wcc --cluster c --input lists.tsv --adjacency-list --header true --target-separator comma --output adjacent
      kmeans --cluster c --input points --k 2 --output-on-workers --output night
      output list --cluster c
      output delete night --cluster c
      dataset import graph stored --cluster c --input edges.csv --columns a,b,w --weighted --undirected
      dataset list --cluster c
      wcc --cluster c --dataset stored --output components
      sssp --cluster c --dataset stored --source 1 --output distances
      bfs --cluster c --dataset stored --source 1 --output depths
      dataset delete stored --cluster c
      submit --cluster c --jar fixed-point.jar --algorithm katz --parameter alpha=1e-4 --input links --output katz
      submit --cluster c --jar exact-round.jar --parameter rounds=2 --input points --output weights
      submit --cluster c --algorithm pagerank --vertex-values teleport=values.csv --input edges.csv --columns a,b --output teleported
      submit --cluster c --algorithm kmeans --parameter k=2 --attachment init=zeros.bin --input points --output attached
      run run.toml --cluster c --date 2026-02-03 --run-id one --concurrent
      run keys.toml
      cluster drain worker-2 --cluster c --timeout 2m
      cluster remove worker-2 --cluster c
      cluster stop --cluster c
      coordinator restore c/nodes/coordinator-0/data --cluster c --data-directory restored
      wcc --local --workers 2 --input links --output local
      """;

  /**
   * These run until they get a signal. HOST stands for a loopback address of this test alone, so
   * that the fixed port is free.
   */
  private static final String FOREGROUND_LINES =
      """
      coordinator --cluster c --id coordinator-0 --data-directory moved --force-vote
      worker --cluster c --index 1 --host HOST --bind-host HOST --failure-domain rack --worker-port 7410 --advertised-worker-port 7410 --worker-memory 256m --ephemeral false
      cluster start --cluster supervised --foreground --coordinators 1 --workers 2 --worker-memory 256m --warm-up false --worker-cpus CPU
      """;

  /** {@code bin/check-package} runs it, since it needs the whole machine. */
  private static final String DEMO_LINE = "demo";

  private static final Map<String, String> FILES =
      Map.of(
          "edges.csv", "a,b,w\n1,2,0.5\n2,3,1.5\n",
          "lists.tsv", "src\tdst\n1\t2,3\n2\t3,4\n",
          "ids.csv", "id\n1\n9\n",
          "values.csv", "id,value\n1,0.5\n",
          "zeros.bin", "\0".repeat(2 * 3 * Float.BYTES),
          "rows.csv", "p,0.5,1.5\nq,0.25,1.5\nr,7.5,8.5\n",
          "init.csv", "x,y\n0.5,1.5\n7.5,8.5\n",
          "run.toml", "[wcc]\ninput = 'links'\noutput = 'nights/{date}'\n",
          "keys.toml",
              """
              cluster = 'c'
              deadline = '5m'
              date = '2026-02-03'
              run-id = 'two'
              concurrent = true
              overwrite = true
              json = true
              [second]
              command = 'wcc'
              input = 'links'
              output = 'nights/{date}'
              tuning = { partitioner = 'range' }
              """);

  private final List<Process> processes = new ArrayList<>();

  @TempDir Path directory;

  @BeforeEach
  void writeFiles() throws IOException {
    for (Map.Entry<String, String> file : FILES.entrySet()) {
      Files.writeString(directory.resolve(file.getKey()), file.getValue());
    }
  }

  @AfterEach
  void stopCluster() throws IOException {
    processes.forEach(Process::destroy);
    processes.forEach(process -> process.onExit().join());
    Launcher.runCommand(directory, "cluster stop --cluster c");
  }

  @Test
  void everyCommandSucceeds() throws IOException {
    buildExample("fixed-point", "KatzCentrality");
    buildExample("exact-round", "LinearRegression");
    String jobId = "";
    for (String line : SCRIPT.lines().toList()) {
      Launcher.Result result = runCommand(line.replace("JOB", jobId));
      if (line.contains("--detach")) {
        jobId = result.parseJson().get("id").asText();
      }
    }
  }

  @Test
  void foregroundNodesRunJobs() throws IOException {
    runCommand(
        "cluster start --cluster c --coordinators 1 --workers 2 --worker-memory 256m --warm-up false");
    runCommand("cluster stop --cluster c");
    Files.move(directory.resolve("c/nodes/coordinator-0/data"), directory.resolve("moved"));
    long pid = ProcessHandle.current().pid();
    String host = "127.%d.%d.%d".formatted(1 + (pid >> 16), (pid >> 8) & 255, pid & 255);
    String cpu =
        Files.readString(Path.of("/proc/self/status"))
            .replaceAll("(?s).*Cpus_allowed_list:\\s*(\\d+).*", "$1");

    for (String line :
        FOREGROUND_LINES.replace("HOST", host).replace("CPU", cpu).lines().toList()) {
      startCommand(line);
    }
    startCommand("worker --cluster c --index 0");

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> Files.exists(directory.resolve("supervised/nodes/worker-1")));
    for (String cluster : List.of("c", "supervised")) {
      runCommand("cluster wait --workers 2 --timeout 2m --cluster " + cluster);
      runCommand(
          "wcc --input edges.csv --columns a,b --deadline 2m --overwrite --output components --cluster "
              + cluster);
    }
    assertThat(runCommand("cluster status --json --cluster c").standardOutput())
        .contains(host + ":7411", "rack");
  }

  @Test
  void theScriptHasEveryCommandAndOption() {
    List<String> lines =
        (SCRIPT + FOREGROUND_LINES + DEMO_LINE).lines().map(line -> line + " ").toList();

    assertThat(streamNames("").toList())
        .hasSizeGreaterThan(100)
        .allMatch(name ->
            lines.stream()
                .anyMatch(line ->
                    name.startsWith("--")
                        ? line.replace('=', ' ').contains(name + " ")
                        : line.startsWith(name)));
  }

  /** Lists {@code command}, which ends with a space, with its options and subcommands. */
  private Stream<String> streamNames(String command) {
    String help = runCommand(command + "--help").standardOutput();
    Stream<String> options = OPTION.matcher(help).results().map(match -> match.group(1));
    List<String> subcommands =
        Stream.of(help.split("Commands:|\n\n", -1))
            .skip(1)
            .limit(help.contains("Commands:") ? 1 : 0)
            .flatMap(section -> SUBCOMMAND.matcher(section).results())
            .map(match -> command + match.group(1) + " ")
            .toList();
    return Stream.concat(
        Stream.concat(Stream.of(command), options),
        subcommands.parallelStream().flatMap(this::streamNames));
  }

  private void buildExample(String name, String className) {
    String sources = Launcher.INSTALLATION + "/examples/" + name + "/src/main";
    String classes = directory.resolve(name).toString();
    runTool("javac", "-d", classes, sources + "/java/example/" + className + ".java");
    runTool("jar", "cf", classes + ".jar", "-C", classes, ".", "-C", sources + "/resources", ".");
  }

  private void startCommand(String line) throws IOException {
    processes.add(
        Launcher.buildCommand(directory, line)
            .redirectErrorStream(true)
            .redirectOutput(Files.createTempFile(directory, ".log", null).toFile())
            .start());
  }

  private Launcher.Result runCommand(String line) {
    try {
      Launcher.Result result = Launcher.runCommand(directory, line);
      assertThat(result.exitCode()).as("%s: %s", line, result.standardError()).isZero();
      return result;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
