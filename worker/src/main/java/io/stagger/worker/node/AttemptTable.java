package io.stagger.worker.node;

import io.stagger.transport.Network;
import io.stagger.transport.Peer;
import io.stagger.transport.Service;
import io.stagger.transport.proto.ActiveAttempt;
import io.stagger.transport.proto.AttemptReport;
import io.stagger.transport.proto.Directive;
import io.stagger.transport.proto.HaltReport;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.transport.runtime.HeapReserve;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the attempts that run on this worker equal to those that the leader lists. */
final class AttemptTable {
  private static final Logger LOG = LoggerFactory.getLogger(AttemptTable.class);

  /** Early frames beyond this limit are dropped, and their senders retransmit them. */
  private static final long MAX_EARLY_FRAME_BYTES = 32 << 20;

  /** Leaves the processor to the export that usually follows a job. */
  private static final Duration MEMORY_RELEASE_DELAY = Duration.ofSeconds(2);

  /** Frees the memory while the client of the next job starts, and not in that job's import. */
  private static final Duration MEMORY_RELEASE_DELAY_AFTER_EXPORT = Duration.ofMillis(100);

  /** Exceeds the time for which the block store keeps the mapping of a block that it has served. */
  private static final Duration UNMAP_DELAY = Duration.ofSeconds(5);

  private record Frame(Peer sender, byte[] header, ByteBuffer payload) {}

  private final WorkerEnvironment environment;
  private final AttemptHost host;
  private final ComputeThreads computeThreads;
  private final FinishedModelCache finishedModel;
  private final Map<Long, StageAttempt> attempts = new LinkedHashMap<>();
  private final Map<String, SharedJobState> jobStates = new HashMap<>();
  private final List<AttemptReport> finalReports = new ArrayList<>();

  /** Frames that overtook their attempt's assignment. */
  private List<Frame> earlyFrames = new ArrayList<>();

  private long earlyFrameBytes;
  private Directive directive = Directive.getDefaultInstance();
  private boolean hasUnreleasedMemory;
  private long deletionCount;

  /** Encoded in advance, since an exhausted heap would not allow it. */
  private volatile byte[] encodedHaltReport = {};

  AttemptTable(WorkerEnvironment environment, AttemptHost host) {
    this.environment = environment;
    this.host = host;
    computeThreads =
        new ComputeThreads(environment.loop(), environment.computePool().getThreadCount());
    finishedModel = new FinishedModelCache(environment.loop());
    environment.store().setComputeProbe(this::defersBackgroundWrites);
  }

  /** Before the iteration starts, all workers wait for the tasks of the slowest reader. */
  private boolean defersBackgroundWrites() {
    return computeThreads.isOnlyThreadBusy()
        || (computeThreads.isAnyThreadBusy()
            && attempts.values().stream()
                .noneMatch(
                    attempt -> attempt.getAssignment().getKind() == StageKind.STAGE_KIND_ITERATE));
  }

  /** Applies the newest directive, and returns whether it ended an attempt. */
  boolean applyDirective(Directive newest) {
    boolean stateChanged = newest.getStateVersion() != directive.getStateVersion();
    directive = newest;
    List<StageAttempt> ended = attempts.values().stream().filter(this::hasEnded).toList();
    for (StageAttempt attempt : ended) {
      attempt.close();
      attempt.closeResources();
      finalReports.add(attempt.takeReport());
      attempts.remove(attempt.getAssignment().getAttemptId());
      String jobId = attempt.getAssignment().getJobId();
      Duration delay =
          attempt.getAssignment().getKind() == StageKind.STAGE_KIND_EXPORT
              ? MEMORY_RELEASE_DELAY_AFTER_EXPORT
              : MEMORY_RELEASE_DELAY;
      environment.loop().schedule(delay, () -> releaseCacheIfIdle(jobId));
    }
    encodeHaltReport();
    applyPlacementChanges();
    hasUnreleasedMemory |= jobStates.keySet().removeIf(jobId -> !isJobActive(jobId));
    if (stateChanged) {
      replayEarlyFrames();
    }
    return !ended.isEmpty();
  }

  void startAttempt(StageAssignment assignment) {
    long attemptId = assignment.getAttemptId();
    int bindingEpoch = assignment.getEarlierChangesCount();
    // A directive from before a binding would end it, so a joiner waits for one that lists it.
    boolean isCurrent =
        findBindingEpoch(attemptId).orElse(hasEnded(attemptId) ? -1 : 0) == bindingEpoch;
    if (!isCurrent || attempts.containsKey(attemptId)) {
      return;
    }
    HeapReserve.allocateReserve();
    LOG.info(
        "starting {} of job {} as attempt {}",
        assignment.getKind(),
        assignment.getJobId(),
        attemptId);
    if (assignment.getKind() == StageKind.STAGE_KIND_IMPORT) {
      releaseCache(assignment.getJobId());
    }
    discardSlowQueues(assignment);
    if (assignment.getKind() == StageKind.STAGE_KIND_ITERATE) {
      finishedModel.clear();
    }
    SharedJobState jobState =
        jobStates.computeIfAbsent(assignment.getJobId(), _ -> new SharedJobState());
    StageAttempt attempt =
        new StageAttempt(environment, host, computeThreads, assignment, jobState, finishedModel);
    attempts.put(attemptId, attempt);
    encodeHaltReport();
    attempt.start();
    applyPlacementChanges();
    replayEarlyFrames();
  }

