package io.stagger.coordinator.metadata;

import io.stagger.coordinator.proto.JobRecord;
import io.stagger.formats.output.ExportOptions;
import io.stagger.transport.proto.StageAssignment;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Gives the attempts of an export on the workers generations from a range that its submission has
 * reserved. An export that resumes from a backup then stays below those of the lost history. See
 * journal/restored-export-generation.md.
 */
final class ReservedGenerations {
  /** In microseconds of the id counter, which must not outrun the wall clock. */
  private static final int RANGE_LENGTH = 100_000;

  private static final int MAX_STEP = 5_000;

  private ReservedGenerations() {}

  static void reserveRange(JobRecord.Builder job, ClusterState state) {
    if (ExportOptions.parse(job.getSpec().getExport().getOptionsMap()).onWorkers()) {
      long rangeStart = state.allocateScopes(RANGE_LENGTH);
      job.setLastGeneration(rangeStart).setGenerationLimit(rangeStart + RANGE_LENGTH);
      state.getWorkers().listWorkers().stream()
          .map(worker -> worker.getInfo().getHost())
          .distinct()
          .sorted()
          .forEach(job::addGenerationHosts);
    }
  }

  /** Leaves {@code assignment} unchanged if {@code job} has no range, or has exhausted it. */
  static void assignGeneration(JobRecord.Builder job, StageAssignment.Builder assignment) {
    // The arbitrary step separates the attempts of two histories that continue one backup.
    long step = 1 + (assignment.getIsFromEarlierTerm() ? assignment.getAttemptId() % MAX_STEP : 0);
    long generation = findMemberGeneration(job, assignment, job.getLastGeneration() + step);
    if (generation < job.getGenerationLimit()) {
      job.setLastGeneration(generation);
      assignment.setReservedGeneration(generation);
    } else {
      job.clearLastGeneration().clearGenerationLimit();
    }
  }

  /**
   * Makes the later attempts of {@code job} continue directly above {@code generation}, and so
   * below the exports that were submitted after its own. They use their ids from {@code nextScope}
   * on.
   */
  static JobRecord.Builder skipGenerations(JobRecord.Builder job, long generation, long nextScope) {
    // The minimum prevents an overflow, since a generation from a disk may have any value.
    return job.setLastGeneration(Math.min(generation, nextScope)).setGenerationLimit(nextScope);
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
