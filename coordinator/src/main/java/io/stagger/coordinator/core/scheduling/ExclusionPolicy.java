package io.stagger.coordinator.core.scheduling;

import io.stagger.coordinator.core.repair.RepairScheduler;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.metadata.CutTable;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.coordinator.proto.Cut;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.RemoveMembers;
import io.stagger.formats.location.ListingRoles;
import io.stagger.formats.output.ExportOptions;
import io.stagger.storage.BlockClient;
import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.InputHolders;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.WorkerInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Runs each job without the {@link WorkerExclusions excluded workers} and without one side of each
 * cut, as far as it can spare them. Its running attempts lose them as if they were down. The choice
 * follows from the metadata and the job's members, so a new leader makes the same one.
 */
final class ExclusionPolicy {
  /** A member counts more, so that a job changes sides only if that gains more than it costs. */
  private static final int MEMBER_WEIGHT = 2;

  private enum Outcome {
    EXCLUDED,
    /** The job needs only the workers' blocks, which are being copied to others. */
    COPYING,
    NEEDED
  }

  /** A stage that has stored its listing no longer needs the hosts that only had to be listed. */
  private record StageProgress(String jobId, StageKind kind, boolean hasCheckpoint) {
    static StageProgress of(JobStage stage) {
      return new StageProgress(
          stage.job().getId(), stage.getKind(), stage.getRecord().hasCheckpoint());
    }
  }

  private final Term term;
  private final Admission admission;
  private final DeferredFailures deferredFailures;
  private final BrokenLinkPolicy brokenLinks;
  private final RepairScheduler repair;
  private final WorkerExclusions exclusions;
  private final Set<StageProgress> stagesNeedingAllHosts = new HashSet<>();
  private final Set<String> jobIdsNeedingAllWorkers = new HashSet<>();

  ExclusionPolicy(
      Term term,
      Admission admission,
      DeferredFailures deferredFailures,
      BrokenLinkPolicy brokenLinks,
      RepairScheduler repair) {
    this.term = term;
    this.admission = admission;
    this.deferredFailures = deferredFailures;
    this.brokenLinks = brokenLinks;
    this.repair = repair;
    exclusions = new WorkerExclusions(term);
  }

  void recordReport(AttemptReport report) {
    JobStage stage =
        report.getNeedsAbsentHosts()
            ? term.getState().getJobs().findAttempt(report.getAttemptId())
            : null;
    if (stage != null) {
      stagesNeedingAllHosts.add(StageProgress.of(stage));
    }
  }

  void retainJobs(List<String> jobIds) {
    stagesNeedingAllHosts.removeIf(stage -> !jobIds.contains(stage.jobId()));
    jobIdsNeedingAllWorkers.retainAll(jobIds);
  }

  /**
   * Returns those of {@code responsive} that {@code job} may use, and removes its other members.
   */
  List<WorkerInfo> applyExclusions(JobRecord job, List<WorkerInfo> responsive) {
    List<WorkerInfo> marked = exclusions.listExcluded();
    List<Cut> cuts = term.getState().getCuts().listCuts();
    if (marked.isEmpty() && cuts.isEmpty()) {
      deferredFailures.setUnreachableWorkers(job.getId(), Set.of());
      return responsive;
    }
    if (deferredFailures.needsAllWorkers(job.getId())) {
      jobIdsNeedingAllWorkers.add(job.getId());
    }
    // An excluded worker may have the input, or would keep its host's earlier output.
    boolean triesAllWorkers =
        (isReadingInput(job) && jobIdsNeedingAllWorkers.contains(job.getId()))
            || ExportOptions.parse(job.getSpec().getExport().getOptionsMap()).onWorkers();
    Selection selection = new Selection(job, Set.copyOf(marked));
    // Without the hosts that block it, a job that is not accepted fails as if they were down.
    selection.keepsHosts = isPresenceListing(job) || (job.getAccepted() && hasNeededAllHosts(job));
    selection.excludeSides(cuts.stream().filter(cut -> brokenLinks.hasBlocked(cut, job)).toList());
    deferredFailures.setUnreachableWorkers(job.getId(), selection.excluded);
    selection.keepsInputHolders = true;
    if (!triesAllWorkers) {
      // Relays carry the messages across a cut, so the hosts of its sides stay for the whole
      // import.
      selection.keepsHosts |= hasNeededAllHosts(job);
      selection.excludeSides(cuts);
      selection.keepsHosts = isPresenceListing(job) || needsAllHosts(job);
      marked.forEach(worker -> selection.tryExclude(List.of(worker)));
    }
    selection.keepsHosts = false;
    selection.keepsInputHolders = false;
    marked.stream()
        .filter(worker -> RestrictedMemberPolicy.hasDeliveredInput(job, worker))
        .forEach(worker -> selection.tryExclude(List.of(worker)));
    removeMembers(job, selection.members.stream().filter(selection.excluded::contains).toList());
    return responsive.stream().filter(worker -> !selection.excluded.contains(worker)).toList();
  }

