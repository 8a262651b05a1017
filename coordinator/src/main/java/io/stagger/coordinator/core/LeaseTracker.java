package io.stagger.coordinator.core;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.repair.DiskSpace;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.BlockTable;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.metadata.RecomputeTransitions;
import io.stagger.coordinator.proto.AddLeaseBlock;
import io.stagger.coordinator.proto.CloseLease;
import io.stagger.coordinator.proto.LeaseRecord;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.storage.BlockClient;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.WorkerInfo;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Transfers the blocks of clients that cannot share files with workers, and expires idle leases.
 */
final class LeaseTracker {
  private static final long IDLE_TIMEOUT_TICKS =
      Duration.ofMinutes(10).dividedBy(Term.TICK_INTERVAL);

  /** Exceeds the interval between a client's retries. */
  private static final long SHORTAGE_EXPIRY_TICKS =
      Duration.ofSeconds(5).dividedBy(Term.TICK_INTERVAL);

  private static final class Usage {
    private final BitSet unreadEntries = new BitSet();
    private long idleTicks;
    private long unwritableBytes;
    private long unwritableTick;

    Usage(Manifest manifest) {
      for (int index = 0; index < manifest.getEntriesCount(); index++) {
        unreadEntries.set(index, BlockTable.isResultEntry(manifest.getEntries(index)));
      }
    }
  }

  private final Term term;
  private final WorkerSessions sessions;
  private final BlockClient blockClient;
  private final RandomGenerator random;
  private final Map<Long, Usage> usages = new HashMap<>();
  private int nextBlockIndex;
  private long tickCount;

  LeaseTracker(
      Term term, WorkerSessions sessions, BlockClient blockClient, RandomGenerator random) {
    this.term = term;
    this.sessions = sessions;
    this.blockClient = blockClient;
    this.random = random;
  }

  void uploadBlock(
      long leaseId,
      MemorySegment content,
      Consumer<BlockRef> onStored,
      Consumer<Throwable> onFailure) {
    Usage usage = getUsage(term.getState().getLease(leaseId));
    usage.idleTicks = 0;
    // The term keeps the ids of different leaders apart.
    BlockId id =
        BlockId.newBuilder()
            .setScope(leaseId)
            .setSequence(term.getFirstScope())
            .setIndex(nextBlockIndex++)
            .build();
    List<WorkerInfo> candidates = new ArrayList<>(sessions.listResponsive());
    Collections.shuffle(candidates, random);
    blockClient.write(
        id,
        content,
        candidates,
        block ->
            term.proposeEntry(
                LogEntry.newBuilder()
                    .setAddLeaseBlock(
                        AddLeaseBlock.newBuilder().setLeaseId(leaseId).setBlock(block)),
                _ -> onStored.accept(block),
                onFailure),
        failure -> {
          if (!new DiskSpace(sessions, candidates).canStoreBlock(content.byteSize())) {
            usage.unwritableBytes = content.byteSize();
            usage.unwritableTick = tickCount;
          }
          onFailure.accept(failure);
        });
  }

  /**
   * Returns the free space per worker that lets the uploads on full disks continue, or 0 without
   * one. An upload's size is unknown, so it gets as much again as it has stored.
   */
  long computeRequiredFreeBytes() {
    long requiredBytes = 0;
    for (LeaseRecord lease : term.getState().listLeases()) {
      Usage usage = getUsage(lease);
      if (usage.unwritableBytes > 0 && tickCount - usage.unwritableTick < SHORTAGE_EXPIRY_TICKS) {
        long shareBytes =
            DiskSpace.sumBlockBytes(lease.getManifest())
                / Math.max(1, sessions.listResponsive().size());
        requiredBytes += DiskSpace.estimateFileBytes(usage.unwritableBytes) + shareBytes;
      }
    }
    return requiredBytes;
  }

