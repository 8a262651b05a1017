package io.stagger.coordinator.core.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.coordinator.core.CoordinatorSettings;
import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.metadata.EntryApplier;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.StartAttempt;
import io.stagger.transport.netty.NettyEventLoop;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.Heartbeat;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Registration;
import io.stagger.transport.proto.ResourceEstimate;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.WorkerInfo;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private static final long MIB = 1 << 20;

  private final ClusterState state = new ClusterState();
  @AutoClose private final NettyEventLoop clock = new NettyEventLoop("test-loop");
  private final Term term = new Term(1, state, clock, null, null);
  private final WorkerSessions sessions =
      new WorkerSessions(term, CoordinatorSettings.DEFAULT.failureTimeout());
  private final Admission admission = new Admission(term, sessions);
  private final List<WorkerInfo> workers = new ArrayList<>();

  @Test
  void theMemoryOfUnequalWorkersAddsUp() {
    addWorkers(100, "a");
    addWorkers(900, "b", "c");

    assertThat(admission.findShortage(createEstimate(1_900), workers)).isNull();
    assertThat(admission.findShortage(createEstimate(1_901), workers))
        .contains("1,901 MiB", "3 workers have 1,900 MiB", "add at least 1 such");
  }

  @Test
  void theDiskOfAHostCountsOnce() {
    addWorkers(100, "a", "a", "b");
    for (WorkerInfo worker : workers) {
      sessions.recordHeartbeat(
          worker.getIncarnation(),
          Heartbeat.newBuilder().setTerm(1).setSequence(1).setFreeDiskBytes(10 * MIB).build());
    }
    var estimate = ResourceEstimate.newBuilder();

    assertThat(admission.findShortage(estimate.setDiskBytes(20 * MIB).build(), workers)).isNull();
    assertThat(admission.findShortage(estimate.setDiskBytes(21 * MIB).build(), workers))
        .contains("21 MiB of disk", "20 MiB free");
  }

  @Test
  void aDiskInsideItsReserveTakesNoSpaceFromTheOthers() {
    addWorkers(100, "a", "b", "c");
    for (WorkerInfo worker : workers) {
      long freeBytes = worker.equals(workers.getFirst()) ? -5 * MIB : 10 * MIB;
      sessions.recordHeartbeat(
          worker.getIncarnation(),
          Heartbeat.newBuilder().setTerm(1).setSequence(1).setFreeDiskBytes(freeBytes).build());
    }

    assertThat(admission.measureAvailableSpace(workers).computeUsableBytes()).isEqualTo(20 * MIB);
  }

  @Test
  void aGraphMustFitWithoutTheLargestFailureDomain() {
    addWorkers(100, "a", "a", "a", "b", "c");

    assertThat(admission.findRecoveryShortage(createEstimate(200), workers)).isNull();
    assertThat(admission.findRecoveryShortage(createEstimate(201), workers))
        .contains("201 MiB", "200 MiB after the loss");
  }

  @Test
  void twoFailureDomainsReserveNothingForALoss() {
    addWorkers(100, "a", "b");

    assertThat(admission.findRecoveryShortage(createEstimate(200), workers)).isNull();
  }

  @Test
  void aModelCountsOnEveryWorker() {
    addWorkers(100, "a", "b", "c");
    JobRecord job = submitJob().toBuilder().setReservation(createEstimate(240)).build();

    assertThat(admission.findModelShortage(job, 20 * MIB, workers)).isNull();
    assertThat(admission.findModelShortage(job, 21 * MIB, workers)).contains("303 MiB");
  }

  @Test
  void theEarliestJobNeverWaits() {
    addWorkers(100, "a", "b");

    assertThat(admission.reserveMemory(submitJob(), createEstimate(500), workers)).isNull();
  }

  @Test
  void aLaterJobWaitsUnlessItFitsBesideEarlierJobs() {
    addWorkers(100, "a", "b");
    admission.reserveMemory(submitJob(), createEstimate(150), workers);
    JobRecord later = submitJob();

    assertThat(admission.reserveMemory(later, createEstimate(51), workers))
        .isEqualTo("waiting for 51 MiB of memory; other jobs hold 150 MiB of 200 MiB");
    assertThat(admission.reserveMemory(later, createEstimate(50), workers)).isNull();
  }

  @Test
  void anEarlierJobWaitsOnlyWhileALaterJobRuns() {
    addWorkers(100, "a", "b");
    JobRecord earlier = submitJob();
    JobStage later = startImport(submitJob());
    admission.reserveMemory(later.job(), createEstimate(100), workers);

    assertThat(admission.reserveMemory(earlier, createEstimate(150), workers)).isNotNull();
    applyEntry(LogEntry.newBuilder().setAbortAttempt(later.getAttemptId()));
    assertThat(admission.reserveMemory(earlier, createEstimate(150), workers)).isNull();
    assertThat(admission.findYieldReason(later.job())).contains("other jobs hold 150 MiB");
    assertThat(admission.findYieldReason(earlier)).isNull();
  }

  @Test
  void laterJobsYieldToAJobThatRanOutOfMemory() {
    addWorkers(100, "a", "b");
    JobStage earlier = startImport(submitJob());
    JobRecord later = submitJob();
    admission.reserveMemory(earlier.job(), createEstimate(1), workers);
    admission.reserveMemory(later, createEstimate(1), workers);
    assertThat(admission.findYieldReason(later)).isNull();

    assertThat(admission.getOutOfMemoryPolicy().tryDeferError(earlier)).isTrue();

    assertThat(admission.findYieldReason(later)).contains("hold 200 MiB of 200 MiB");
  }

  @Test
  void aSecondErrorOnAFullClusterIsFinalOnlyForAUsersJar() {
    addWorkers(100, "a", "b");
    JobStage first = startImport(submitJob());
    OutOfMemoryPolicy policy = admission.getOutOfMemoryPolicy();
    policy.tryDeferError(first);
    applyEntry(LogEntry.newBuilder().setAbortAttempt(first.getAttemptId()));
    JobRecord builtIn = startImport(first.job()).job().toBuilder().setAccepted(true).build();
    JobSpec.Builder jarSpec =
        builtIn.getSpec().toBuilder().putAttachments("jar", BlockRef.getDefaultInstance());

    assertThat(policy.tryDeferError(new JobStage(builtIn.toBuilder().setSpec(jarSpec).build(), 0)))
        .isFalse();
    assertThat(policy.tryDeferError(new JobStage(builtIn, 0))).isTrue();
  }

  private void addWorkers(long memoryMebibytes, String... hosts) {
    for (String host : hosts) {
      WorkerInfo worker =
          WorkerInfo.newBuilder()
              .setNodeId("worker-" + workers.size())
              .setIncarnation(workers.size() + 1L)
              .setHost(host)
              .setFailureDomain(host)
              .setMemoryBytes(memoryMebibytes * MIB)
              .build();
      workers.add(worker);
      applyEntry(
          LogEntry.newBuilder().setRegisterWorker(Registration.newBuilder().setWorker(worker)));
    }
  }

  private JobRecord submitJob() {
    JobSpec.Builder spec =
        JobSpec.newBuilder()
            .setAlgorithm("pagerank")
            .setIdempotencyKey("key-" + state.getJobs().listJobs().size())
            .setInput(InputSpec.newBuilder().setLocation("/edges"));
    applyEntry(LogEntry.newBuilder().setSubmitJob(spec));
    return state.getJobs().listActiveJobs().getLast();
  }

  private JobStage startImport(JobRecord job) {
    StartAttempt.Builder start =
        StartAttempt.newBuilder()
            .setJobId(job.getId())
            .setKind(StageKind.STAGE_KIND_IMPORT)
            .setOutOfMemoryCount(admission.getOutOfMemoryPolicy().countExhaustions(job));
    applyEntry(LogEntry.newBuilder().setStartAttempt(start));
    return new JobStage(state.getJobs().getJob(job.getId()), 0);
  }

  private void applyEntry(LogEntry.Builder entry) {
    new EntryApplier(state).applyEntry(entry.setFormatVersion(ClusterState.FORMAT_VERSION).build());
  }

  private static ResourceEstimate createEstimate(long memoryMebibytes) {
    return ResourceEstimate.newBuilder().setMemoryBytes(memoryMebibytes * MIB).build();
  }
}
