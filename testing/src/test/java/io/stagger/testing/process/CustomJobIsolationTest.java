package io.stagger.testing.process;

import static io.stagger.testing.process.JdkTools.runTool;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One job, or one worker's temporary directory, must not stop the cluster's other work. */
class CustomJobIsolationTest {
  private static final String SOURCE =
      """
      import io.stagger.api.*;
      import io.stagger.api.fixedpoint.*;
      import java.lang.reflect.Proxy;

      public final class Faulty implements FixedPointAlgorithm {
        public String getName() { return "faulty"; }

        public java.util.Optional<ArgumentNames> findArgumentNames() {
          java.io.File directory = new java.io.File(System.getProperty("blocked-calls", "/dev/null"));
          if (directory.isDirectory()) {
            new java.io.File(directory, java.util.UUID.randomUUID().toString()).mkdir();
            new java.util.concurrent.Semaphore(0).acquireUninterruptibly();
          }
          return java.util.Optional.empty();
        }
        public FixedPointJob createJob(JobParameters parameters, GraphSummary graph) {
          String fault = parameters.findString("fault").orElse("");
          if (fault.equals("checked")) {
            Faulty.<RuntimeException>throwUndeclared(new java.io.IOException("no resource"));
          }
          FixedPointJob job = new io.stagger.algorithms.graph.PageRank().createJob(parameters, graph);
          return (FixedPointJob) Proxy.newProxyInstance(
              getClass().getClassLoader(), new Class<?>[] {FixedPointJob.class}, (_, method, arguments) -> {
                if (parameters.findString("zero-scale").isPresent() && method.getName().equals("reduceGlobal")) {
                  return new Certificate(0, 0);
                }
                if (!fault.isEmpty() && method.getName().equals("createProgram")) {
                  new java.io.File(fault).mkdir();
                  new java.util.concurrent.Semaphore(0).acquireUninterruptibly();
                }
                return method.invoke(job, arguments);
              });
        }

        static <T extends Throwable> void throwUndeclared(Throwable cause) throws T { throw (T) cause; }
      }
      """;
  private static final String POINT_SOURCE =
      """
      import io.stagger.api.*;
      import io.stagger.api.exact.*;
      import io.stagger.api.points.*;
      import io.stagger.api.result.*;
      import java.io.*;
      import java.lang.foreign.*;
      import java.nio.ByteBuffer;
      import java.nio.file.*;
      import java.util.*;

      public final class FaultyPoints implements ExactRoundAlgorithm, ExactRoundJob<Long> {
        private String fault;

        public String getName() { return "faulty-points"; }
        public ExactRoundJob<?> createJob(JobParameters parameters, PointDataset dataset) {
          fault = parameters.findString("fault").orElseThrow();
          return this;
        }
        public Long createInitialModel() { return 0L; }
        public ModelStatus getStatus(Long rowCount) {
          var phase = rowCount == 0 ? ModelStatus.Phase.LAST_ROUND : ModelStatus.Phase.FINISHED;
          return new ModelStatus(phase, Long.signum(rowCount), 0, Map.of("rowCount", (double) rowCount));
        }
        public Long reduceGlobal(Long rowCount, RowTable total) { return total.findRow(0)[0]; }
        public ByteBuffer encodeModel(Long rowCount) { return ByteBuffer.allocate(8).putLong(0, rowCount); }
        public Long decodeModel(ByteBuffer encoded) { return encoded.slice().getLong(); }
        public List<ResultPart> listResultParts(Long rowCount) {
          return List.of(new ResultPart.ArraySlice("count", 0, 0, ResultValues.of(new long[] {rowCount})));
        }
        public PartitionMapper<Long> createMapper(PointPartition points) {
          return PartitionMapper.of((_, sums) -> {
            if (fault.equals("block")) {
              new java.util.concurrent.Semaphore(0).acquireUninterruptibly();
            } else if (new File(fault).mkdir()) {
              readWhileTruncated(points.getStoredValues());
            }
            sums.putRow(0, new long[] {points.rowCount()});
          });
        }

        /** The read faults, and the file is intact again before the task ends. */
        private static void readWhileTruncated(MemorySegment values) {
          try {
            for (String mapping : Files.readAllLines(Path.of("/proc/self/maps"))) {
              String[] bounds = mapping.split("[- ]");
              if (mapping.endsWith(".block") && Long.parseLong(bounds[0], 16) <= values.address()
                  && values.address() < Long.parseLong(bounds[1], 16)) {
                Path file = Path.of(mapping.substring(mapping.indexOf('/')));
                byte[] content = Files.readAllBytes(file);
                try {
                  Files.write(file, new byte[0]);
                  values.toArray(ValueLayout.JAVA_BYTE);
                } finally {
                  Files.write(file, content);
                }
              }
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          throw new IllegalStateException("no read has faulted");
        }
      }
      """;
  private static final String SERVICE_SOURCE =
      """
      import io.stagger.api.*;
      import io.stagger.api.fixedpoint.*;
      import java.lang.reflect.Proxy;
      import java.util.*;

      public final class ServiceUser implements FixedPointAlgorithm {
        static byte[] table;

        public ServiceUser() { requireService("constructor"); }
        public String getName() { requireService("getName"); return "service-user"; }

        public Optional<ArgumentNames> findArgumentNames() {
          requireService("findArgumentNames");
          return Optional.empty();
        }
        public FixedPointJob createJob(JobParameters parameters, GraphSummary graph) {
          requireService("createJob");
          synchronized (ServiceUser.class) {
            if (table == null && parameters.findString("table").isPresent()) {
              table = new byte[(int) (0.55 * Runtime.getRuntime().maxMemory())];
            }
          }
          if (parameters.findString("parallel").isPresent()) {
            // The barrier forces one element onto a thread of the common pool.
            var barrier = new java.util.concurrent.Phaser(2);
            java.util.stream.IntStream.range(0, 2).parallel().forEach(_ -> {
              barrier.arriveAndAwaitAdvance();
              if (parameters.findString("parallel").orElseThrow().equals("true")) {
                requireService("a parallel stream");
              }
              // Libraries restore the loader, which must not affect the next job.
              Thread.currentThread().setContextClassLoader(Thread.currentThread().getContextClassLoader());
              if (parameters.findString("parallel").orElseThrow().equals("replace-loader") && Thread.currentThread() instanceof java.util.concurrent.ForkJoinWorkerThread) {
                Thread.currentThread().setContextClassLoader(ClassLoader.getPlatformClassLoader());
              }
            });
          }
          if (parameters.findString("own-pool").isPresent()) {
            for (var pool : List.of(new java.util.concurrent.ForkJoinPool(1), java.util.concurrent.Executors.newWorkStealingPool())) {
              try (pool) {
                java.util.concurrent.CompletableFuture.runAsync(() -> requireService("the job's pool"), pool).join();
              }
            }
          }
          FixedPointJob job = new io.stagger.algorithms.graph.PageRank().createJob(parameters, graph);
          return (FixedPointJob) Proxy.newProxyInstance(
              getClass().getClassLoader(), new Class<?>[] {FixedPointJob.class}, (_, method, arguments) -> {
                requireService(method.getName());
                return method.invoke(job, arguments);
              });
        }

        static void requireService(String caller) {
          if (ServiceLoader.load(Algorithm.class).stream().noneMatch(provider -> provider.type() == ServiceUser.class)) {
            throw new IllegalStateException("the jar's service is invisible in " + caller);
          }
        }
      }
      """;
  private static final String SUBMIT_POINTS =
      "submit --jar points.jar --dataset points --deadline 60s";
  private static final String SUBMIT = "submit --jar job.jar --input edges.csv --deadline 60s";