  void onFrame(Peer sender, byte[] header, ByteBuffer payload) {
    if (header.length < AttemptLinks.PREFIX_BYTES) {
      return;
    }
    long attemptId = AttemptLinks.readAttemptId(header);
    StageAttempt attempt = attempts.get(attemptId);
    if (attempt != null) {
      attempt.onFrame(sender, header, payload);
    } else if (!hasEnded(attemptId) && earlyFrameBytes < MAX_EARLY_FRAME_BYTES) {
      earlyFrames.add(new Frame(sender, header, payload));
      earlyFrameBytes += (long) header.length + payload.remaining();
    }
  }

  void failAttempts(Throwable cause) {
    List.copyOf(attempts.values()).forEach(attempt -> attempt.failJob(cause));
  }

  /** Returns the reports of the running attempts and of those that ended since the last call. */
  List<AttemptReport> takeReports() {
    List<AttemptReport> reports = new ArrayList<>(finalReports);
    finalReports.clear();
    for (StageAttempt attempt : attempts.values()) {
      SharedJobState jobState =
          Objects.requireNonNull(jobStates.get(attempt.getAssignment().getJobId()));
      reports.add(
          attempt.takeReport().toBuilder()
              .setDeletedMappingBytes(jobState.sumDeletedMappingBytes(environment.store()))
              .build());
    }
    return reports;
  }

  byte[] getEncodedHaltReport() {
    return encodedHaltReport;
  }

  private void encodeHaltReport() {
    HaltReport.Builder report = HaltReport.newBuilder();
    attempts.keySet().forEach(attemptId -> report.putEpochsByAttempt(attemptId, 0));
    for (ActiveAttempt active : directive.getAttemptsList()) {
      report.putEpochsByAttempt(
          active.getAttemptId(), active.getBaseEpoch() + active.getChangesCount());
    }
    encodedHaltReport = report.build().toByteArray();
  }

  private void applyPlacementChanges() {
    for (ActiveAttempt active : directive.getAttemptsList()) {
      StageAttempt attempt = attempts.get(active.getAttemptId());
      if (attempt != null) {
        attempt.applyChanges(active.getBaseEpoch(), active.getChangesList());
      }
    }
  }

  private void replayEarlyFrames() {
    List<Frame> frames = earlyFrames;
    earlyFrames = new ArrayList<>();
    earlyFrameBytes = 0;
    frames.forEach(frame -> onFrame(frame.sender(), frame.header(), frame.payload()));
  }

  /** Admission gives the memory of a waiting job to earlier ones, so its cache must not stay. */
  private void releaseCacheIfIdle(String jobId) {
    if (!hasAttempt(jobId)) {
      releaseCache(jobId);
    }
  }

  private void releaseCache(String jobId) {
    hasUnreleasedMemory |= jobStates.remove(jobId) != null;
    releaseMemory();
  }

  /**
   * A deleted block keeps its disk space until its mappings are collected. That would pause a
   * running attempt, so it is left to that attempt's end.
   */
  void onBlocksDeleted() {
    long scheduledCount = ++deletionCount;
    environment
        .loop()
        .schedule(
            UNMAP_DELAY,
            () -> {
              hasUnreleasedMemory = true;
              if (scheduledCount == deletionCount && attempts.isEmpty()) {
                releaseMemory();
              }
            });
  }

  private void releaseMemory() {
    if (hasUnreleasedMemory) {
      hasUnreleasedMemory = false;
      environment.releaseMemory().run();
    }
  }

  private boolean hasEnded(StageAttempt attempt) {
    long attemptId = attempt.getAssignment().getAttemptId();
    return hasEnded(attemptId) || findBindingEpoch(attemptId).orElse(0) > attempt.getBindingEpoch();
  }

  private boolean hasEnded(long attemptId) {
    return attemptId < directive.getNextScope() && findBindingEpoch(attemptId).isEmpty();
  }

  private OptionalInt findBindingEpoch(long attemptId) {
    return directive.getAttemptsList().stream()
        .filter(active -> active.getAttemptId() == attemptId)
        .mapToInt(ActiveAttempt::getBindingEpoch)
        .findFirst();
  }

  private boolean isJobActive(String jobId) {
    return directive.getActiveJobIdsList().contains(jobId) || hasAttempt(jobId);
  }

  private boolean hasAttempt(String jobId) {
    return attempts.values().stream()
        .anyMatch(attempt -> attempt.getAssignment().getJobId().equals(jobId));
  }

  /** What an earlier attempt has queued on a slow link could take longer than the new attempt. */
  private void discardSlowQueues(StageAssignment assignment) {
    Network network = environment.network();
    List<Long> restricted = assignment.getRestrictedIncarnationsList();
    boolean isRestricted = restricted.contains(network.getLocalPeer().incarnation());
    for (WorkerInfo member : assignment.getMembersList()) {
      if (isRestricted || restricted.contains(member.getIncarnation())) {
        network.discardQueuedMessages(Peer.of(member), Service.STAGE);
        network.discardQueuedMessages(Peer.of(member), Service.STORAGE);
      }
    }
  }
}
