package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.AttemptRecord;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.RemoveMembers;
import io.stagger.coordinator.proto.SlotChange;
import io.stagger.coordinator.proto.StageRecord;
import io.stagger.coordinator.proto.StageView;
import io.stagger.coordinator.proto.StartAttempt;
import io.stagger.storage.BlockClient;
import io.stagger.transport.grid.SlotTable;
import io.stagger.transport.grid.UnitSlots;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.proto.PlacementChange;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.WorkerInfo;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Starts and aborts stage attempts, and changes their slots. */
final class AttemptTransitions {
  private final ClusterState state;
  private final JobTable jobs;

  AttemptTransitions(ClusterState state) {
    this.state = state;
    jobs = state.getJobs();
  }

  void startAttempt(StartAttempt command, boolean reservesGenerations) {
    Set<Long> excluded = Set.copyOf(command.getExcludedIncarnationsList());
    for (JobStage stage : JobStage.listStages(jobs.getJob(command.getJobId()))) {
      if (stage.getKind() == command.getKind() && stage.isStartable()) {
        List<WorkerInfo> members =
            command.hasGrid() ? listSlotWorkers(stage, command) : chooseMembers(stage, excluded);
        int minDomainCount = command.getAllowsSingleDomain() ? 1 : BlockClient.DURABLE_COPY_COUNT;
        if (WorkerTable.countFailureDomains(members) >= minDomainCount) {
          StageAssignment.Builder assignment = createAssignment(stage, members, excluded);
          if (command.hasGrid()) {
            assignment.setGrid(command.getGrid());
          } else if (stage.getKind() != StageKind.STAGE_KIND_EXPORT) {
            addOwners(assignment, command.getMaxPartitionsPerWorker());
          }
          if (command.getRefreshesHolders() && stage.hasDurableInput()) {
            refreshHolders(assignment);
          }
          if (command.getDisablesReassignment()) {
            assignment.setSpec(assignment.getSpec().toBuilder().putTuning("reassignment", "false"));
          }
          assignment.setOutOfMemoryCount(command.getOutOfMemoryCount());
          assignment.addAllRestrictedIncarnations(command.getRestrictedIncarnationsList());
          recordAttempt(stage, assignment, reservesGenerations);
        }
      }
    }
  }

  /** Returns no worker if the state has outdated the grid since the leader planned it. */
  private List<WorkerInfo> listSlotWorkers(JobStage stage, StartAttempt command) {
    WorkerTable workers = state.getWorkers();
    if (!command.getSlotIncarnationsList().stream().allMatch(workers::isUp)
        || command.getGrid().getHomeSlotsCount() != stage.getSource().getPartitionCount()) {
      return List.of();
    }
    return command.getSlotIncarnationsList().stream()
        .map(incarnation -> Objects.requireNonNull(workers.findIncarnation(incarnation)).getInfo())
        .toList();
  }

  private List<WorkerInfo> chooseMembers(JobStage stage, Set<Long> excluded) {
    if (!stage.hasDurableInput()) {
      // The partitions of a layout exist only in the memory of the import's members.
      return new JobStage(stage.job(), 0).listLiveWorkers();
    }
    return state.getWorkers().listSchedulable().stream()
        .filter(worker -> !excluded.contains(worker.getIncarnation()))
        .sorted(WorkerTable.ATTEMPT_ORDER)
        .toList();
  }