  @TempDir Path directory;

  @BeforeEach
  void writeJarAndInput() throws IOException {
    Files.writeString(directory.resolve("edges.csv"), "src,dst\n1,2\n2,3\n3,1\n");
    writeJar("job.jar", "Faulty", SOURCE);
  }

  private void writeJar(String jarName, String className, String sourceText) throws IOException {
    Path classes = directory.resolve(className);
    Path services = Files.createDirectories(classes.resolve("META-INF/services"));
    Files.writeString(services.resolve("io.stagger.api.Algorithm"), className);
    Path source = Files.writeString(directory.resolve(className + ".java"), sourceText);
    runTool("javac", "-d", classes.toString(), source.toString());
    runTool("jar", "cf", directory + "/" + jarName, "-C", classes.toString(), ".");
  }

  @AfterEach
  void stopCluster() throws IOException {
    runOnCluster("cluster stop").requireSuccess();
  }

  @Test
  void everyFunctionOfAJobFindsTheServicesOfItsJar() throws IOException {
    writeJar("job.jar", "ServiceUser", SERVICE_SOURCE);
    startCluster("");

    runOnCluster(SUBMIT + " --output out").requireSuccess();

    assertThat(directory.resolve("out/job.json")).content().contains("service-user");
  }

  @Test
  void aParallelStreamFindsTheServicesOfItsJar() throws IOException {
    writeJar("job.jar", "ServiceUser", SERVICE_SOURCE);
    startCluster("");

    runOnCluster(SUBMIT + " --parameter parallel=true --parameter table=true --output out")
        .requireSuccess();
    // The heap holds only one table, so the first job's classes must have been released.
    runOnCluster(SUBMIT + " --parameter parallel=true --parameter table=true --output second")
        .requireSuccess();
  }

  @Test
  void aContextLoaderThatAParallelStreamSetsDoesNotReachTheNextJob() throws IOException {
    writeJar("job.jar", "ServiceUser", SERVICE_SOURCE);
    startCluster("");
    runOnCluster(SUBMIT + " --parameter parallel=replace-loader --output out").requireSuccess();

    runOnCluster(SUBMIT + " --parameter parallel=true --output second").requireSuccess();
  }

  @Test
  void aJobsOwnForkJoinPoolFindsTheServicesOfItsJar() throws IOException {
    writeJar("job.jar", "ServiceUser", SERVICE_SOURCE);
    startCluster("");

    runOnCluster(SUBMIT + " --parameter own-pool=true --output out").requireSuccess();
  }

