package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.JobRecord;
import io.stagger.coordinator.proto.ScopeRange;
import io.stagger.formats.output.ExportOptions;
import io.stagger.transport.proto.StageAssignment;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Gives the attempts of an export on the workers generations from a range that its submission has
 * reserved. An export that resumes from a backup then stays below those of the lost history. See
 * journal/bugs/restored-export-generation.md.
 */
final class ReservedGenerations {
  /** In microseconds of the id counter, which must not outrun the wall clock. */
  private static final int RANGE_LENGTH = 100_000;

  private static final int MAX_STEP = 5_000;

  /** A step is at most this fraction of the remaining range, which thus outlasts many terms. */
  private static final int MIN_STEP_COUNT = 10;

  private ReservedGenerations() {}

  static void reserveRange(JobRecord.Builder job, ClusterState state) {
    if (lacksRange(job)) {
      long rangeStart = state.allocateScopes(RANGE_LENGTH);
      setRange(job, rangeStart, rangeStart + RANGE_LENGTH, state);
    }
  }

  /**
   * Gives an export of an earlier release the unused ids directly after those of that release. They
   * are below all ids of this release in every history, since each term starts from the clock.
   */
  static void reserveMissingRange(JobRecord.Builder job, ClusterState state) {
    if (lacksRange(job)) {
      long jobScope = JobTable.parseScope(job.build());
      long rangeStart =
          state.listScopeRanges().stream()
              .mapToLong(ScopeRange::getNextScope)
              .filter(scope -> scope > jobScope)
              .min()
              .orElseThrow();
      setRange(job, rangeStart, state.getNextScope(), state);
    }
  }

  private static boolean lacksRange(JobRecord.Builder job) {
    return job.getGenerationLimit() == 0
        && ExportOptions.parse(job.getSpec().getExport().getOptionsMap()).onWorkers();
  }

  private static void setRange(JobRecord.Builder job, long start, long limit, ClusterState state) {
    job.setLastGeneration(start)
        .setGenerationLimit(limit)
        .addAllGenerationHosts(state.getWorkers().listHosts().stream().sorted().toList());
  }

  /** Leaves {@code assignment} unchanged if {@code job} has no range, or has exhausted it. */
  static void assignGeneration(
      JobRecord.Builder job, StageAssignment.Builder assignment, ClusterState state) {
    // Each restore starts a term, whose arbitrary first step separates its attempts from those of
    // the other histories that continue the backup.
    boolean isFirstOfTerm =
        assignment.getIsFromEarlierTerm()
            && job.getGenerationAttemptId() < state.listScopeRanges().getLast().getFirstScope();
    long remainingCount = job.getGenerationLimit() - job.getLastGeneration();
    long maxStep = Math.clamp(remainingCount / MIN_STEP_COUNT, 1, MAX_STEP);
    long step = 1 + (isFirstOfTerm ? assignment.getAttemptId() % maxStep : 0);
    long generation = findMemberGeneration(job, assignment, job.getLastGeneration() + step);
    if (generation < job.getGenerationLimit()) {
      job.setLastGeneration(generation).setGenerationAttemptId(assignment.getAttemptId());
      assignment.setReservedGeneration(generation);
    } else {
      job.setLastGeneration(job.getGenerationLimit());
    }
  }

  /**
   * Makes the later attempts of {@code job} continue directly above {@code generation}, and so
   * below the exports that were submitted after its own. They use their ids from {@code nextScope}
   * on.
   */
  static JobRecord.Builder skipGenerations(JobRecord.Builder job, long generation, long nextScope) {
    // The minimum prevents an overflow, since a generation from a disk may have any value.
    return job.setLastGeneration(Math.min(generation, nextScope))
        .setGenerationLimit(nextScope)
        .clearGenerationAttemptId();
  }

  /**
   * Returns the first generation from {@code minimum} that belongs to a member's host, if any does.
   * Attempts of two histories on disjoint hosts cannot observe each other, and differ this way.
   */
  private static long findMemberGeneration(
      JobRecord.Builder job, StageAssignment.Builder assignment, long minimum) {
    Set<String> memberHosts = new HashSet<>();
    assignment.getMembersList().forEach(member -> memberHosts.add(member.getHost()));
    int hostCount = job.getGenerationHostsCount();
    return LongStream.range(minimum, minimum + hostCount)
        .filter(generation ->
            memberHosts.contains(job.getGenerationHosts(Math.floorMod(generation, hostCount))))
        .findFirst()
        .orElse(minimum);
  }

  static long getGeneration(JobStage stage) {
    long reserved = stage.getAssignment().getReservedGeneration();
    return reserved > 0 ? reserved : stage.getAttemptId();
  }
}
