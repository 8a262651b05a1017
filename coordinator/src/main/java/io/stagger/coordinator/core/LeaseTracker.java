package io.stagger.coordinator.core;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.BlockTable;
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
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Transfers the blocks of clients that cannot share files with workers, and expires idle leases.
 */
final class LeaseTracker {
  private static final long IDLE_TIMEOUT_TICKS =
      Duration.ofMinutes(10).dividedBy(Term.TICK_INTERVAL);

  private static final class Usage {
    private final BitSet unreadEntries = new BitSet();
    private long idleTicks;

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
    getUsage(term.getState().getLease(leaseId)).idleTicks = 0;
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
        onFailure);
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
    readEntry(
        lease.getManifest(),
        entryIndex,
        content -> {
          usage.unreadEntries.clear(entryIndex);
          onContent.accept(content);
        },
        onFailure);
  }

  /** Reads one block of the retained {@code manifest} from a holder. */
  void readEntry(
      Manifest manifest,
      int entryIndex,
      Consumer<MemorySegment> onContent,
      Consumer<Throwable> onFailure) {
    BlockTable blocks = term.getState().getBlocks();
    BlockId block = manifest.getEntries(entryIndex).getBlock().getId();
    if (blocks.listLiveHolders(block).isEmpty()) {
      throw new StaggerException(
          blocks.isLost(block) ? ErrorCode.DATA_LOST : ErrorCode.UNAVAILABLE,
          blocks.describeUnavailable(block));
    }
    blockClient.read(
        manifest.getEntries(entryIndex).getBlock(),
        blocks.listLiveHolders(block),
        onContent,
        onFailure);
  }

  LogEntry.Builder createCloseEntry(long leaseId, boolean exported) {
    Usage usage = usages.get(leaseId);
    boolean fullyRead = exported && usage != null && usage.unreadEntries.isEmpty();
    return LogEntry.newBuilder()
        .setCloseLease(CloseLease.newBuilder().setLeaseId(leaseId).setFullyRead(fullyRead));
  }

  void onTick() {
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