  @Test
  void aResultScaleOfZeroGivesZeros() throws IOException {
    startCluster("");

    runOnCluster(SUBMIT + " --parameter zero-scale=true --output out").requireSuccess();

    assertThat(Shell.runScript("cut -f2 \"$1\"/out/*/part-*", directory).lines())
        .map(Double::valueOf)
        .containsExactly(0.0, 0.0, 0.0);
  }

  @Test
  void aCheckedExceptionFailsOnlyItsJob() throws IOException {
    startCluster("");

    var result = runOnCluster(SUBMIT + " --parameter fault=checked --output out");

    assertThat(result.standardError()).contains("java.io.IOException: no resource");
    runOnCluster(SUBMIT + " --output out").requireSuccess();
  }

  @Test
  void aBlockedTaskOfACancelledJobDoesNotBlockTheNext() throws IOException {
    startCluster("");
    Path marker = directory.resolve("blocked");
    var submission = runOnCluster(SUBMIT + " --detach --json --parameter fault=" + marker);
    await().atMost(Duration.ofMinutes(1)).until(() -> Files.exists(marker));
    runOnCluster("job cancel " + submission.parseJson().get("id").asText());

    runOnCluster(SUBMIT + " --output out").requireSuccess();
  }

  /** Loading a jar runs on the four threads of each worker that also list and write files. */
  @Test
  void blockedFileCallsOfCancelledJobsDoNotBlockTheNext() throws IOException {
    Path markers = Files.createDirectory(directory.resolve("blocked"));
    startCluster(" --worker-java-option=-Dblocked-calls=" + markers);
    for (int jobCount = 1; jobCount <= 4; jobCount++) {
      var submission = runOnCluster(SUBMIT + " --detach --json");
      int callCount = 2 * jobCount;
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> markers.toFile().list().length >= callCount);
      runOnCluster("job cancel " + submission.parseJson().get("id").asText());
    }

    runOnCluster("pagerank --input edges.csv --deadline 60s --output out").requireSuccess();
  }

  @Test
  void aJarNeedsNoTemporaryDirectory() throws IOException {
    startCluster(" --worker-java-option=-Djava.io.tmpdir=" + directory.resolve("edges.csv/tmp"));

    runOnCluster(SUBMIT + " --output out").requireSuccess();
  }

  @Test
  void aJarNeedsNoWritableDataDirectory() throws IOException {
    startCluster(3, "");
    runOnCluster("dataset import graph links --input edges.csv").requireSuccess();
    try (Stream<Path> paths = Files.walk(directory.resolve("cluster"))) {
      Path dataDirectory =
          paths.filter(path -> path.endsWith("blocks")).findFirst().orElseThrow().getParent();
      Files.move(dataDirectory, dataDirectory.resolveSibling("unmounted"));
    }

    runOnCluster("submit --jar job.jar --dataset links --deadline 60s --output out")
        .requireSuccess();
  }

  @Test
  void aJobWithoutMemoryEstimatesIsAcceptedBeforeItsFirstRoundEnds() throws IOException {
    startClusterWithPoints();

    var submission = runOnCluster(SUBMIT_POINTS + " --detach --json --parameter fault=block");

    assertThat(submission.parseJson().path("accepted").asBoolean()).isTrue();
  }

  @Test
  void aTransientReadFaultInAMappedBlockRestartsTheStage() throws IOException {
    startClusterWithPoints();
    Path marker = directory.resolve("faulted");

    runOnCluster(SUBMIT_POINTS + " --output out --parameter fault=" + marker).requireSuccess();

    assertThat(marker).exists();
    assertThat(directory.resolve("out/job.json"))
        .content()
        .containsPattern("\"rowCount\" *: *1000\\b");
  }

  @Test
  void manySmallPointPartitionsFitInASmallHeap() throws IOException {
    startCluster("");
    Launcher.runCommand(directory, "generate points --points 60k --dimensions 8 --output points")
        .requireSuccess();

    runOnCluster(
            "kmeans --input points --k 2 --max-rounds 1 --tuning partitions-per-worker=2000 --output out")
        .requireSuccess();
  }

  private void startClusterWithPoints() throws IOException {
    writeJar("points.jar", "FaultyPoints", POINT_SOURCE);
    Files.writeString(directory.resolve("points.csv"), "x,y\n" + "1.5,2.5\n".repeat(1000));
    startCluster("");
    runOnCluster("dataset import points points --input points.csv").requireSuccess();
  }

  private void startCluster(String options) throws IOException {
    startCluster(2, options);
  }

  private void startCluster(int workerCount, String options) throws IOException {
    runOnCluster(
            "cluster start --coordinators 1 --worker-threads 1 --worker-memory 256m --warm-up false --workers "
                + workerCount
                + options)
        .requireSuccess();
  }

  private Launcher.Result runOnCluster(String arguments) throws IOException {
    return Launcher.runCommand(directory, arguments + " --cluster cluster");
  }
}
