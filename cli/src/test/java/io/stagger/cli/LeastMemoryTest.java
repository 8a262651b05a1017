package io.stagger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.stagger.files.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs a seeded job on real processes with the least {@code --worker-memory} that admits it, with
 * and without the loss of a worker. docs/internals/fault-testing.md has the command for many seeds.
 */
@EnabledOnOs(OS.LINUX)
@Timeout(value = 30, unit = TimeUnit.MINUTES)
class LeastMemoryTest {
  private static final List<String> ALGORITHMS =
      List.of("pagerank", "kmeans", "wcc", "assign", "sssp", "bfs");
  private static final double SCALE = Double.parseDouble(System.getProperty("memory.scale", "1"));
  private static final Duration JOB_TIMEOUT = Duration.ofMinutes(10);
  private static final int REFUSED_EXIT_CODE = 3;
  private static final int MIN_WORKER_MIB = 96;

  /** The largest part of a worker that is not proportional to its job memory. */
  private static final int RESERVED_MIB = 62;

  /** The README states that the JVM's own memory may exceed a smaller worker's limit. */
  private static final int MIN_BOUNDED_WORKER_MIB = 560;

  private static final int SMALL_WORKER_EXCESS_MIB = 128;

  private static final Pattern MIB_COUNT = Pattern.compile("([\\d,]+) MiB");
  private static final Pattern OUT_DEGREES = Pattern.compile("(\\d+) out-edges.* is (\\d+);");
  private static final Pattern ANONYMOUS_KIB = Pattern.compile("RssAnon:\\s+(\\d+) kB");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor();
  private final AtomicLong peakKib = new AtomicLong();
  private int workerCount;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("memory.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("memory.seedCount", 2));
  }

  @AfterEach
  void stopCluster() throws IOException {
    sampler.close();
    runCommand("cluster stop");
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void acceptedJobCompletesWithinItsMemory(long seed) throws Exception {
    var random = new SplittableRandom(seed);
    workerCount = random.nextInt(3, 5);
    int threadCount = RandomJob.chooseOne(random, List.of(1, 2, 4, 8));
    String algorithm = ALGORITHMS.get(Math.floorMod(seed, ALGORITHMS.size()));
    RandomJob job =
        List.of("kmeans", "assign").contains(algorithm)
            ? new RandomPointJob(algorithm.equals("assign"), random, SCALE)
            : new RandomGraphJob(algorithm, random, SCALE);
    System.out.printf(
        "Seed %d: %s, on %d workers of %d threads%n", seed, job, workerCount, threadCount);
    String command = job.writeInputs(directory) + " --detach";

    int memoryMib = MIN_WORKER_MIB;
    CommandResult submission = submitToNewCluster(command, memoryMib, threadCount);
    while (submission.exitCode() == REFUSED_EXIT_CODE) {
      String message = submission.json().at("/error/message").asText();
      System.out.printf("Refused at %d MiB: %s%n", memoryMib, message);
      assertThat(message).contains("memory").doesNotContain("out of memory");
      runCommand("cluster stop").requireSuccess();
      FileOperations.deleteTree(directory.resolve("cluster"));
      memoryMib =
          RESERVED_MIB + (int) Math.ceil((memoryMib - RESERVED_MIB) * computeGrowth(message));
      submission = submitToNewCluster(command, memoryMib, threadCount);
    }
    var _ = sampler.scheduleWithFixedDelay(this::sampleMemory, 0, 20, TimeUnit.MILLISECONDS);
    verifyJob(job, submission);

    submission = runCommand(command);
    ProcessHandle.of(readPid(random.nextInt(workerCount))).orElseThrow().destroyForcibly();
    verifyJob(job, submission);

    System.out.printf(
        "Seed %d: peak of %d MiB on workers of %d MiB%n", seed, peakKib.get() >> 10, memoryMib);
    assertThat(peakKib.get() >> 10)
        .isBetween(
            1L, memoryMib + (memoryMib < MIN_BOUNDED_WORKER_MIB ? SMALL_WORKER_EXCESS_MIB : 0L));
  }

  private CommandResult submitToNewCluster(String command, int memoryMib, int threadCount)
      throws IOException {
    runCommand(
            "cluster start --coordinators 1 --warm-up false --workers %d --worker-threads %d --worker-memory %dm"
                .formatted(workerCount, threadCount, memoryMib))
        .requireSuccess();
    return runCommand(command);
  }

  /** Most refusals state the needed and then the available memory. */
  private static double computeGrowth(String message) {
    Matcher degrees = OUT_DEGREES.matcher(message);
    if (degrees.find()) {
      double ratio = Double.parseDouble(degrees.group(1)) / Double.parseDouble(degrees.group(2));
      // An estimated degree may be too high.
      return Math.max(1.01, message.contains("has about") ? 0.8 * ratio : ratio);
    }
    double[] sizes =
        MIB_COUNT
            .matcher(message)
            .results()
            .mapToDouble(match -> Double.parseDouble(match.group(1).replace(",", "")))
            .toArray();
    return sizes.length > 1 && sizes[0] >= sizes[1] ? Math.max(1.01, sizes[0] / sizes[1]) : 1.04;
  }

  private void verifyJob(RandomJob job, CommandResult submission) throws IOException {
    String jobId = submission.requireSuccess().get("id").asText();
    JsonNode status =
        await()
            .pollInSameThread()
            .atMost(JOB_TIMEOUT)
            .failFast(this::assertNoOutOfMemoryError)
            .until(() -> runCommand("job status " + jobId).json(), json -> json.has("endTime"));
    assertThat(status.get("state").asText()).as("%s", status).isEqualTo("COMPLETE");
    runCommand("job result --output @result --overwrite " + jobId + job.getResultOptions())
        .requireSuccess();
    assertNoOutOfMemoryError();
    job.verifyResult(directory);
  }

  private void assertNoOutOfMemoryError() throws IOException {
    for (int worker = 0; worker < workerCount; worker++) {
      assertThat(Files.readString(getNodeDirectory(worker).resolve("node.log")))
          .doesNotContain("OutOfMemoryError");
    }
  }

  private void sampleMemory() {
    for (int worker = 0; worker < workerCount; worker++) {
      try {
        ANONYMOUS_KIB
            .matcher(Files.readString(Path.of("/proc/" + readPid(worker) + "/status")))
            .results()
            .forEach(match -> peakKib.accumulateAndGet(Long.parseLong(match.group(1)), Math::max));
      } catch (IOException _) {
        // This worker has been killed.
      }
    }
  }

  private long readPid(int worker) throws IOException {
    return Long.parseLong(Files.readString(getNodeDirectory(worker).resolve("pid")).strip());
  }

  private Path getNodeDirectory(int worker) {
    return directory.resolve("cluster/nodes/worker-" + worker);
  }

  private CommandResult runCommand(String commandLine) throws IOException {
    return CommandResult.runCommand(directory, commandLine + " --cluster @cluster");
  }
}