  private StageAssignment.Builder createAssignment(
      JobStage stage, List<WorkerInfo> members, Set<Long> excluded) {
    JobRecord job = stage.job();
    Set<String> absentHosts = new TreeSet<>();
    state.getWorkers().listWorkers().forEach(worker -> absentHosts.add(worker.getInfo().getHost()));
    members.forEach(member -> absentHosts.remove(member.getHost()));
    StageAssignment.Builder assignment =
        StageAssignment.newBuilder()
            .setAttemptId(state.allocateScope())
            .setJobId(job.getId())
            .setKind(stage.getKind())
            .setSpec(JobStage.getAssignedSpec(job))
            .addAllMembers(members)
            .setStartMillis(state.getEntryMillis())
            .addAllAbsentHosts(absentHosts);
    if (stage.getKind() == StageKind.STAGE_KIND_IMPORT
        || stage.getKind() == StageKind.STAGE_KIND_JOIN) {
      assignment.putAllSharingByPath(
          MountSharing.compareMounts(state.getWorkers().listWorkers(), absentHosts));
      assignment.putAllRemovalMillisByPath(state.getWorkers().getRemovalMillisByPath());
    }
    if (stage.getKind() != StageKind.STAGE_KIND_IMPORT) {
      assignment.setSource(stage.getSource());
    }
    if (stage.followsJoin()) {
      assignment.setVertexValues(job.getStages(stage.index() - 1).getResult());
    }
    if (stage.getRecord().hasCheckpoint() && !stage.getRecord().getIsCheckpointOutdated()) {
      addReadableCheckpoint(assignment, stage.getRecord().getCheckpoint(), excluded);
    }
    if (stage.getKind() == StageKind.STAGE_KIND_EXPORT) {
      state.getOutputs().addToAssignment(assignment);
      long termFirstScope = state.listScopeRanges().getLast().getFirstScope();
      assignment
          .setSubmitMillis(job.getSubmitMillis())
          .setIsFromEarlierTerm(JobTable.parseScope(job) < termFirstScope);
    }
    return assignment;
  }

  /** A checkpoint can be recomputed, so the stage does not wait for its unreadable blocks. */
  private void addReadableCheckpoint(
      StageAssignment.Builder assignment, Manifest checkpoint, Set<Long> excluded) {
    List<ManifestEntry> entries =
        checkpoint.getEntriesList().stream().filter(entry -> isReadable(entry, excluded)).toList();
    if (entries.size() == checkpoint.getEntriesCount()
        || (checkpoint.getAllowsPartialRestore() && !entries.isEmpty())) {
      assignment.setCheckpoint(checkpoint.toBuilder().clearEntries().addAllEntries(entries));
    }
  }

  private void addOwners(StageAssignment.Builder assignment, int maxPartitionCount) {
    BitSet allMembers = new BitSet();
    allMembers.set(0, assignment.getMembersCount());
    OwnerChooser chooser = new OwnerChooser(state.getBlocks(), assignment, allMembers);
    IntStream partitions = IntStream.range(0, assignment.getSource().getPartitionCount());
    int[] owners = chooser.replaceLostOwners(partitions.map(chooser::findPreferredOwner).toArray());
    if (maxPartitionCount > 0) {
      chooser.limitShares(owners, maxPartitionCount);
    }
    IntStream.of(owners).forEach(assignment::addInitialOwners);
  }

  /** A manifest names the incarnations that wrote its blocks, which restarts and repair outdate. */
  private void refreshHolders(StageAssignment.Builder assignment) {
    if (assignment.hasSource()) {
      assignment.setSource(refreshHolders(assignment.getSource()));
    }
    if (assignment.hasVertexValues()) {
      assignment.setVertexValues(refreshHolders(assignment.getVertexValues()));
    }
    if (assignment.hasCheckpoint()) {
      assignment.setCheckpoint(refreshHolders(assignment.getCheckpoint()));
    }
  }

  private Manifest refreshHolders(Manifest manifest) {
    Manifest.Builder refreshed = manifest.toBuilder().clearEntries();
    for (ManifestEntry entry : manifest.getEntriesList()) {
      BlockRef.Builder block = entry.getBlock().toBuilder().clearHolders();
      state
          .getBlocks()
          .listLiveHolders(entry.getBlock())
          .forEach(holder -> block.addHolders(holder.getIncarnation()));
      refreshed.addEntries(entry.toBuilder().setBlock(block));
    }
    return refreshed.build();
  }

