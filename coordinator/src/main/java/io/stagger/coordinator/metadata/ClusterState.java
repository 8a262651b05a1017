package io.stagger.coordinator.metadata;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.proto.DatasetRecord;
import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.LeaseRecord;
import io.stagger.coordinator.proto.ScopeRange;
import io.stagger.coordinator.proto.Snapshot;
import io.stagger.coordinator.proto.TimerRecord;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.HistoryPosition;
import io.stagger.transport.proto.StageKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Everything that the coordinators replicate. Only this package changes it. */
public final class ClusterState {
  /**
   * The format of new log entries and snapshots. Version 1 has the same encoding, but some releases
   * that read it ignore {@link #METADATA_VERSION}, and would apply an entry by their own rules.
   */
  public static final int FORMAT_VERSION = 2;

  /** The version of the transitions that new log entries select. Earlier releases wrote less. */
  public static final int METADATA_VERSION = 2;

  private final WorkerTable workers = new WorkerTable();
  private final CutTable cuts = new CutTable();
  private final RestoreState restore = new RestoreState(workers);
  private final ReplacementTable replacements = new ReplacementTable(this);
  private final BlockTable blocks = new BlockTable(workers, restore, replacements);
  private final JobTable jobs = new JobTable(blocks);
  private final Map<String, DatasetRecord> datasets = new TreeMap<>();
  private final Map<Long, LeaseRecord> leases = new TreeMap<>();
  private final OutputTable outputs = new OutputTable(this, blocks);
  private final ScopeAllocator scopes = new ScopeAllocator();
  private TimerRecord timers = TimerRecord.getDefaultInstance();
  private long entryMillis;
  private int metadataVersion;

  public static ClusterState fromSnapshot(Snapshot snapshot) {
    checkFormatVersion(snapshot.getFormatVersion());
    ClusterState state = new ClusterState();
    state.setMetadataVersion(snapshot.getMetadataVersion());
    state.scopes.restoreSnapshot(snapshot);
    state.restore.restoreSnapshot(snapshot);
    snapshot.getWorkersList().forEach(state.workers::putWorker);
    snapshot.getRemovedWorkersList().forEach(state.workers::addTombstone);
    snapshot.getRemovalMillisByPathMap().forEach(state.workers::recordRemovedPath);
    snapshot.getCutsList().forEach(state.cuts::addCut);
    state.timers = snapshot.getTimers();
    snapshot.getJobsList().forEach(job -> state.jobs.putJob(job.toBuilder()));
    snapshot.getDatasetsList().forEach(state::putDataset);
    snapshot.getLeasesList().forEach(state::putLease);
    snapshot.getReplacementsList().forEach(state.replacements::putRecord);
    state.outputs.restoreSnapshot(snapshot);
    snapshot.getBlocksList().forEach(state.blocks::restoreHolders);
    return state;
  }

