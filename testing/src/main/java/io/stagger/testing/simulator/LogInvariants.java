package io.stagger.testing.simulator;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.metadata.EntryApplier;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.metadata.JobTable;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.JobState;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.StageCommit;
import io.stagger.coordinator.proto.StageRecord;
import io.stagger.storage.local.BlockFormat;
import io.stagger.testing.simulator.SimulatedCluster.WorkerSlot;
import io.stagger.transport.proto.BlockId;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Follows the committed log, and checks each transition against the workers' disks. */
final class LogInvariants {
  private final SimulatedCluster cluster;
  private final ClusterState state = new ClusterState();
  private final Queue<LogEntry> uncheckedEntries = new ArrayDeque<>();
  private final Set<BlockId> droppedBlocks = new HashSet<>();

  LogInvariants(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  ClusterState getState() {
    return state;
  }

  void recordEntry(LogEntry entry) {
    uncheckedEntries.add(entry);
  }

  void checkNewEntries() {
    while (!uncheckedEntries.isEmpty()) {
      LogEntry entry = uncheckedEntries.remove();
      List<JobRecord> previousJobs = state.getJobs().listJobs();
      Set<BlockId> previousBlocks = new HashSet<>(state.getBlocks().listBlocks());
      new EntryApplier(state).applyEntry(entry);
      for (JobRecord previous : previousJobs) {
        checkJobTransition(entry, previous, state.getJobs().findJob(previous.getId()));
      }
      previousBlocks.removeAll(state.getBlocks().listBlocks());
      droppedBlocks.addAll(state.selectGarbage(List.copyOf(previousBlocks)));
      checkReferencedBlocks();
    }
  }

  private void checkJobTransition(LogEntry entry, JobRecord previous, @Nullable JobRecord current) {
    if (current == null) {
      require(
          !previous.getAccepted() || entry.hasDeleteJob(), "AcceptedJobsAreKept", previous.getId());
      return;
    }
    require(
        JobTable.isActive(previous) || current.getState() == previous.getState(),
        "EndedJobsStayEnded",
        current.getId());
    require(
        !current.getAccepted() || current.getState() != JobState.JOB_STATE_FAILED,
        "AcceptedJobsDoNotFail",
        current.getFailure().getMessage() + "\n" + current.getFailure().getStackTrace());
    checkFinishedStagesKept(previous, current);
    if (entry.hasCommit() && !current.equals(previous)) {
      StageCommit commit = entry.getCommit();
      boolean fromLiveMember =
          JobStage.listStages(previous).stream()
              .filter(stage -> stage.getAttemptId() == commit.getRequest().getAttemptId())
              .flatMap(stage -> stage.listLiveWorkers().stream())
              .anyMatch(member -> member.getIncarnation() == commit.getIncarnation());
      require(fromLiveMember, "OnlyCurrentMembersCommit", current.getId());
    }
  }

  /** A job can always return to its finished stages, until it has finished them again. */
  static void checkFinishedStagesKept(JobRecord previous, JobRecord current) {
    require(
        !JobTable.isActive(current)
            || countFinishedStages(current) >= countFinishedStages(previous),
        "RecomputationKeepsFinishedStages",
        current.getId());
  }

  private static long countFinishedStages(JobRecord job) {
    return (job.getEarlierStagesCount() > 0 ? job.getEarlierStagesList() : job.getStagesList())
        .stream().filter(StageRecord::hasResult).count();
  }

  private void checkReferencedBlocks() {
    Map<String, Set<String>> filesByDomain = new HashMap<>();
    for (WorkerSlot worker : cluster.listWorkers()) {
      filesByDomain
          .computeIfAbsent(worker.getHost(), _ -> new HashSet<>())
          .addAll(listBlockNames(worker.listSyncedFiles()));
    }
    for (BlockId block : state.getBlocks().listBlocks()) {
      String fileName = BlockFormat.formatId(block);
      long domainCount =
          filesByDomain.values().stream().filter(files -> files.contains(fileName)).count();
      require(domainCount >= 2, "CommittedBlocksAreSyncedInTwoDomains", fileName);
      require(!droppedBlocks.contains(block), "GarbageIsNeverReferencedAgain", fileName);
    }
  }

  Set<String> listUnreferencedBlocks() {
    Set<String> names = new TreeSet<>();
    cluster
        .listWorkers()
        .forEach(worker -> names.addAll(listBlockNames(worker.getDisk().listFiles())));
    state.getBlocks().listBlocks().forEach(block -> names.remove(BlockFormat.formatId(block)));
    return names;
  }

  private static List<String> listBlockNames(Collection<String> fileNames) {
    return fileNames.stream()
        .filter(name -> name.endsWith(".block"))
        .map(name -> name.substring(0, name.indexOf('.')))
        .toList();
  }

  static void require(boolean condition, String invariant, String detail) {
    if (!condition) {
      throw new AssertionError(invariant + ": " + detail);
    }
  }

  static LogEntry parseEntry(byte[] entry) {
    try {
      return LogEntry.parseFrom(entry);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a committed log entry is malformed", e);
    }
  }
}
