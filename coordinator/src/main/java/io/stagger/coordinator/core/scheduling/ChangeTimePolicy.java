package io.stagger.coordinator.core.scheduling;

import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.JobStage;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.formats.location.UnmodifiedSource;
import io.stagger.transport.proto.JobSummary;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets an import finish although the inodes of its files keep changing, as under a periodic {@code
 * chmod}. After its second restart, a stage ignores the change times, and commits once two attempts
 * have read the same rows. A new leader repeats both attempts.
 */
final class ChangeTimePolicy {
  enum Verdict {
    UNCHANGED,
    NEEDS_ANOTHER_ATTEMPT,
    CHANGED
  }

  private record Pass(long attemptId, Map<String, Long> checksums) {}

  private final Term term;
  private final Map<String, Long> firstRestartedAttemptsByJob = new HashMap<>();
  private final Map<String, Pass> passesByJob = new HashMap<>();

  ChangeTimePolicy(Term term) {
    this.term = term;
  }

  void retainJobs(Collection<String> jobIds) {
    firstRestartedAttemptsByJob.keySet().retainAll(jobIds);
    passesByJob.keySet().retainAll(jobIds);
  }

  void recordAbort(JobStage stage, String reason) {
    String jobId = stage.job().getId();
    if (reason.endsWith(UnmodifiedSource.RESTART_SUFFIX)
        && firstRestartedAttemptsByJob.computeIfAbsent(jobId, _ -> stage.getAttemptId())
            != stage.getAttemptId()) {
      term.proposeDecision(
          "comparing two imports of %s, since the inodes of its files keep changing"
              .formatted(jobId),
          LogEntry.newBuilder().setIgnoreChangeTimes(jobId));
    }
  }

  /**
   * Compares the {@code summary} of a commit of {@code stage} with that of the previous attempt.
   */
  Verdict comparePass(JobStage stage, JobSummary summary) {
    Map<String, Long> checksums = summary.getInputChecksumsMap();
    if (!stage.getAssignment().getSpec().getIgnoresChangeTimes() || checksums.isEmpty()) {
      return Verdict.UNCHANGED;
    }
    Pass earlier = passesByJob.get(stage.job().getId());
    // A join follows the import, and has other inputs.
    if (earlier == null
        || earlier.attemptId() == stage.getAttemptId()
        || !earlier.checksums().keySet().equals(checksums.keySet())) {
      passesByJob.put(stage.job().getId(), new Pass(stage.getAttemptId(), checksums));
      return Verdict.NEEDS_ANOTHER_ATTEMPT;
    }
    return earlier.checksums().equals(checksums) ? Verdict.UNCHANGED : Verdict.CHANGED;
  }
}
