package io.stagger.coordinator.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.proto.JobHistory;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.StageRecord;
import io.stagger.coordinator.proto.Straggler;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.coordinator.proto.WorkerTimeline;
import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.TraceSpan;
import io.stagger.transport.proto.WorkerInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class JobActivityTest {
  private final List<WorkerRecord> records = new ArrayList<>();
  private final List<AttemptReport.Builder> reports = new ArrayList<>();
  private final Map<String, Long> heartbeatMillis = new HashMap<>();
  private final Random random = new Random(1);
  private long nowMillis = 1_800_000_000_000L;
  private JobRecord job;
  private JobActivity activity;

  /** A worker's busy share and its wall time for each unit of processor time. Null is silence. */
  private record Load(double busyShare, double slowdown) {}

  @Test
  void namesNobodyWhenAllWorkersShareAnOverloadedMachine() {
    startJob(8);
    runSeconds(10, _ -> new Load(1, random.nextDouble(2.5, 3.5)));
    assertThat(listStragglers()).isEmpty();
  }

  @Test
  void listsASlowWorkerOnlyWhileItHasMissedFourPercentOfTheJob() {
    startJob(8);
    runSeconds(3, index -> new Load(1, index == 3 ? 3 : 1));
    runSeconds(42, _ -> new Load(1, 1));
    assertThat(listStragglers()).extracting(Straggler::getNodeId).containsExactly("w3");

    runSeconds(10, _ -> new Load(1, 1));
    assertThat(listStragglers()).isEmpty();
  }

  @Test
  void slowWorkerCostsItsMissedTimeOnlyIfTheOthersWait() {
    startJob(8);
    runSeconds(9, index -> index == 3 ? new Load(1, 3) : new Load(1, 1));
    runSeconds(9, index -> index == 5 ? new Load(1, 3) : new Load(1.0 / 3, 1));
    assertThat(listStragglers()).extracting(Straggler::getNodeId).containsExactly("w5", "w3");
    assertThat(listStragglers()).extracting(Straggler::getSlowMillis).containsOnly(9000L);
    assertThat(listStragglers().getFirst().getDelayMillis()).isBetween(5800.0, 6200.0);
    assertThat(listStragglers().getLast().getDelayMillis()).isBetween(700.0, 800.0);
  }

  @Test
  void namesTheSilentWorkerAndNotThoseThatTakeOverItsWork() {
    startJob(8);
    runSeconds(2, _ -> new Load(1, 1));
    runSeconds(10, index -> index == 2 ? null : new Load(0, 1));
    assertThat(activity.getWorkerWaitReason()).isEqualTo("no heartbeat from w2");
    records.set(2, records.get(2).toBuilder().setUp(false).build());
    runSeconds(5, index -> index == 2 ? null : new Load(index == 4 ? 1 : 0.4, 1));
    assertThat(listStragglers()).extracting(Straggler::getNodeId).containsExactly("w2");
    assertThat(listStragglers().getFirst().getPausedMillis()).isEqualTo(10_000);
    assertThat(listStragglers().getFirst().getLostMillis()).isEqualTo(5000);
  }

  @Test
  void theTotalsOfALostWorkerAreConsistentBetweenTwoWindows() {
    startJob(8);
    runSeconds(2, index -> new Load(1, index == 2 ? 2 : 1));
    records.set(2, records.get(2).toBuilder().setUp(false).build());

    activity.getDetector().observeWorkers(records, _ -> false, nowMillis + 400);

    Straggler straggler = listStragglers().getFirst();
    assertThat(straggler.getMissedMillis())
        .isEqualTo(straggler.getSlowMillis() / 2 + straggler.getLostMillis());
  }

  @Test
  void theLiveSummaryFallsWhenAnAttemptStartsFromAnEarlierCheckpoint() {
    startJob(2);
    activity.recordReport("w0", createProgressReport(0, 30), nowMillis);
    JobRecord.Builder restarted = job.toBuilder();
    restarted.getStagesBuilder(0).getAttemptBuilder().getAssignmentBuilder().setAttemptId(1);
    activity.addAttempt(JobStage.getLastStage(restarted.build()));

    activity.recordReport("w0", createProgressReport(1, 12), nowMillis);
    activity.recordReport("w1", createProgressReport(0, 31), nowMillis);

    assertThat(activity.getLiveSummary().getRounds()).isEqualTo(12);
  }

  private static AttemptReport createProgressReport(long attemptId, int roundCount) {
    AttemptReport.Builder report = AttemptReport.newBuilder().setAttemptId(attemptId);
    report
        .getProgressBuilder()
        .getSummaryBuilder()
        .setRounds(roundCount)
        .setGlobalRounds(roundCount);
    return report.build();
  }

  @Test
  void newLeaderMarksTheTimeWithoutReports() {
    startJob(2);
    runSeconds(2, _ -> new Load(1, 1));
    JobRecord stored = job.toBuilder().setTimeline(activity.buildHistory().getTimeline()).build();

    activity = new JobActivity(stored, nowMillis + 9_000);

    assertThat(activity.buildTimeline().getWorkers(0).getEpisodesList())
        .extracting(episode ->
            episode.getKind() + " " + (episode.getEndMillis() - episode.getStartMillis()))
        .containsExactly("EPISODE_KIND_UNREPORTED 9000");
    assertThat(listStragglers()).isEmpty();
  }

  @Test
  void dropsTheWaitReasonOfALostWorker() {
    startJob(8);
    reports.get(2).setWaitReason("Cannot read block");
    runSeconds(2, _ -> new Load(1, 1));
    records.set(2, records.get(2).toBuilder().setUp(false).build());
    runSeconds(5, index -> index == 2 ? null : new Load(1, 1));
    assertThat(activity.getWorkerWaitReason()).doesNotContain("Cannot read block");
  }

  @Test
  void trustsTheSlowdownOfAStageExceptAfterAPause() {
    startJob(8);
    runSeconds(2, index -> index == 2 ? null : new Load(1, 1));
    reports.get(2).setSlowdown(25);
    reports.get(6).setSlowdown(3);
    runSeconds(5, _ -> new Load(1, 1));
    assertThat(listStragglers())
        .extracting(worker -> worker.getNodeId() + " " + worker.getSlowMillis())
        .containsOnly("w2 0", "w6 5000");
  }

  @Test
  void newLeaderContinuesASmallStoredHistory() {
    startJob(800);
    runSeconds(30, index -> new Load(1, index == 7 ? 3 : 1));
    JobHistory stored = activity.buildHistory().build();
    assertThat(stored.getSerializedSize()).isLessThan(300_000);
    activity =
        new JobActivity(job.toBuilder().setTimeline(stored.getTimeline()).build(), nowMillis);
    runSeconds(5, index -> new Load(1, index == 7 ? 3 : 1));
    assertThat(listStragglers()).extracting(Straggler::getSlowMillis).containsExactly(34_500L);
    WorkerTimeline worker = activity.buildTimeline().getWorkers(7);
    assertThat(worker.getAttemptStatisticsOrThrow(0).getComputeNanos()).isEqualTo(35_000_000_000L);
    assertThat(worker.getSpansList().stream().mapToLong(TraceSpan::getDurationMicros).sum())
        .isBetween(28_000_000L, 35_000_000L);
  }

  @Test
  void newLeaderKeepsTheStatisticsOfEndedAttemptsAndDeadWorkers() {
    startJob(2);
    JobRecord.Builder importing = job.toBuilder();
    importing.getStagesBuilder(0).getViewBuilder().setKind(StageKind.STAGE_KIND_IMPORT);
    importing.getStagesBuilder(0).getAttemptBuilder().getAssignmentBuilder().setAttemptId(7);
    activity.addAttempt(JobStage.getLastStage(importing.build()));
    AttemptReport.Builder importReport = AttemptReport.newBuilder().setAttemptId(7);
    importReport.getStatisticsBuilder().setBlockBytes(1000);
    activity.recordReport("w0", importReport.build(), nowMillis);
    runSeconds(2, _ -> new Load(1, 1));

    for (int electionCount = 0; electionCount < 2; electionCount++) {
      JobHistory stored = activity.buildHistory().build();
      activity =
          new JobActivity(job.toBuilder().setTimeline(stored.getTimeline()).build(), nowMillis);
      runSeconds(1, index -> index == 0 ? null : new Load(1, 1));
    }

    assertThat(activity.sumStatistics(StageKind.STAGE_KIND_IMPORT).getBlockBytes()).isEqualTo(1000);
    assertThat(activity.sumStatistics(StageKind.STAGE_KIND_ITERATE).getComputeNanos())
        .isEqualTo(6_000_000_000L);
  }

  private List<Straggler> listStragglers() {
    return activity.getDetector().listStragglers();
  }

  private void startJob(int workerCount) {
    JobRecord.Builder builder = JobRecord.newBuilder();
    StageRecord.Builder stage = builder.addStagesBuilder();
    stage.getViewBuilder().setKind(StageKind.STAGE_KIND_ITERATE);
    for (int index = 0; index < workerCount; index++) {
      WorkerInfo info = WorkerInfo.newBuilder().setNodeId("w" + index).setThreadCount(1).build();
      stage.getAttemptBuilder().getAssignmentBuilder().addMembers(info);
      records.add(WorkerRecord.newBuilder().setInfo(info).setUp(true).build());
      reports.add(AttemptReport.newBuilder());
      heartbeatMillis.put(info.getNodeId(), nowMillis);
    }
    job = builder.build();
    activity = new JobActivity(job, nowMillis);
    activity.addAttempt(JobStage.getLastStage(job));
  }

  private void runSeconds(int seconds, IntFunction<Load> getLoad) {
    for (int tick = 1; tick <= seconds * 10; tick++) {
      nowMillis += 100;
      for (int index = 0; tick % 5 == 0 && index < reports.size(); index++) {
        Load load = getLoad.apply(index);
        if (load != null) {
          sendReport(index, load);
        }
      }
      activity
          .getDetector()
          .observeWorkers(
              records,
              worker -> nowMillis - heartbeatMillis.get(worker.getNodeId()) >= 1000,
              nowMillis);
    }
  }

  private void sendReport(int index, Load load) {
    AttemptReport.Builder report = reports.get(index).clearSpans();
    long busyNanos = (long) (5e8 * load.busyShare());
    report
        .getStatisticsBuilder()
        .setComputeNanos(report.getStatistics().getComputeNanos() + busyNanos);
    report
        .getTaskTimesBuilder()
        .setWallNanos(report.getStatistics().getComputeNanos())
        .setCpuNanos(report.getTaskTimes().getCpuNanos() + (long) (busyNanos / load.slowdown()));
    report
        .addSpansBuilder()
        .setName("map")
        .setStartMicros((nowMillis - 500) * 1000 + random.nextInt(1000))
        .setDurationMicros(random.nextInt(400_000, 499_000));
    heartbeatMillis.put("w" + index, nowMillis);
    activity.recordReport("w" + index, report.build(), nowMillis);
  }
}
