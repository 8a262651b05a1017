package io.stagger.cli.warmup;

import io.stagger.api.StaggerException;
import io.stagger.client.JobInput;
import io.stagger.client.JobOutput;
import io.stagger.client.StaggerClient;
import io.stagger.client.model.ErrorDetail;
import io.stagger.client.model.JobStatus;
import io.stagger.files.FileOperations;
import io.stagger.formats.output.ExportOptions;
import io.stagger.generator.graph.GraphShape;
import io.stagger.storage.disk.FileDisk;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs small nightlies on a {@link PrivateCluster} until a real job arrives. On one core, loading
 * and compiling would otherwise compete with that job; see journal/warm-up.md.
 */
public final class WarmUp {
  /** Starts the names of the private cluster's threads. */
  public static final String THREAD_PREFIX = "warm-up-";

  /** What one warm-up may write. It exceeds the input parts that all nodes write at one time. */
  private static final long MIN_FREE_BYTES = 1_000_000_000;

  private static final int NIGHT_COUNT = 3;
  private static final List<SyntheticJob> WORKER_JOBS =
      List.of(
          new SyntheticJob.PageRank(GraphShape.HASHED, 2_000_000),
          new SyntheticJob.KMeans(100_000, 128, 2000),
          new SyntheticJob.PageRank(GraphShape.WEB, 2_000_000));

  /**
   * A coordinator's work does not depend on the input, and its JVM lacks the Vector API for
   * k-means.
   */
  private static final List<SyntheticJob> COORDINATOR_JOBS =
      List.of(
          new SyntheticJob.PageRank(GraphShape.WEB, 10_000),
          new SyntheticJob.PageRank(GraphShape.HASHED, 10_000));

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  /** Leaves the cores to the start of the cluster, and to a job that follows it at once. */
  private static final Duration START_DELAY = Duration.ofSeconds(10);

  /** No job starts after this, so that slow machines are idle in time too. */
  private static final Duration TIME_LIMIT = Duration.ofSeconds(70);

  /** Lets cancelled tasks end: an interrupt could fail an initializer that real jobs need too. */
  private static final Duration DRAIN_DELAY = Duration.ofSeconds(3);

  private final Path directory;

  private final ToLongFunction<Path> freeBytes;

  private volatile boolean cancelled;
  private int completedJobCount;

  /** The {@code directory} is deleted before and after use. */
  public WarmUp(Path directory) {
    this(directory, FileDisk::measureFreeBytes);
  }

  /** {@code freeBytes} gives the space beyond the reserve on the file system of a directory. */
  WarmUp(Path directory, ToLongFunction<Path> freeBytes) {
    this.directory = directory;
    this.freeBytes = freeBytes;
  }

  /** Starts a worker's warm-up in the background. The worker must {@link #cancel} it. */
  public void startOnWorker(long poolBytes) {
    startAfterDelay(() -> {
      // Real connections resolve names on virtual threads; the private cluster has no names.
      Thread.startVirtualThread(new FutureTask<>(() -> InetAddress.getAllByName("localhost")));
      ResidentMemory.touchNativePool(poolBytes, () -> cancelled);
      ResidentMemory.touchHeap(() -> cancelled);
      runNights(WORKER_JOBS, NIGHT_COUNT);
    });
  }

  /**
   * Starts a coordinator's warm-up in the background. It watches for real jobs through {@code
   * clients}, whose requests also warm up the API server.
   */
  public void startOnCoordinator(Supplier<StaggerClient> clients) {
    startAfterDelay(() -> cancelOnRealJob(clients));
    startAfterDelay(() -> runNights(COORDINATOR_JOBS, NIGHT_COUNT));
  }

  /** Deletes the files of a warm-up that was killed, for a node that runs none. */
  public void deleteFiles() throws IOException {
    FileOperations.deleteTree(directory);
  }

  /** Ends the warm-up for good, at its next progress report. */
  public void cancel() {
    cancelled = true;
  }