  private void removeMembers(JobRecord job, List<WorkerInfo> members) {
    if (!members.isEmpty()) {
      RemoveMembers.Builder command = RemoveMembers.newBuilder().setJobId(job.getId());
      members.forEach(member -> command.addIncarnations(member.getIncarnation()));
      term.proposeExclusiveDecision(
          "members of " + job.getId(),
          "continuing %s without %s"
              .formatted(job.getId(), members.stream().map(WorkerInfo::getNodeId).toList()),
          LogEntry.newBuilder().setRemoveMembers(command));
    }
  }

  /** An accepted job reads its input again to recompute lost blocks. */
  private static boolean isReadingInput(JobRecord job) {
    return !job.getAccepted()
        || JobStage.listStages(job).stream()
            .filter(stage -> !stage.isFinished())
            .map(JobStage::getKind)
            .anyMatch(
                kind -> kind == StageKind.STAGE_KIND_IMPORT || kind == StageKind.STAGE_KIND_JOIN);
  }

  /** Such a listing waits for no host without a member, and would miss its files. */
  private static boolean isPresenceListing(JobRecord job) {
    return job.getSpec().getListingOnly()
        && ListingRoles.isPresence(job.getSpec().getInput().getOptionsMap());
  }

  private boolean hasNeededAllHosts(JobRecord job) {
    return needsAllHosts(job)
        || (isReadingInput(job)
            && stagesNeedingAllHosts.stream().anyMatch(stage -> stage.jobId().equals(job.getId())));
  }

  private boolean needsAllHosts(JobRecord job) {
    return isReadingInput(job)
        && (JobStage.listStages(job).stream()
                .map(StageProgress::of)
                .anyMatch(stagesNeedingAllHosts::contains)
            || job.getStagesList().stream()
                .anyMatch(stage -> stage.getCheckpoint().getNeedsAllHosts()));
  }

  /** The workers of one job, during one reconciliation. */
  private final class Selection {
    private final JobRecord job;
    private final Set<WorkerInfo> marked;
    private final Set<WorkerInfo> members = new LinkedHashSet<>();

    /** The blocks that the job needs, by their live holders. */
    private final Map<List<WorkerInfo>, List<BlockId>> blocksByHolders = new LinkedHashMap<>();

    /** The hosts that have the same input files, for the stages that still read those. */
    private final List<InputHolders> inputHolders = new ArrayList<>();

    private boolean keepsInputHolders;
    private boolean keepsHosts;
    private Set<WorkerInfo> excluded = Set.of();
    private List<WorkerInfo> selected;

    Selection(JobRecord job, Set<WorkerInfo> marked) {
      this.marked = marked;
      this.job = job;
      // Not only those that answer, which after an election are the few that were first.
      selected = term.getState().getWorkers().listSchedulable();
      for (JobStage stage : JobStage.listStages(job)) {
        if (stage.isRunning()) {
          members.addAll(stage.listLiveWorkers());
        }
        if (!stage.isFinished()) {
          stage.listRequiredInputs().forEach(this::addHolders);
          addHolders(stage.getRecord().getCheckpoint());
          inputHolders.addAll(stage.getRecord().getCheckpoint().getInputHoldersList());
        }
      }
      blocksByHolders.remove(List.of());
    }

    private void addHolders(Manifest manifest) {
      for (BlockId block : BlockTable.listBlockIds(manifest)) {
        blocksByHolders
            .computeIfAbsent(
                term.getState().getBlocks().listLiveHolders(block), _ -> new ArrayList<>())
            .add(block);
      }
    }

