package io.stagger.coordinator.core.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.core.CoordinatorSettings;
import io.stagger.coordinator.core.Leader;
import io.stagger.coordinator.core.term.ReplicatedLog;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.metadata.EntryApplier;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.Snapshot;
import io.stagger.coordinator.proto.StartAttempt;
import io.stagger.transport.ForwardingNetwork;
import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import io.stagger.transport.netty.NettyEventLoop;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.CommitRequest;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.WorkerMessage;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitQueueTest {
  private static final int MAX_ENTRY_BYTES = 1_000;

  private ClusterState state = new ClusterState();
  @AutoClose private final NettyEventLoop clock = new NettyEventLoop("test-loop");
  private Term term = new Term(1, state, clock, null, new ImmediateLog());

  private final class ImmediateLog implements ReplicatedLog {
    @Override
    public void appendEntry(
        byte[] entry, Consumer<byte[]> onApplied, Consumer<Throwable> onFailure) {
      if (entry.length > MAX_ENTRY_BYTES) {
        onFailure.accept(new StaggerException(ErrorCode.REFUSED, "entry limit"));
        return;
      }
      try {
        onApplied.accept(
            new EntryApplier(state).applyEntry(LogEntry.parseFrom(entry)).toByteArray());
      } catch (InvalidProtocolBufferException e) {
        throw new AssertionError(e);
      }
    }

    @Override
    public void awaitCurrentState(Runnable onCurrent, Consumer<Throwable> onFailure) {
      onCurrent.run();
    }
  }

  private static final class SilentNetwork extends ForwardingNetwork {
    SilentNetwork() {
      super(null);
    }

    @Override
    public void setReceiver(Service service, Receiver receiver) {}

    @Override
    public void send(Peer target, Service service, byte[] header, ByteBuffer payload) {}
  }

  @Test
  void manifestAboveTheEntryLimitFailsItsJob() {
    startImport();
    CommitRequest.Builder request = createLayoutRequest();
    request
        .getManifestBuilder()
        .addAllEntries(Collections.nCopies(MAX_ENTRY_BYTES, ManifestEntry.getDefaultInstance()));

    sendRequest(request);

    JobRecord job = state.getJobs().listJobs().getFirst();
    assertThat(job.getState()).isEqualTo(JobState.JOB_STATE_FAILED);
    assertThat(job.getFailure().getKind()).isEqualTo(FailureKind.FAILURE_KIND_REFUSED);
    assertThat(job.getFailure().getMessage()).contains("1000 blocks", "entry limit");
  }

  /** An earlier release's import has no checksum, and another reader. */
  @ParameterizedTest
  @CsvSource({
    "vertexCount, 40, 50, source = a, 0",
    "textIdBytes, 80, 0, source = a, 0",
    "vertexCount, 40, 40, source = b, 0",
    "textIdBytes, 80, 90, source = a, 1"
  })
  void aRepeatedImportMustGiveTheEarlierDataset(
      String metric, double earlierValue, double value, String schema, int expectedLayoutCount) {
    startImport();
    Snapshot.Builder snapshot = state.toSnapshot().toBuilder();
    snapshot.getJobsBuilder(0).getSpecBuilder().setDatasetKind(DatasetKind.DATASET_KIND_GRAPH);
    snapshot
        .getJobsBuilder(0)
        .addEarlierStagesBuilder()
        .getResultBuilder()
        .getSummaryBuilder()
        .putMetrics(metric, earlierValue)
        .putSchemas("input", "source = a");
    state = ClusterState.fromSnapshot(snapshot.build());
    term = new Term(2, state, clock, new SilentNetwork(), new ImmediateLog());
    CommitRequest.Builder request = createLayoutRequest();
    request
        .getManifestBuilder()
        .getSummaryBuilder()
        .putMetrics(metric, value)
        .putSchemas("input", schema);

    sendRequest(request);

    assertThat(state.getJobs().listJobs().getFirst().getStagesList())
        .filteredOn(stage -> stage.getAttempt().hasLayout())
        .hasSize(expectedLayoutCount);
  }

  private CommitRequest.Builder createLayoutRequest() {
    return CommitRequest.newBuilder()
        .setAttemptId(state.getJobs().listRunningStages().getFirst().getAttemptId())
        .setKind(CommitKind.COMMIT_KIND_LAYOUT);
  }

  private void sendRequest(CommitRequest.Builder request) {
    new Leader(term, null, new SplittableRandom(1), CoordinatorSettings.DEFAULT)
        .onWorkerMessage(
            new Peer("host", 1, 1), WorkerMessage.newBuilder().setCommit(request).build());
  }

  private void startImport() {
    for (int incarnation = 1; incarnation <= 2; incarnation++) {
      LogEntry.Builder entry = LogEntry.newBuilder();
      entry
          .getRegisterWorkerBuilder()
          .getWorkerBuilder()
          .setNodeId("worker-" + incarnation)
          .setFailureDomain("domain-" + incarnation)
          .setIncarnation(incarnation);
      term.proposeDecision("registering", entry);
    }
    JobSpec.Builder spec =
        JobSpec.newBuilder()
            .setAlgorithm("pagerank")
            .setInput(InputSpec.newBuilder().setLocation("/edges"));
    term.proposeDecision("submitting", LogEntry.newBuilder().setSubmitJob(spec));
    StartAttempt.Builder start =
        StartAttempt.newBuilder()
            .setJobId(state.getJobs().listJobs().getFirst().getId())
            .setKind(StageKind.STAGE_KIND_IMPORT);
    term.proposeDecision("starting", LogEntry.newBuilder().setStartAttempt(start));
  }
}