  private void recordAttempt(
      JobStage stage, StageAssignment.Builder assignment, boolean reservesGenerations) {
    JobRecord.Builder job = stage.job().toBuilder().setState(JobState.JOB_STATE_RUNNING);
    job.setOutOfMemoryCount(Math.max(job.getOutOfMemoryCount(), assignment.getOutOfMemoryCount()));
    if (reservesGenerations) {
      ReservedGenerations.reserveMissingRange(job, state);
    }
    ReservedGenerations.assignGeneration(job, assignment, state);
    StageView.Builder view = stage.getRecord().getView().toBuilder();
    assignment.setEarlierAttemptCount(view.getAttemptCount());
    if (view.getAttemptCount() == 0) {
      view.setStartMillis(state.getEntryMillis());
    }
    StageRecord.Builder record =
        stage.getRecord().toBuilder()
            .setView(view.setAttemptCount(view.getAttemptCount() + 1))
            .setAttempt(AttemptRecord.newBuilder().setAssignment(assignment));
    job.setStages(stage.index(), record);
    if (!job.hasReservation() && assignment.getSource().hasEstimate()) {
      job.setReservation(assignment.getSource().getEstimate());
    }
    jobs.putJob(job);
  }

  /** Ends an attempt, together with a later stage that started on its layout. */
  void abortAttempt(long attemptId) {
    JobStage stage = jobs.findAttempt(attemptId);
    if (stage != null) {
      JobRecord.Builder job = stage.job().toBuilder();
      for (int index = stage.index(); index < job.getStagesCount(); index++) {
        job.setStages(index, job.getStages(index).toBuilder().clearAttempt());
      }
      jobs.putJob(job);
    }
  }

  void changeSlots(SlotChange command) {
    JobStage stage = jobs.findAttempt(command.getAttemptId());
    if (stage != null
        && stage.getAttempt().getChangesCount() == command.getBaseEpoch()
        && command.getChange().getBindingsList().stream()
            .allMatch(binding -> state.getWorkers().isUp(binding.getWorker().getIncarnation()))) {
      recordChange(
          stage, SlotReplacer.addReplacements(state.getBlocks(), stage, command.getChange()));
    }
  }

  void removeDownMembers() {
    removeMembers(jobs.listRunningStages(), Set.of());
  }

  void removeMembers(RemoveMembers command) {
    removeMembers(
        jobs.listRunningStages().stream()
            .filter(stage -> stage.job().getId().equals(command.getJobId()))
            .toList(),
        Set.copyOf(command.getIncarnationsList()));
  }

  /** Each of {@code stages} loses its members that are down, and those in {@code removed}. */
  private void removeMembers(List<JobStage> stages, Set<Long> removed) {
    for (JobStage listed : stages) {
      JobStage stage = jobs.findAttempt(listed.getAttemptId());
      if (stage != null) {
        removeMembers(addRemovedIncarnations(stage, removed), removed);
      }
    }
  }

  private static JobStage addRemovedIncarnations(JobStage stage, Set<Long> removed) {
    if (removed.isEmpty()) {
      return stage;
    }
    Set<Long> incarnations = new TreeSet<>(removed);
    incarnations.addAll(stage.getAttempt().getRemovedIncarnationsList());
    StageRecord.Builder record = stage.getRecord().toBuilder();
    record.getAttemptBuilder().clearRemovedIncarnations().addAllRemovedIncarnations(incarnations);
    return new JobStage(stage.replaceRecord(record).build(), stage.index());
  }