  /** Returns the number of completed jobs. A failure is logged. */
  int runNights(List<SyntheticJob> jobs, int nightCount) {
    collectGarbage();
    try (AutoCloseable _ = () -> FileOperations.deleteTree(directory)) {
      FileOperations.deleteTree(directory);
      if (!cancelled) {
        runOnPrivateCluster(jobs, nightCount);
      }
      LOG.info(
          "The warm-up has ended after {} of {} jobs", completedJobCount, nightCount * jobs.size());
    } catch (Exception e) {
      reportFailure(e);
    }
    collectGarbage();
    cancel();
    return completedJobCount;
  }

  private static void startAfterDelay(Runnable task) {
    Executor executor = Thread.ofPlatform().daemon().name("warm-up")::start;
    CompletableFuture.delayedExecutor(START_DELAY.toMillis(), TimeUnit.MILLISECONDS, executor)
        .execute(task);
  }

  private void collectGarbage() {
    if (!cancelled) {
      System.gc();
    }
  }

  private void cancelOnRealJob(Supplier<StaggerClient> clients) {
    try {
      // Each client makes new TLS handshakes, as a command does.
      while (!cancelled
          && clients.get().listJobs().stream().allMatch(job -> job.state().hasEnded())) {
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (StaggerException | InterruptedException e) {
      LOG.info("The warm-up cannot tell whether the cluster is idle: {}", e.getMessage());
    }
    cancel();
  }

  private void runOnPrivateCluster(List<SyntheticJob> jobs, int nightCount)
      throws IOException, InterruptedException {
    FileOperations.createPrivateDirectories(directory);
    try (var cluster = new PrivateCluster(() -> cancelled, this::reportFailure)) {
      StaggerClient client = cluster.startNodes(directory);
      Instant endTime = Instant.now().plus(TIME_LIMIT);
      for (int index = 0;
          index < nightCount * jobs.size() && Instant.now().isBefore(endTime);
          index++) {
        SyntheticJob job = jobs.get(index % jobs.size());
        Path input = directory.resolve("input-" + index % jobs.size());
        for (int part = 0;
            index < jobs.size() && part < SyntheticJob.PART_COUNT && !cancelled;
            part++) {
          if (hasDiskSpace()) {
            job.writeInputPart(input, part);
          } else {
            LOG.info("The warm-up ends, since the disk of {} is nearly full", directory);
            cancel();
          }
        }
        if (!cancelled) {
          runJob(client, job, input);
        }
      }
      if (cancelled) {
        Thread.sleep(DRAIN_DELAY);
      }
    }
  }

  /** The private cluster's workers keep out of the disk's reserve by themselves. */
  private boolean hasDiskSpace() {
    return freeBytes.applyAsLong(directory) >= MIN_FREE_BYTES;
  }

  private void runJob(StaggerClient client, SyntheticJob job, Path input) {
    JobStatus status =
        client.runJob(
            job.createRequest()
                .setInput(JobInput.of(input.toString()))
                .setDeadline(Duration.ofMinutes(5)),
            progress -> {
              if (cancelled && !progress.state().hasEnded()) {
                client.cancelJob(progress.id());
              }
            });
    if (cancelled) {
      return;
    }
    ErrorDetail error = status.error();
    if (error != null) {
      throw error.toException();
    }
    Map<String, String> options =
        Map.of(ExportOptions.ON_WORKERS, Boolean.toString(completedJobCount % 2 == 0));
    client.exportResult(
        status.id(), new JobOutput(directory.resolve(status.id()).toString(), options, false));
    client.deleteJob(status.id());
    collectGarbage();
    completedJobCount++;
    LOG.info("The warm-up job {} took {} s", job, status.seconds().total());
  }

  private void reportFailure(Throwable cause) {
    // A cancellation drops tasks, so a private cluster that is still starting times out.
    if (!cancelled) {
      LOG.warn("The warm-up has failed, so the first job may be slower", cause);
    }
    cancel();
  }
}
