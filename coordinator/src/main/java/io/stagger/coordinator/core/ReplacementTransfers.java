package io.stagger.coordinator.core;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.coordinator.core.membership.WorkerSessions;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.ReplacementTable;
import io.stagger.coordinator.proto.AdoptReplacement;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.ReplacementRecord;
import io.stagger.coordinator.proto.ReplacementRecord.Phase;
import io.stagger.storage.BlockClient;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.WorkerInfo;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the manifest blocks of the {@link ReplacementTable}, and reads them after a restore. */
final class ReplacementTransfers {
  private static final Logger LOG = LoggerFactory.getLogger(ReplacementTransfers.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final Term term;
  private final WorkerSessions sessions;
  private final BlockClient blockClient;
  private final RandomGenerator random;
  private final ReplacementTable replacements;
  private final Set<Long> transferringScopes = new HashSet<>();

  ReplacementTransfers(
      Term term, WorkerSessions sessions, BlockClient blockClient, RandomGenerator random) {
    this.term = term;
    this.sessions = sessions;
    this.blockClient = blockClient;
    this.random = random;
    replacements = term.getState().getReplacements();
  }

  void startTransfers() {
    for (ReplacementRecord record : replacements.listRecords()) {
      List<WorkerInfo> holders =
          record.getPhase() == Phase.PHASE_UNSTORED
              ? List.of()
              : term.getState()
                  .getBlocks()
                  .listLiveHolders(ReplacementTable.getManifestBlock(record));
      if (record.getPhase() == Phase.PHASE_REPORTED) {
        if (!holders.isEmpty() && transferringScopes.add(record.getScope())) {
          readManifest(record, holders);
        }
      } else if (holders.isEmpty()
          && replacements.findResult(record.getJobId()) != null
          && transferringScopes.add(record.getScope())) {
        writeManifest(record);
      }
    }
  }

  private void writeManifest(ReplacementRecord record) {
    Manifest result = Objects.requireNonNull(replacements.findResult(record.getJobId()));
    MemorySegment content = MemorySegment.ofArray(result.toByteArray());
    List<WorkerInfo> candidates = new ArrayList<>(sessions.listResponsive());
    Collections.shuffle(candidates, random);
    blockClient.write(
        ReplacementTable.createManifestBlockId(record, content),
        content,
        candidates,
        block -> proposeOutcome(record, LogEntry.newBuilder().setRecordManifestBlock(block)),
        cause -> scheduleRetry(record, cause));
  }

  private void readManifest(ReplacementRecord record, List<WorkerInfo> holders) {
    BlockRef block = ReplacementTable.getManifestBlock(record);
    blockClient.read(
        block,
        holders,
        content -> {
          try {
            AdoptReplacement.Builder adoption =
                AdoptReplacement.newBuilder()
                    .setBlock(block.getId())
                    .setResult(Manifest.parseFrom(content.toArray(ValueLayout.JAVA_BYTE)));
            proposeOutcome(record, LogEntry.newBuilder().setAdoptReplacement(adoption));
          } catch (InvalidProtocolBufferException e) {
            scheduleRetry(record, e);
          }
        },
        cause -> scheduleRetry(record, cause));
  }

  private void proposeOutcome(ReplacementRecord record, LogEntry.Builder entry) {
    term.proposeEntry(
        entry,
        _ -> transferringScopes.remove(record.getScope()),
        cause -> scheduleRetry(record, cause));
  }

  private void scheduleRetry(ReplacementRecord record, Throwable cause) {
    LOG.warn("cannot transfer the manifest of {}: {}", record.getJobId(), cause.toString());
    term.getLoop().schedule(RETRY_DELAY, () -> transferringScopes.remove(record.getScope()));
  }
}