  void readBlock(
      long leaseId,
      int entryIndex,
      Consumer<MemorySegment> onContent,
      Consumer<Throwable> onFailure) {
    LeaseRecord lease = term.getState().getLease(leaseId);
    if (entryIndex < 0 || entryIndex >= lease.getManifest().getEntriesCount()) {
      throw new StaggerException(
          ErrorCode.NOT_FOUND, "lease %d has no entry %d".formatted(leaseId, entryIndex));
    }
    Usage usage = getUsage(lease);
    usage.idleTicks = 0;
    checkReplacementKnown(lease);
    if (needsReadRecord(lease)) {
      // A download that cannot finish must not prevent the recomputation of the result.
      lease.getManifest().getEntriesList().stream()
          .filter(BlockTable::isResultEntry)
          .forEach(entry -> checkAvailable(entry.getBlock().getId()));
    }
    Consumer<MemorySegment> serve =
        content -> {
          usage.unreadEntries.clear(entryIndex);
          onContent.accept(content);
        };
    readEntry(
        lease.getManifest(),
        entryIndex,
        content -> {
          if (needsReadRecord(lease)) {
            term.proposeEntry(
                LogEntry.newBuilder().setRecordLeaseRead(leaseId),
                _ -> serve.accept(content),
                onFailure);
          } else {
            serve.accept(content);
          }
        },
        onFailure);
  }

  private void checkReplacementKnown(LeaseRecord lease) {
    ClusterState state = term.getState();
    // A lease of the latest round names no job.
    state.getJobs().listJobs().stream()
        .filter(job -> job.hasLastRound() && job.getLastRound().equals(lease.getManifest()))
        .map(job -> state.getReplacements().findReadObstacle(job.getId()))
        .filter(Objects::nonNull)
        .findAny()
        .ifPresent(obstacle -> {
          throw new StaggerException(ErrorCode.UNAVAILABLE, obstacle);
        });
  }

  /**
   * The log orders the first read of a result and its replacement, which closes the lease. So
   * either the result stays for good, or the entry fails and no block is served.
   */
  private boolean needsReadRecord(LeaseRecord lease) {
    return term.getState().findLease(lease.getId()) == null
        || RecomputeTransitions.findUnreadJob(term.getState(), lease) != null;
  }

  /** Reads one block of the retained {@code manifest} from a holder. */
  void readEntry(
      Manifest manifest,
      int entryIndex,
      Consumer<MemorySegment> onContent,
      Consumer<Throwable> onFailure) {
    BlockRef block = manifest.getEntries(entryIndex).getBlock();
    checkAvailable(block.getId());
    blockClient.read(
        block, term.getState().getBlocks().listLiveHolders(block.getId()), onContent, onFailure);
  }

  private void checkAvailable(BlockId block) {
    BlockTable blocks = term.getState().getBlocks();
    if (blocks.listLiveHolders(block).isEmpty()) {
      throw new StaggerException(
          blocks.isLost(block) ? ErrorCode.DATA_LOST : ErrorCode.UNAVAILABLE,
          blocks.describeUnavailable(block));
    }
  }

  LogEntry.Builder createCloseEntry(long leaseId, boolean exported) {
    Usage usage = usages.get(leaseId);
    boolean fullyRead = exported && usage != null && usage.unreadEntries.isEmpty();
    return LogEntry.newBuilder()
        .setCloseLease(CloseLease.newBuilder().setLeaseId(leaseId).setFullyRead(fullyRead));
  }

  void onTick() {
    tickCount++;
    List<LeaseRecord> leases = term.getState().listLeases();
    usages.keySet().retainAll(leases.stream().map(LeaseRecord::getId).toList());
    for (LeaseRecord lease : leases) {
      if (++getUsage(lease).idleTicks > IDLE_TIMEOUT_TICKS) {
        term.proposeDecision(
            "closing idle lease " + lease.getId(),
            LogEntry.newBuilder().setCloseLease(CloseLease.newBuilder().setLeaseId(lease.getId())));
      }
    }
  }

  private Usage getUsage(LeaseRecord lease) {
    return usages.computeIfAbsent(lease.getId(), _ -> new Usage(lease.getManifest()));
  }
}