  private void removeMembers(JobStage stage, Set<Long> removed) {
    StageAssignment assignment = stage.getAssignment();
    SlotTable slots = stage.getSlots();
    BitSet live = slots.getLiveSlots();
    PlacementChange.Builder change = PlacementChange.newBuilder();
    live.stream()
        .filter(member -> {
          long incarnation = slots.getWorker(member).getIncarnation();
          return removed.contains(incarnation) || !state.getWorkers().isUp(incarnation);
        })
        .forEach(change::addLostMembers);
    if (change.getLostMembersCount() == 0) {
      return;
    } else if (stage.hasGrid()) {
      PlacementChange completed =
          SlotReplacer.addReplacements(state.getBlocks(), stage, change.build());
      if (canContinue(stage, completed)) {
        recordChange(stage, completed);
      } else {
        abortAttempt(stage.getAttemptId());
      }
      return;
    }
    change.getLostMembersList().forEach(live::clear);
    List<WorkerInfo> survivors = live.stream().mapToObj(assignment::getMembers).toList();
    boolean toleratesLoss =
        stage.getKind() == StageKind.STAGE_KIND_ITERATE
            || stage.getAttempt().getLayout().getToleratesLostWorkers();
    if (!toleratesLoss
        || !isReadable(stage.getAttempt().getLayout(), stage)
        || WorkerTable.countFailureDomains(survivors) < BlockClient.DURABLE_COPY_COUNT
        || !isReadable(assignment.getSource(), stage)) {
      abortAttempt(stage.getAttemptId());
      return;
    }
    int[] previousOwners = listOwners(stage.getAttempt());
    int[] owners =
        new OwnerChooser(state.getBlocks(), assignment, live).replaceLostOwners(previousOwners);
    for (int partition = 0; partition < owners.length; partition++) {
      if (owners[partition] != previousOwners[partition]) {
        change.addPartitions(partition).addNewOwners(owners[partition]);
      }
    }
    recordChange(stage, change.build());
  }

  /** Returns whether the attempt of {@code stage}, which has a grid, survives {@code change}. */
  private boolean canContinue(JobStage stage, PlacementChange change) {
    SlotTable slots = stage.getSlots().applyChange(change);
    List<WorkerInfo> survivors = slots.getLiveSlots().stream().mapToObj(slots::getWorker).toList();
    UnitSlots units = stage.getUnitSlots().applyChange(change);
    boolean lacksInputHost =
        stage.getRecord().getCheckpoint().getNeedsAllHosts()
            && !listHosts(survivors).containsAll(listHosts(stage.getAssignment().getMembersList()));
    return !lacksInputHost
        && WorkerTable.countFailureDomains(survivors) >= BlockClient.DURABLE_COPY_COUNT
        && isReadable(stage.getAssignment().getSource(), stage)
        && IntStream.range(0, units.getUnitCount())
            .allMatch(
                unit -> slots.isLive(units.homes()[unit]) || slots.isLive(units.standbys()[unit]));
  }

  private static Set<String> listHosts(List<WorkerInfo> workers) {
    return workers.stream().map(WorkerInfo::getHost).collect(Collectors.toSet());
  }

  private void recordChange(JobStage stage, PlacementChange change) {
    AttemptRecord.Builder attempt = stage.getAttempt().toBuilder().addChanges(change);
    jobs.putJob(stage.replaceRecord(stage.getRecord().toBuilder().setAttempt(attempt)));
  }

  private static int[] listOwners(AttemptRecord attempt) {
    int[] owners =
        attempt.getAssignment().getInitialOwnersList().stream().mapToInt(owner -> owner).toArray();
    for (PlacementChange change : attempt.getChangesList()) {
      for (int i = 0; i < change.getPartitionsCount(); i++) {
        owners[change.getPartitions(i)] = change.getNewOwners(i);
      }
    }
    return owners;
  }

  /** A removed member serves its committed blocks, but may never write its part of a layout. */
  private boolean isReadable(Manifest manifest, JobStage stage) {
    boolean isCommitted =
        manifest.getEntriesList().stream()
            .allMatch(entry -> state.getBlocks().isReferenced(entry.getBlock().getId()));
    return isReadable(
        manifest,
        isCommitted ? Set.of() : Set.copyOf(stage.getAttempt().getRemovedIncarnationsList()));
  }

  private boolean isReadable(Manifest manifest, Set<Long> excluded) {
    return manifest.getEntriesList().stream().allMatch(entry -> isReadable(entry, excluded));
  }

  private boolean isReadable(ManifestEntry entry, Set<Long> excluded) {
    return state.getBlocks().listLiveHolders(entry.getBlock()).stream()
        .anyMatch(holder -> !excluded.contains(holder.getIncarnation()));
  }
}
