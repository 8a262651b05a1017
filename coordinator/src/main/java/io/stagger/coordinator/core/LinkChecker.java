package io.stagger.coordinator.core;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.core.term.ConditionWaiters;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.OutputCatalog;
import io.stagger.coordinator.metadata.OutputCatalog.Match;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.transport.Peer;
import io.stagger.transport.proto.LeaderMessage;
import io.stagger.transport.proto.PathResolution;
import io.stagger.transport.proto.PublishedOutput;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Asks the workers whether the link by which a record was found still leads to its output. */
final class LinkChecker {
  /** Below the response timeout of the clients. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Term term;
  private final ConditionWaiters waiters;

  /** For each request, the workers' answers. */
  private final Map<Long, Map<Peer, PathResolution>> answersByRequestId = new HashMap<>();

  private long requestCount;

  LinkChecker(Term term, ConditionWaiters waiters) {
    this.term = term;
    this.waiters = waiters;
  }

  /**
   * Fails {@code reply} unless the record may be read. It may if the link leads to no other record,
   * as on machines that have replaced those of the export.
   */
  void checkLookup(Match match, CompletableFuture<?> reply, Runnable onSuccess) {
    OutputCatalog catalog = term.getState().getOutputs().getCatalog();
    checkLink(
        match,
        answer -> catalog.getOutput(answer.getPathHash()).getGeneration() > 0,
        List.of(),
        reply,
        onSuccess);
  }

  /**
   * Fails {@code reply} unless the link leads to the record's output on some worker, and on every
   * answering host that has a part.
   */
  void checkDeletion(Match match, CompletableFuture<?> reply, Runnable onSuccess) {
    // After a deletion, a link that is the output itself leads nowhere on the hosts that were up.
    PublishedOutput output = match.output();
    checkLink(
        match,
        _ -> true,
        output.getIsDeleted() ? List.of() : output.getPartHostsList(),
        reply,
        onSuccess);
  }

  private void checkLink(
      Match match,
      Predicate<PathResolution> isConflict,
      List<String> requiredHosts,
      CompletableFuture<?> reply,
      Runnable onSuccess) {
    if (!match.isByLink()) {
      onSuccess.run();
      return;
    }
    long requestId = term.getFirstScope() + requestCount++;
    Map<Peer, PathResolution> answers = new LinkedHashMap<>();
    answersByRequestId.put(requestId, answers);
    var request = PathResolution.newBuilder().setRequestId(requestId).setLocation(match.path());
    List<WorkerRecord> workers =
        term.getState().getWorkers().listWorkers().stream().filter(WorkerRecord::getUp).toList();
    for (WorkerRecord worker : workers) {
      term.sendMessage(
          Peer.of(worker.getInfo()), LeaderMessage.newBuilder().setPathResolution(request));
    }
    BooleanSupplier isConfirmed =
        () -> {
          Map<Boolean, List<String>> hostsByMatch =
              answers.entrySet().stream()
                  .collect(
                      Collectors.partitioningBy(
                          entry -> leadsTo(entry.getKey().host(), entry.getValue(), match.output()),
                          Collectors.mapping(entry -> entry.getKey().host(), Collectors.toList())));
          return !hostsByMatch.getOrDefault(true, List.of()).isEmpty()
              && Collections.disjoint(hostsByMatch.getOrDefault(false, List.of()), requiredHosts);
        };
    waiters.waitUntil(
        () ->
            answers.size() >= workers.size()
                || (requiredHosts.isEmpty() && isConfirmed.getAsBoolean()),
        TIMEOUT,
        () -> {
          answersByRequestId.remove(requestId);
          if (answers.isEmpty()) {
            reply.completeExceptionally(
                new StaggerException(
                    ErrorCode.REFUSED,
                    "%s has a symbolic link, and no worker answers where it leads; try again, or name the output by its real path"
                        .formatted(match.path())));
          } else if (!isConfirmed.getAsBoolean()
              && answers.values().stream().anyMatch(isConflict)) {
            reply.completeExceptionally(createConflict(match));
          } else {
            onSuccess.run();
          }
        });
  }

  /** The real path may differ between machines, but the generation does not. */
  private static boolean leadsTo(String host, PathResolution answer, PublishedOutput output) {
    String hostPath = output.getRealPathsByHostMap().get(host);
    return answer.getPathHash()
            == (hostPath == null ? output.getPathHash() : OutputGenerations.hashRealPath(hostPath))
        || answer.getGeneration() == output.getGeneration();
  }

  private static StaggerException createConflict(Match match) {
    String realPath = match.output().getRealPath();
    return new StaggerException(
        ErrorCode.CONFLICT,
        "the last export to %s has written %s, but the link now leads elsewhere on the workers; name one by its real path"
            .formatted(match.path(), realPath.isEmpty() ? "an output" : realPath));
  }

  void recordAnswer(Peer sender, PathResolution answer) {
    Map<Peer, PathResolution> answers = answersByRequestId.get(answer.getRequestId());
    if (answers != null) {
      answers.put(sender, answer);
    }
  }
}
