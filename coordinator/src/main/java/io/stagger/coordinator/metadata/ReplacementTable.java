package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.ReplacementRecord;
import io.stagger.coordinator.proto.ReplacementRecord.Phase;
import io.stagger.storage.BlockClient;
import io.stagger.storage.local.BlockFormat;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.proto.Registration;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The results and datasets that a recomputation has replaced. A restore never undoes a replacement:
 * before the new result is served or the old blocks are freed, the workers store the new manifest
 * as a block, whose id restored metadata recognizes in their inventories.
 */
public final class ReplacementTable {
  private final ClusterState state;
  private final Map<String, ReplacementRecord> recordsByJobId = new TreeMap<>();

  ReplacementTable(ClusterState state) {
    this.state = state;
  }

  /**
   * The id has all that a reader needs: the job's scope as its sequence, the checksum as its index,
   * and the negated length as its writer, which is negative in no other id.
   */
  public static BlockId createManifestBlockId(ReplacementRecord record, MemorySegment content) {
    BlockRef block = BlockFormat.describeBlock(BlockId.getDefaultInstance(), content);
    return BlockId.newBuilder()
        .setScope(record.getScope())
        .setSequence(JobTable.parseScope(record.getJobId()))
        .setWriter(Math.toIntExact(-block.getLength()))
        .setIndex(block.getCrc32C())
        .build();
  }

  /** Requires a record that is stored or reported. */
  public static BlockRef getManifestBlock(ReplacementRecord record) {
    return record.getPinned().getEntries(0).getBlock();
  }

  public List<ReplacementRecord> listRecords() {
    return List.copyOf(recordsByJobId.values());
  }

  /** Returns the result or dataset that {@code jobId} has left, or null. */
  public @Nullable Manifest findResult(String jobId) {
    JobRecord job = state.getJobs().findJob(jobId);
    return job != null
        ? RecomputeTransitions.findRetainedResult(state, job)
        : state.listDatasets().stream()
            .filter(dataset -> dataset.getId().equals(jobId))
            .map(dataset -> dataset.getManifest())
            .findAny()
            .orElse(null);
  }

  /** Returns why no client may see the result of {@code jobId} yet, or null. */
  public @Nullable String findReadObstacle(String jobId) {
    ReplacementRecord record = recordsByJobId.get(jobId);
    if (record != null && record.getPhase() == Phase.PHASE_UNSTORED) {
      return "the manifest of the recomputed result of %s is not stored yet".formatted(jobId);
    } else if (record != null && record.getPhase() == Phase.PHASE_REPORTED) {
      return "the result of %s was recomputed after the restored backup, and block %s with its manifest has not been read"
          .formatted(jobId, BlockFormat.formatId(getManifestBlock(record).getId()));
    }
    JobRecord job = state.getJobs().findJob(jobId);
    RestoreState restore = state.getRestore();
    // Only a graph job gives other values when it runs again.
    return job != null
            && job.getSpec().getDatasetKind() == DatasetKind.DATASET_KIND_GRAPH
            && JobTable.parseScope(job) < restore.getScope()
            && job.hasLastRound()
            && job.getExportVersion() == 0
            && !job.getHasReleasedInput()
            && restore.countUnreportedDomains() >= BlockClient.DURABLE_COPY_COUNT
        ? "a recomputed result of %s can be on %s"
            .formatted(jobId, RestoreState.describeUnreported(restore.listUnreportedNames()))
        : null;
  }

  /** Returns whether a worker holds a manifest that may replace blocks without a holder. */
  boolean hasUnreadReport() {
    return recordsByJobId.values().stream()
        .filter(record -> record.getPhase() == Phase.PHASE_REPORTED)
        .anyMatch(
            record -> !state.getBlocks().listHolders(getManifestBlock(record).getId()).isEmpty());
  }

  /** Call it while the {@code replaced} manifest of {@code jobId} is still referenced. */
  void recordReplacement(String jobId, Manifest replaced) {
    Set<String> holders = new TreeSet<>(listReplacedHolders(jobId));
    for (BlockId block : BlockTable.listBlockIds(replaced)) {
      state.getBlocks().listHolders(block).forEach(held -> holders.add(held.getInfo().getNodeId()));
    }
    putRecord(
        ReplacementRecord.newBuilder()
            .setJobId(jobId)
            .setScope(state.allocateScope())
            .setPhase(Phase.PHASE_UNSTORED)
            .setPinned(replaced)
            .addAllReplacedHolders(holders)
            .build());
  }

