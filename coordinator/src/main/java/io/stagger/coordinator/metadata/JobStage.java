package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.AttemptRecord;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.JobRecordOrBuilder;
import io.stagger.coordinator.proto.StageRecord;
import io.stagger.transport.grid.SlotTable;
import io.stagger.transport.grid.UnitSlots;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.PlacementChange;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.WorkerInfo;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One stage of a job, as of one version of the job's record. */
public record JobStage(JobRecord job, int index) {
  public static List<JobStage> listStages(JobRecord job) {
    return IntStream.range(0, job.getStagesCount()).mapToObj(i -> new JobStage(job, i)).toList();
  }

  public static JobStage getLastStage(JobRecord job) {
    return new JobStage(job, job.getStagesCount() - 1);
  }

  public StageRecord getRecord() {
    return job.getStages(index);
  }

  public StageKind getKind() {
    return getRecord().getView().getKind();
  }

  public StageState getState() {
    if (isFinished()) {
      return StageState.FINISHED;
    } else if (isRunning()) {
      return getAttempt().getChangesList().stream().anyMatch(PlacementChange::getRequestsHandover)
          ? StageState.HANDING_OVER
          : StageState.RUNNING;
    }
    return isStartable() ? StageState.STARTABLE : StageState.BLOCKED;
  }

  public boolean isRunning() {
    return getRecord().hasAttempt();
  }

  public boolean isFinished() {
    return getRecord().hasResult();
  }

  public AttemptRecord getAttempt() {
    return getRecord().getAttempt();
  }

  public StageAssignment getAssignment() {
    return getAttempt().getAssignment();
  }

  public long getAttemptId() {
    return getAssignment().getAttemptId();
  }

  /** Returns whether every earlier stage has made its final commit. */
  public boolean hasDurableInput() {
    return index == 0 || job.getStages(index - 1).hasResult();
  }

  /** Returns whether an attempt should start. Iteration may start on an import's layout. */
  public boolean isStartable() {
    return JobTable.isActive(job)
        && !isRunning()
        && !isFinished()
        && (hasDurableInput()
            || (getKind() == StageKind.STAGE_KIND_ITERATE
                && job.getStages(index - 1).getAttempt().hasLayout()));
  }

  /** Returns the dataset or the round that the stage reads. */
  public Manifest getSource() {
    if (job.hasSource() || index == 0) {
      return job.getSource();
    }
    StageRecord importStage = job.getStages(0);
    return importStage.hasResult() ? importStage.getResult() : importStage.getAttempt().getLayout();
  }

  /** Returns the specification that the workers get. */
  static JobSpec getAssignedSpec(JobRecordOrBuilder job) {
    JobSpec spec =
        job.getStagesList().stream().anyMatch(StageRecord::getOmitsWarmStart)
            ? RecomputeTransitions.omitWarmStartHint(job.getSpec())
            : job.getSpec();
    return job.getIgnoresChangeTimes()
        ? spec.toBuilder().setIgnoresChangeTimes(true).build()
        : spec;
  }

  boolean followsJoin() {
    return index > 0 && job.getStages(index - 1).getView().getKind() == StageKind.STAGE_KIND_JOIN;
  }

  /** Lists the committed manifests without which the stage cannot run. */
  public List<Manifest> listRequiredInputs() {
    // A job that an earlier release has imported still has all of its uploads.
    Manifest uploads = collectRequiredUploads(job);
    if (!hasDurableInput()) {
      return List.of(uploads);
    }
    return followsJoin()
        ? List.of(uploads, getSource(), job.getStages(index - 1).getResult())
        : List.of(uploads, getSource());
  }

  /** Returns the uploaded blocks that the unfinished stages of {@code job} read. */
  static Manifest collectRequiredUploads(JobRecordOrBuilder job) {
    JobSpec.Builder required = getAssignedSpec(job).toBuilder();
    if (!hasUnfinishedStage(job, StageKind.STAGE_KIND_IMPORT)) {
      required.clearInput().clearVertexList();
      if (!hasUnfinishedStage(job, StageKind.STAGE_KIND_JOIN)) {
        required.clearVertexValues();
      }
    }
    Manifest.Builder uploads = Manifest.newBuilder();
    JobSubmission.listUploadedBlocks(required.build())
        .forEach(block -> uploads.addEntriesBuilder().setBlock(block));
    return uploads.build();
  }

  static boolean hasUnfinishedStage(JobRecordOrBuilder job, StageKind kind) {
    return job.getStagesList().stream()
        .anyMatch(stage -> stage.getView().getKind() == kind && !stage.hasResult());
  }

  /** Returns whether new attempts get a grid. Exports, listings and point imports have none. */
  public boolean needsGrid() {
    return switch (getKind()) {
      case STAGE_KIND_IMPORT ->
          !job.getSpec().getListingOnly()
              && job.getSpec().getDatasetKind() == DatasetKind.DATASET_KIND_GRAPH;
      case STAGE_KIND_JOIN, STAGE_KIND_ITERATE -> true;
      case STAGE_KIND_EXPORT, STAGE_KIND_UNSPECIFIED, UNRECOGNIZED -> false;
    };
  }

  /** Returns whether workers can join the running attempt. */
  public boolean hasGrid() {
    return getAssignment().hasGrid();
  }

  public SlotTable getSlots() {
    return SlotTable.of(getAssignment().getMembersList(), getAttempt().getChangesList());
  }

  public UnitSlots getUnitSlots() {
    return UnitSlots.of(getAssignment().getGrid(), getAttempt().getChangesList());
  }

  /** Lists the sizes of the runs of slots within which a unit can move: a graph's groups. */
  public List<Integer> listMovementGroupSizes() {
    return job.getSpec().getDatasetKind() == DatasetKind.DATASET_KIND_GRAPH
        ? getAssignment().getGrid().getGroupSizesList()
        : List.of(getAssignment().getMembersCount());
  }

  public BitSet getLiveMembers() {
    return getSlots().getLiveSlots();
  }

  public List<WorkerInfo> listLiveWorkers() {
    SlotTable slots = getSlots();
    return slots.getLiveSlots().stream().mapToObj(slots::getWorker).toList();
  }

  public boolean hasLiveMember(long incarnation) {
    return getSlots().findSlot(incarnation) >= 0;
  }

  /** A process that was lost and bound again must not act under its earlier binding. */
  public boolean hasLiveBinding(long incarnation, int bindingEpoch) {
    SlotTable slots = getSlots();
    int slot = slots.findSlot(incarnation);
    return slot >= 0 && slots.getBindingEpoch(slot) == bindingEpoch;
  }

  /** Returns the running attempt's last checkpoint, or else the one from which it has started. */
  public @Nullable Manifest findAttemptCheckpoint() {
    if (getAttempt().getNextSequence() > 0 && getRecord().hasCheckpoint()) {
      return getRecord().getCheckpoint();
    }
    return getAssignment().hasCheckpoint() ? getAssignment().getCheckpoint() : null;
  }

  JobRecord.Builder replaceRecord(StageRecord.Builder record) {
    return job.toBuilder().setStages(index, record);
  }
}