  static void checkFormatVersion(int formatVersion) {
    if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
      throw new IllegalStateException(
          "metadata has format version %d, but this release reads versions 1 to %d"
              .formatted(formatVersion, FORMAT_VERSION));
    }
  }

  public Snapshot toSnapshot() {
    return outputs
        .addToSnapshot(restore.addToSnapshot(scopes.addToSnapshot(Snapshot.newBuilder())))
        .setFormatVersion(FORMAT_VERSION)
        .setMetadataVersion(metadataVersion)
        .addAllWorkers(workers.listWorkers())
        .addAllRemovedWorkers(workers.listTombstones())
        .putAllRemovalMillisByPath(workers.getRemovalMillisByPath())
        .addAllCuts(cuts.listCuts())
        .setTimers(timers)
        .addAllJobs(jobs.listJobs())
        .addAllDatasets(datasets.values())
        .addAllLeases(leases.values())
        .addAllReplacements(replacements.listRecords())
        .addAllBlocks(blocks.snapshotHolders())
        .build();
  }

  /** Returns the highest version of an applied entry, including the one that is being applied. */
  public int getMetadataVersion() {
    return metadataVersion;
  }

  void setMetadataVersion(int version) {
    if (version > METADATA_VERSION) {
      throw new IllegalStateException(
          "metadata has version %d, but this release reads at most version %d"
              .formatted(version, METADATA_VERSION));
    }
    metadataVersion = version;
  }

  public WorkerTable getWorkers() {
    return workers;
  }

  public CutTable getCuts() {
    return cuts;
  }

  public TimerRecord getTimers() {
    return timers;
  }

  void setTimers(TimerRecord timers) {
    this.timers = timers;
  }

  public RestoreState getRestore() {
    return restore;
  }

  public ReplacementTable getReplacements() {
    return replacements;
  }

  public BlockTable getBlocks() {
    return blocks;
  }

  public JobTable getJobs() {
    return jobs;
  }

  /** Returns the number of applied entries. */
  public long getVersion() {
    return scopes.getVersion();
  }

  public long getNextScope() {
    return scopes.getNextScope();
  }

  /** Returns whether this state has passed through {@code position}. */
  public boolean containsPosition(HistoryPosition position) {
    return scopes.containsPosition(position);
  }

  /** Lists the scopes of each term that has entries, oldest first. */
  public List<ScopeRange> listScopeRanges() {
    return scopes.listRanges();
  }

  public List<DatasetRecord> listDatasets() {
    return List.copyOf(datasets.values());
  }

  public List<LeaseRecord> listLeases() {
    return List.copyOf(leases.values());
  }

  public LeaseRecord getLease(long leaseId) {
    LeaseRecord lease = findLease(leaseId);
    if (lease == null) {
      throw new StaggerException(
          ErrorCode.NOT_FOUND, "lease " + leaseId + " is closed or has expired");
    }
    return lease;
  }

  /**
   * Selects the blocks that a committed tombstone covers: no retained manifest names them, and no
   * later commit can. This never becomes false again, so a deposed leader's answer is safe too.
   */
  public List<BlockId> selectGarbage(List<BlockId> inventory) {
    Map<Long, Long> firstOpenSequences = new HashMap<>();
    leases.keySet().forEach(scope -> firstOpenSequences.put(scope, Long.MIN_VALUE));
    replacements
        .listRecords()
        .forEach(record -> firstOpenSequences.put(record.getScope(), Long.MIN_VALUE));
    for (JobStage stage : jobs.listRunningStages()) {
      boolean iterates = stage.getKind() == StageKind.STAGE_KIND_ITERATE;
      firstOpenSequences.put(
          stage.getAttemptId(),
          iterates ? stage.getAttempt().getNextSequence() - 1 : Long.MIN_VALUE);
    }
    return inventory.stream()
        .filter(id -> id.getScope() < getNextScope() && !blocks.isReferenced(id))
        .filter(id -> {
          Long firstOpenSequence = firstOpenSequences.get(id.getScope());
          return firstOpenSequence == null || id.getSequence() < firstOpenSequence;
        })
        .toList();
  }

  void beginEntry(long timeMillis, long termFirstScope) {
    scopes.beginEntry(timeMillis, termFirstScope);
    entryMillis = timeMillis;
  }

  long getEntryMillis() {
    return entryMillis;
  }

  long allocateScope() {
    return allocateScopes(1);
  }

  long allocateScopes(int count) {
    return scopes.allocateScopes(count);
  }

  public OutputTable getOutputs() {
    return outputs;
  }

  boolean hasDataset(String name) {
    return datasets.containsKey(name);
  }

  public DatasetRecord getDataset(String name) {
    DatasetRecord dataset = datasets.get(name);
    if (dataset == null) {
      throw new StaggerException(ErrorCode.NOT_FOUND, "dataset '" + name + "' does not exist");
    }
    return dataset;
  }

  /** Returns the stored dataset that {@code reader} was submitted on, or null if it is deleted. */
  public @Nullable DatasetRecord findDatasetOf(JobRecord reader) {
    DatasetRecord dataset = datasets.get(reader.getSpec().getDatasetName());
    return dataset != null && dataset.getId().equals(reader.getDatasetId()) ? dataset : null;
  }

  /** Returns the stored dataset that {@code importJob} has created, or null if it is deleted. */
  @Nullable DatasetRecord findDatasetCreatedBy(JobRecord importJob) {
    DatasetRecord dataset = datasets.get(importJob.getSpec().getDatasetName());
    return dataset != null
            && (metadataVersion < 2
                ? RecomputeUpgrade.isCreatedBy(dataset, importJob)
                : dataset.getId().equals(importJob.getId()))
        ? dataset
        : null;
  }

  void putDataset(DatasetRecord dataset) {
    DatasetRecord previous = datasets.put(dataset.getName(), dataset);
    blocks.replaceReferences(
        previous == null ? List.of() : List.of(previous.getManifest()),
        List.of(dataset.getManifest()));
  }

  void removeDataset(String name, long createMillis) {
    if (createMillis != 0 && createMillis != getDataset(name).getCreateMillis()) {
      throw new StaggerException(
          ErrorCode.NOT_FOUND, "dataset '" + name + "' was deleted and imported again");
    }
    blocks.replaceReferences(List.of(getDataset(name).getManifest()), List.of());
    datasets.remove(name);
  }

  public @Nullable LeaseRecord findLease(long leaseId) {
    return leases.get(leaseId);
  }

  void putLease(LeaseRecord lease) {
    LeaseRecord previous = leases.put(lease.getId(), lease);
    blocks.replaceReferences(
        previous == null ? List.of() : List.of(previous.getManifest()),
        List.of(lease.getManifest()));
  }

  void removeLease(LeaseRecord lease) {
    leases.remove(lease.getId());
    blocks.replaceReferences(List.of(lease.getManifest()), List.of());
  }
}
