package io.stagger.worker.export;

import io.stagger.worker.export.proto.ExportMessage;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.stage.WorkQueue;
import java.util.List;

/**
 * The peers and messages of a {@link WorkQueue} in which a task's second candidate may steal it.
 */
record TaskStealing(Channel<ExportMessage> channel, int worker)
    implements WorkQueue.Peers<ExportTask> {
  WorkQueue<ExportTask> createQueue(List<ExportTask> tasks, int threadCount) {
    List<ExportTask> ownTasks = selectTasks(tasks, 0);
    return new WorkQueue<>(
        ownTasks,
        listCandidates(ownTasks, 1),
        listCandidates(selectTasks(tasks, 1), 0),
        threadCount,
        this);
  }

  private List<ExportTask> selectTasks(List<ExportTask> tasks, int candidateIndex) {
    return tasks.stream()
        .filter(task -> task.candidates().indexOf(worker) == candidateIndex)
        .toList();
  }

  private static int[] listCandidates(List<ExportTask> tasks, int candidateIndex) {
    return tasks.stream()
        .flatMap(task -> task.candidates().stream().skip(candidateIndex).limit(1))
        .mapToInt(Integer::intValue)
        .distinct()
        .toArray();
  }

  @Override
  public boolean canRunTask(int peer, ExportTask task) {
    return task.candidates().contains(peer);
  }

  @Override
  public void sendRequest(int peer) {
    channel.send(
        peer, ExportMessage.newBuilder().setKind(ExportMessage.Kind.KIND_STEAL_REQUEST).build());
  }

  @Override
  public void sendGrant(int peer, List<ExportTask> tasks) {
    ExportMessage.Builder grant =
        ExportMessage.newBuilder().setKind(ExportMessage.Kind.KIND_STEAL_GRANT);
    tasks.forEach(task -> grant.addGrantedTasks(task.index()));
    channel.send(peer, grant.build());
  }

  @Override
  public void sendDrained(int peer) {
    channel.send(peer, ExportMessage.newBuilder().setKind(ExportMessage.Kind.KIND_DRAINED).build());
  }
}
