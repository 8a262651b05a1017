package io.stagger.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;

import io.stagger.coordinator.proto.ClusterView;
import io.stagger.coordinator.proto.EpisodeKind;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.JobTimeline;
import io.stagger.coordinator.proto.JobView;
import io.stagger.coordinator.proto.ProgressSample;
import io.stagger.coordinator.proto.Straggler;
import io.stagger.coordinator.proto.WorkerState;
import io.stagger.coordinator.proto.WorkerTimeline;
import io.stagger.coordinator.proto.WorkerView;
import io.stagger.transport.proto.Failure;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.TraceSpan;
import io.stagger.transport.proto.WorkerInfo;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Drives the dashboard in headless Chromium. Screenshots go to {@code target/screenshots}. */
class DashboardTest {
  private static final int ROUND_COUNT = 40;
  private static final long ROUND_MICROS = 100_000;

  @AutoClose("quit")
  static ChromeDriver browser;

  @AutoClose ApiFixture api;

  @BeforeAll
  static void startBrowser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findProgram("chromium"))
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--disable-dev-shm-usage",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--window-size=1300,1500");
    options.setAcceptInsecureCerts(true);
    if (System.getProperty("user.name").equals("root")) {
      // Chromium does not start as root with its sandbox.
      options.addArguments("--no-sandbox");
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findProgram("chromedriver"))
                .build(),
            options);
  }

  private static File findProgram(String name) {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator, -1))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst()
        .orElseGet(() -> {
          String message = name + " is not on the PATH";
          return "true".equals(System.getenv("CI")) ? fail(message) : abort(message);
        });
  }

  @BeforeEach
  void startServers(@TempDir Path directory) throws IOException {
    api = new ApiFixture(directory);
  }

  @Test
  void showsNothingUntilTheRightTokenIsEntered() {
    addJob("pagerank", "/data/links");
    browser.get(api.leaderUrl.toString());
    waitForText("#sign-in", "API token");
    browser.findElement(By.id("token")).sendKeys("wrong", Keys.ENTER);
    waitForText("#notice", "rejects this token");
    assertThat(browser.getPageSource()).doesNotContain("/data/links");
    browser.findElement(By.id("token")).sendKeys(api.config.token(), Keys.ENTER);
    waitForText("#jobs", "/data/links");
  }

  @Test
  void worksOnAFollowerAndKeepsUsersTextAsText() {
    String markup = "<img src=x onerror=\"document.title='run'\">";
    addJob(markup, markup);
    api.service.jobs.replaceAll(job ->
        job.toBuilder()
            .setState(JobState.JOB_STATE_FAILED)
            .setFailure(Failure.newBuilder().setMessage(markup))
            .build());
    addJob("kmeans", "/data/points");
    browser.get(api.followerUrl + "/#token=" + api.config.token());
    waitForText("#jobs", markup);
    browser.findElement(By.linkText("job-0")).click();
    waitForText("#job-problem", markup);
    assertThat(browser.findElements(By.tagName("img"))).isEmpty();
    assertThat(browser.getCurrentUrl()).isEqualTo(api.followerUrl + "/#job=job-0");
  }

  @Test
  void showsStateParametersAndTheCauseOfAStallButNoOtherJobForAnUnknownId() {
    addJob("kmeans", "/data/points");
    api.service.jobs.replaceAll(job ->
        job.toBuilder()
            .setState(JobState.JOB_STATE_RUNNING)
            .setWaitReason("no heartbeat from worker-3")
            .setSpec(job.getSpec().toBuilder().putParameters("metric", "cosine"))
            .build());
    browser.get(api.leaderUrl + "/#job=job-9&token=" + api.config.token());
    waitForText("#notice", "no job job-9");
    assertThat(browser.findElement(By.id("job")).isDisplayed()).isFalse();
    browser.findElement(By.linkText("job-0")).click();
    waitForText("#job-figures", "RUNNING");
    waitForText("#job-parameters", "cosine");
    waitForText("#job-problem", "no heartbeat from worker-3");
  }

  @Test
  void refreshKeepsTheFocusAndTheSelection() {
    addJob("pagerank", "/data/links");
    browser.get(api.leaderUrl + "/#token=" + api.config.token());
    waitForText("#jobs", "job-0");
    var link = browser.findElement(By.linkText("job-0"));
    browser.executeScript(
        "arguments[0].focus(); getSelection().selectAllChildren(arguments[0])", link);
    api.service.jobs.replaceAll(job -> job.toBuilder().setEndMillis(9000).build());
    addJob("kmeans", "/data/points");
    waitForText("#jobs", "job-1");
    assertThat(browser.switchTo().activeElement()).isEqualTo(link);
    assertThat(browser.executeScript("return getSelection().toString()")).isEqualTo("job-0");
  }

  @Test
  void pageOfADeadCoordinatorOffersTheOthers() {
    addJob("pagerank", "/data/links");
    browser.get(api.followerUrl + "/#token=" + api.config.token());
    waitForText("#coordinators", "coordinator-1 UP leader");
    api.follower.close();
    waitForText("#notice", "does not answer");
    browser.findElement(By.cssSelector("#notice button")).click();
    waitForText("#coordinators", "coordinator-0 DOWN");
    waitForText("#jobs", "/data/links");
  }

  @Test
  void pageWithoutALeaderShowsTheCoordinators() {
    api.leaderNodeId = null;
    api.leader.close();

    browser.get(api.followerUrl + "/#token=" + api.config.token());

    waitForText("#notice", "no leader");
    waitForText("#coordinators", "coordinator-1 DOWN");
  }

  @Test
  void linkWithATruncatedTokenAsksForTheToken() {
    browser.get(api.leaderUrl + "/#token=abc%E2%80%A6");

    waitForText("#sign-in", "API token");
  }

  @Test
  void curveShowsTheErrorEstimateAlthoughAnotherMetricChangedFirst() {
    addJob("pagerank", "/data/links");
    var timeline = JobTimeline.newBuilder();
    for (int round = 1; round <= 4; round++) {
      JobSummary.Builder summary = timeline.addSamplesBuilder().getSummaryBuilder();
      summary
          .setRounds(round)
          .putMetrics("exchanges", round)
          .putMetrics("errorEstimate", round < 3 ? 1 : 0.1);
    }
    api.service.timeline = timeline.clone().removeSamples(3).removeSamples(2).build();
    browser.get(api.leaderUrl + "/#token=" + api.config.token());
    waitForText("#metric", "exchanges");

    api.service.timeline = timeline.build();

    waitForText("#metric", "errorEstimate");
    assertThat(browser.findElement(By.id("metric")).getDomProperty("value"))
        .isEqualTo("errorEstimate");
  }

  @Test
  void highlightsStragglersAmongAThousandWorkers() throws IOException {
    addJob("pagerank", "/data/links");
    api.service.jobs.replaceAll(job ->
        job.toBuilder()
            .addStragglers(
                Straggler.newBuilder()
                    .setNodeId("worker-713")
                    .setSlowMillis(1500)
                    .setMissedMillis(1000)
                    .setDelayMillis(400))
            .addStragglers(
                Straggler.newBuilder()
                    .setNodeId("worker-42")
                    .setPausedMillis(300)
                    .setDelayMillis(300))
            .build());
    var cluster =
        ClusterView.newBuilder()
            .setRequiredFailureDomains(2)
            .setAnsweringFailureDomains(999)
            .setBlockCount(16_000)
            .setUnderReplicatedBlockCount(32);
    var timeline = JobTimeline.newBuilder();
    for (int index = 0; index < 1000; index++) {
      cluster.addWorkers(
          WorkerView.newBuilder()
              .setState(index == 500 ? WorkerState.WORKER_STATE_DOWN : WorkerState.WORKER_STATE_UP)
              .setInfo(WorkerInfo.newBuilder().setNodeId("worker-" + index)));
      timeline.addWorkers(createWorkerTimeline(index));
    }
    for (int round = 1; round <= ROUND_COUNT; round++) {
      timeline.addSamples(
          ProgressSample.newBuilder()
              .setSummary(
                  JobSummary.newBuilder()
                      .setRounds(round)
                      .putMetrics("errorEstimate", Math.pow(0.7, round))));
    }
    api.service.cluster = cluster.build();
    api.service.timeline = timeline.build();

    browser.get(api.leaderUrl + "/#token=" + api.config.token());

    waitForText(
        "#timeline-detail", "Of 1000 workers, 2 straggled, worst first: worker-713, worker-42.");
    waitForText("#stragglers", "worker-713 0.40 s 3x for 1.50 s");
    waitForText("#health", "999 of 1000");
    waitForText("#workers tr:nth-child(2)", "worker-500 DOWN");
    waitForText("#workers tr:nth-child(2) td:last-child", "unknown");
    assertThat(browser.findElement(By.id("timeline")).getSize().getHeight()).isLessThan(700);
    assertThat(browser.findElements(By.cssSelector("#convergence circle"))).hasSize(ROUND_COUNT);
    assertThat(
            browser.executeScript(
                """
                const canvas = document.querySelector('#timeline');
                return canvas.getContext('2d').getImageData(130 + (canvas.width - 160) * 0.16, 20, 1, 1).data.join();
                """))
        .as("the color of worker-42 during its pause")
        .isEqualTo("214,47,47,255");
    Path screenshots = Files.createDirectories(Path.of("target/screenshots"));
    Files.write(
        screenshots.resolve("thousand-workers.png"), browser.getScreenshotAs(OutputType.BYTES));
  }

  /** All wait for worker 42 in rounds 5 to 7, and worker 713 gives up partitions in round 20. */
  private static WorkerTimeline createWorkerTimeline(int index) {
    var worker = WorkerTimeline.newBuilder().setNodeId("worker-" + index);
    for (int round = 0; round < ROUND_COUNT; round++) {
      if (index == 42 || round < 5 || round > 7) {
        worker.addSpans(
            TraceSpan.newBuilder()
                .setName("sweep")
                .setStartMicros(round * ROUND_MICROS)
                .setDurationMicros(ROUND_MICROS - 1000));
      }
    }
    if (index > 713 && index < 720) {
      worker.addSpans(
          TraceSpan.newBuilder()
              .setName("reassign partition %d from worker-713".formatted(index))
              .setStartMicros(20 * ROUND_MICROS));
    }
    if (index == 42) {
      worker
          .addEpisodesBuilder()
          .setKind(EpisodeKind.EPISODE_KIND_PAUSED)
          .setStartMillis(500)
          .setEndMillis(800);
    }
    return worker.build();
  }

  private void addJob(String algorithm, String input) {
    api.service.jobs.add(
        JobView.newBuilder()
            .setId("job-" + api.service.jobs.size())
            .setState(JobState.JOB_STATE_COMPLETE)
            .setEndMillis(4000)
            .setSpec(
                JobSpec.newBuilder()
                    .setAlgorithm(algorithm)
                    .setInput(InputSpec.newBuilder().setLocation(input)))
            .build());
  }

  private static void waitForText(String selector, String expected) {
    await()
        .atMost(Duration.ofSeconds(30))
        .ignoreExceptions()
        .untilAsserted(() ->
            assertThat(browser.findElement(By.cssSelector(selector)).getText()).contains(expected));
  }
}
