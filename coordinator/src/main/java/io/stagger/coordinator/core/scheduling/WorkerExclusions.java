package io.stagger.coordinator.core.scheduling;

import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.SetExclusion;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.transport.proto.WorkerInfo;
import java.util.Collection;
import java.util.List;

/**
 * Marks workers that stay up and serve their blocks, but that every job does without if {@link
 * ExclusionPolicy} allows it. A mark is in the metadata, and ends with its incarnation.
 */
public final class WorkerExclusions {
  private final Term term;

  public WorkerExclusions(Term term) {
    this.term = term;
  }

  /** Has no effect on workers that are excluded already. {@code reason} must not be empty. */
  public void excludeWorkers(Collection<WorkerInfo> workers, String reason) {
    proposeReason(workers, reason, "excluding %s: ");
  }

  public void readmitWorkers(Collection<WorkerInfo> workers) {
    proposeReason(workers, "", "readmitting %s");
  }

  public List<WorkerInfo> listExcluded() {
    return term.getState().getWorkers().listWorkers().stream()
        .filter(worker -> !worker.getExclusionReason().isEmpty())
        .map(WorkerRecord::getInfo)
        .toList();
  }

  private void proposeReason(Collection<WorkerInfo> workers, String reason, String format) {
    List<WorkerInfo> changed =
        workers.stream()
            .filter(worker -> {
              WorkerRecord record =
                  term.getState().getWorkers().findIncarnation(worker.getIncarnation());
              return record != null && record.getExclusionReason().isEmpty() != reason.isEmpty();
            })
            .toList();
    if (!changed.isEmpty()) {
      SetExclusion.Builder command = SetExclusion.newBuilder().setReason(reason);
      changed.forEach(worker -> command.addIncarnations(worker.getIncarnation()));
      term.proposeDecision(
          format.formatted(changed.stream().map(WorkerInfo::getNodeId).toList()) + reason,
          LogEntry.newBuilder().setSetExclusion(command));
    }
  }
}