    /** Excludes first the side that is cut from the most threads for each of its own. */
    void excludeSides(List<Cut> cuts) {
      while (true) {
        Map<List<WorkerInfo>, Set<WorkerInfo>> opponentsBySide = mapOpponents(cuts);
        Set<WorkerInfo> usable = new HashSet<>(selected);
        usable.removeAll(marked);
        List<List<WorkerInfo>> sides = new ArrayList<>(opponentsBySide.keySet());
        Map<List<WorkerInfo>, Double> costsBySide = new LinkedHashMap<>();
        opponentsBySide.forEach((side, opponents) ->
            costsBySide.put(side, weigh(side, usable) / weigh(opponents, usable)));
        sides.sort(Comparator.comparing(costsBySide::get));
        Outcome outcome =
            sides.stream()
                .map(this::tryExclude)
                .filter(result -> result != Outcome.NEEDED)
                .findFirst()
                .orElse(Outcome.NEEDED);
        if (outcome != Outcome.EXCLUDED) {
          return;
        }
      }
    }

    /** Members count even if they are draining, since the others still send to them. */
    private Map<List<WorkerInfo>, Set<WorkerInfo>> mapOpponents(List<Cut> cuts) {
      Set<WorkerInfo> workers = new LinkedHashSet<>(selected);
      workers.addAll(members);
      workers.removeAll(excluded);
      Map<List<WorkerInfo>, Set<WorkerInfo>> opponentsBySide = new LinkedHashMap<>();
      for (Cut cut : cuts) {
        List<WorkerInfo> sources = CutTable.selectSide(cut.getSource(), workers);
        List<WorkerInfo> targets = CutTable.selectSide(cut.getTarget(), workers);
        if (!sources.isEmpty() && !targets.isEmpty()) {
          opponentsBySide.computeIfAbsent(targets, _ -> new HashSet<>()).addAll(sources);
          opponentsBySide.computeIfAbsent(sources, _ -> new HashSet<>()).addAll(targets);
        }
      }
      return opponentsBySide;
    }

    private double weigh(Collection<WorkerInfo> workers, Set<WorkerInfo> usable) {
      return workers.stream()
          .filter(usable::contains)
          .mapToDouble(worker ->
              Math.max(1, worker.getThreadCount()) * (members.contains(worker) ? MEMBER_WEIGHT : 1))
          .sum();
    }

    private long countHeldInputs(List<WorkerInfo> workers) {
      Set<Integer> hostHashes = new HashSet<>();
      workers.forEach(worker -> hostHashes.add(worker.getHost().hashCode()));
      return inputHolders.stream()
          .filter(holders -> !Collections.disjoint(hostHashes, holders.getHostHashesList()))
          .count();
    }

    Outcome tryExclude(List<WorkerInfo> workers) {
      Set<WorkerInfo> extended = new HashSet<>(excluded);
      extended.addAll(workers);
      List<WorkerInfo> fewer =
          selected.stream().filter(worker -> !extended.contains(worker)).toList();
      List<WorkerInfo> usable = admission.getOutOfMemoryPolicy().omitUndersized(job, fewer);
      if (WorkerTable.countFailureDomains(usable) < BlockClient.DURABLE_COPY_COUNT
          || (keepsHosts
              && LateWorkerPolicy.countHosts(fewer) < LateWorkerPolicy.countHosts(selected))
          || (keepsInputHolders && countHeldInputs(fewer) < countHeldInputs(selected))
          || admission.findShortage(job.getReservation(), fewer) != null) {
        return Outcome.NEEDED;
      }
      List<BlockId> exclusiveBlocks =
          blocksByHolders.entrySet().stream()
              .filter(entry ->
                  extended.containsAll(entry.getKey()) && !excluded.containsAll(entry.getKey()))
              .flatMap(entry -> entry.getValue().stream())
              .toList();
      CutTable cuts = term.getState().getCuts();
      boolean canCopy =
          !exclusiveBlocks.isEmpty()
              && fewer.stream().anyMatch(worker -> cuts.canReachAny(worker, workers));
      if (canCopy) {
        repair.requestExtraCopies(exclusiveBlocks, extended);
      }
      // A worker that has left the attempt serves its blocks without returning to it.
      if (exclusiveBlocks.isEmpty()
          || (canCopy && !members.isEmpty() && workers.stream().noneMatch(members::contains))) {
        excluded = extended;
        selected = fewer;
        return Outcome.EXCLUDED;
      }
      return canCopy ? Outcome.COPYING : Outcome.NEEDED;
    }
  }
}
