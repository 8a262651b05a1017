package io.stagger.coordinator.core.membership;

import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.WorkerTable;
import io.stagger.transport.AssignmentTree;
import io.stagger.transport.DeflatedMessages;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.WorkerInfo;
import java.util.List;

/** Tells workers whom the next attempt will have, so that they can connect ahead of it. */
public final class WorkerListSender {
  private static final int TICKS_PER_CHECK = 10;

  private final Term term;
  private List<WorkerInfo> previousWorkers = List.of();
  private List<WorkerInfo> sentWorkers = List.of();
  private long tickCount;

  public WorkerListSender(Term term) {
    this.term = term;
  }

  /** Sends a changed list once two checks agree. Its loss costs only connection time. */
  public void onTick() {
    if (++tickCount % TICKS_PER_CHECK != 0) {
      return;
    }
    List<WorkerInfo> workers = term.getState().getWorkers().listSchedulable();
    if (workers.equals(previousWorkers) && !workers.equals(sentWorkers)) {
      sentWorkers = workers;
      if (workers.stream().map(WorkerInfo::getHost).distinct().count() > 1) {
        List<WorkerInfo> sorted = workers.stream().sorted(WorkerTable.ATTEMPT_ORDER).toList();
        StageAssignment list = StageAssignment.newBuilder().addAllMembers(sorted).build();
        AssignmentTree.distribute(term.getNetwork(), sorted, DeflatedMessages.encodeMessage(list));
      }
    }
    previousWorkers = workers;
  }
}
