package io.stagger.coordinator.core;

import io.stagger.coordinator.core.term.ConditionWaiters;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.OutputCatalog;
import io.stagger.transport.Peer;
import io.stagger.transport.proto.DirectoryDeletion;
import io.stagger.transport.proto.DirectoryReport;
import io.stagger.transport.proto.LeaderMessage;
import io.stagger.transport.proto.PublishedOutput;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Removes the directories of a deleted record. A worker first reports that it has the directory,
 * and gets the confirmation only while the client still waits. So no worker deletes a directory
 * that was not at the path during the request, however long the worker is down or paused.
 */
final class OutputDeleter {
  /** Below the response timeout of the clients. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private record Deletion(
      PublishedOutput output,
      DirectoryDeletion request,
      Map<Long, DirectoryReport.State> statesByIncarnation) {}

  private final Term term;
  private final ConditionWaiters waiters;
  private final Map<Long, Deletion> deletionsById = new LinkedHashMap<>();
  private long requestCount;

  OutputDeleter(Term term, ConditionWaiters waiters) {
    this.term = term;
    this.waiters = waiters;
  }

  /**
   * Passes the hosts that may still have a directory at the path of {@code match} to {@code onEnd}.
   */
  void deleteDirectories(OutputCatalog.Match match, Consumer<List<String>> onEnd) {
    PublishedOutput output = match.output();
    long requestId = term.getFirstScope() + requestCount++;
    var deletion =
        new Deletion(
            output,
            DirectoryDeletion.newBuilder()
                .setRequestId(requestId)
                .setLocation(match.path())
                .setPathHash(output.getPathHash())
                .addGenerations(output.getGeneration())
                .addAllGenerations(OutputCatalog.listEarlierGenerations(output))
                .build(),
            new HashMap<>());
    deletionsById.put(requestId, deletion);
    sendRequests(deletion);
    waiters.waitUntil(
        () -> listPendingWorkers(deletion).isEmpty(),
        TIMEOUT,
        () -> {
          deletionsById.remove(requestId);
          onEnd.accept(listRemainingHosts(deletion));
        });
  }

  void onTick() {
    deletionsById.values().forEach(this::sendRequests);
  }

  void recordReport(Peer sender, DirectoryReport report) {
    Deletion deletion = deletionsById.get(report.getRequestId());
    if (deletion != null) {
      deletion.statesByIncarnation().put(sender.incarnation(), report.getState());
      if (report.getState() == DirectoryReport.State.STATE_FOUND) {
        sendRequest(deletion, sender);
      }
    }
  }

  private void sendRequests(Deletion deletion) {
    listPendingWorkers(deletion).forEach(worker -> sendRequest(deletion, Peer.of(worker)));
  }

  private void sendRequest(Deletion deletion, Peer worker) {
    boolean isConfirmed = deletion.statesByIncarnation().containsKey(worker.incarnation());
    PublishedOutput output = deletion.output();
    DirectoryDeletion.Builder request =
        deletion.request().toBuilder()
            .setIsConfirmed(isConfirmed)
            .addRecordPaths(output.getLocation());
    String realPath = output.getRealPathsByHostOrDefault(worker.host(), output.getRealPath());
    if (!realPath.isEmpty()) {
      request.addRecordPaths(realPath);
    }
    term.sendMessage(worker, LeaderMessage.newBuilder().setDirectoryDeletion(request));
  }

  private List<WorkerInfo> listPendingWorkers(Deletion deletion) {
    return listUpWorkers().stream()
        .filter(worker -> getState(deletion, worker) == DirectoryReport.State.STATE_FOUND)
        .toList();
  }

  private List<String> listRemainingHosts(Deletion deletion) {
    Set<String> hosts = new TreeSet<>(term.getState().getWorkers().listHosts());
    List<WorkerInfo> workers = listUpWorkers();
    workers.forEach(worker -> hosts.remove(worker.getHost()));
    workers.stream()
        .filter(worker -> getState(deletion, worker) != DirectoryReport.State.STATE_ABSENT)
        .forEach(worker -> hosts.add(worker.getHost()));
    return List.copyOf(hosts);
  }

  private List<WorkerInfo> listUpWorkers() {
    return term.getState().getWorkers().listWorkers().stream()
        .filter(worker -> worker.getUp())
        .map(worker -> worker.getInfo())
        .toList();
  }

  private static DirectoryReport.State getState(Deletion deletion, WorkerInfo worker) {
    return deletion
        .statesByIncarnation()
        .getOrDefault(worker.getIncarnation(), DirectoryReport.State.STATE_FOUND);
  }
}