  private List<String> listReplacedHolders(String jobId) {
    return recordsByJobId
        .getOrDefault(jobId, ReplacementRecord.getDefaultInstance())
        .getReplacedHoldersList();
  }

  void recordManifestBlock(BlockRef block) {
    ReplacementRecord record = findRecord(block.getId());
    if (record != null && record.getPhase() != Phase.PHASE_REPORTED) {
      putManifestBlock(block, Phase.PHASE_STORED);
      block
          .getHoldersList()
          .forEach(holder -> state.getBlocks().updateHolder(block.getId(), holder, true));
    }
  }

  /** Finds the replacements of a lost history. Call it before the inventory is applied. */
  void recordRegistration(Registration registration) {
    for (BlockId id : registration.getInventoryList()) {
      if (id.getWriter() >= 0) {
        continue;
      }
      String jobId = JobTable.formatJobId(id.getSequence());
      JobRecord job = state.getJobs().findJob(jobId);
      ReplacementRecord known =
          recordsByJobId.getOrDefault(jobId, ReplacementRecord.getDefaultInstance());
      Manifest result = findResult(jobId);
      if (job != null
          && job.getExportVersion() == 0
          && result != null
          && id.getScope() > known.getScope()
          && precedesScope(result, id.getScope())) {
        BlockRef.Builder block =
            BlockRef.newBuilder().setId(id).setLength(-id.getWriter()).setCrc32C(id.getIndex());
        putManifestBlock(block.build(), Phase.PHASE_REPORTED);
      }
    }
  }

  /** A job that has completed again since a restore has a newer result than the lost history. */
  private static boolean precedesScope(Manifest result, long scope) {
    return result.getEntriesList().stream()
        .allMatch(entry -> entry.getBlock().getId().getScope() < scope);
  }

  /** Marks the reported block {@code id} as read. Returns its job's id, or null if it is stale. */
  @Nullable String acceptReport(BlockId id) {
    ReplacementRecord record = findRecord(id);
    if (record == null || record.getPhase() != Phase.PHASE_REPORTED) {
      return null;
    }
    putRecord(record.toBuilder().setPhase(Phase.PHASE_STORED).build());
    return record.getJobId();
  }

  /** Removes the records whose result or dataset was deleted or has expired. */
  void removeObsoleteRecords() {
    for (ReplacementRecord record : listRecords()) {
      if (findResult(record.getJobId()) == null && !guardsReplacedBlocks(record)) {
        recordsByJobId.remove(record.getJobId());
        state.getBlocks().replaceReferences(List.of(record.getPinned()), List.of());
      }
    }
  }

  /** A worker that is down still has replaced blocks, which restored metadata would serve. */
  private boolean guardsReplacedBlocks(ReplacementRecord record) {
    return record.getPhase() == Phase.PHASE_STORED
        && !state.getBlocks().isLost(getManifestBlock(record).getId())
        && record.getReplacedHoldersList().stream()
            .map(state.getWorkers()::findWorker)
            .anyMatch(holder -> holder != null && !holder.getUp());
  }

  private @Nullable ReplacementRecord findRecord(BlockId id) {
    ReplacementRecord record = recordsByJobId.get(JobTable.formatJobId(id.getSequence()));
    return record != null && record.getScope() == id.getScope() ? record : null;
  }

  private void putManifestBlock(BlockRef block, Phase phase) {
    String jobId = JobTable.formatJobId(block.getId().getSequence());
    putRecord(
        ReplacementRecord.newBuilder()
            .setJobId(jobId)
            .addAllReplacedHolders(listReplacedHolders(jobId))
            .setScope(block.getId().getScope())
            .setPhase(phase)
            .setPinned(Manifest.newBuilder().addEntries(ManifestEntry.newBuilder().setBlock(block)))
            .build());
  }

  void putRecord(ReplacementRecord record) {
    ReplacementRecord previous = recordsByJobId.put(record.getJobId(), record);
    state
        .getBlocks()
        .replaceReferences(
            previous == null ? List.of() : List.of(previous.getPinned()),
            List.of(record.getPinned()));
  }
}
