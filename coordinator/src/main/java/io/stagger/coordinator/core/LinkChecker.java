package io.stagger.coordinator.core;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.core.term.ConditionWaiters;
import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.metadata.OutputCatalog;
import io.stagger.coordinator.metadata.OutputCatalog.Match;
import io.stagger.transport.Peer;
import io.stagger.transport.proto.LeaderMessage;
import io.stagger.transport.proto.PathResolution;
import io.stagger.transport.proto.PublishedOutput;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Checks a record that was found by the name of a link, which may have moved since its export. The
 * record stands unless the link leads to another recorded output, and on no worker to this one.
 */
final class LinkChecker {
  /** Below the response timeout of the clients. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Term term;
  private final ConditionWaiters waiters;

  /** For each request, the path hashes that workers have answered, by incarnation. */
  private final Map<Long, Map<Long, Long>> answersByRequestId = new HashMap<>();

  private long requestCount;

  LinkChecker(Term term, ConditionWaiters waiters) {
    this.term = term;
    this.waiters = waiters;
  }

  /** Completes {@code reply} with {@code match}, or with {@code CONFLICT}. */
  void checkMatch(Match match, CompletableFuture<List<Match>> reply) {
    if (!match.isByLink()) {
      reply.complete(List.of(match));
      return;
    }
    long requestId = term.getFirstScope() + requestCount++;
    Map<Long, Long> answers = new LinkedHashMap<>();
    answersByRequestId.put(requestId, answers);
    var request = PathResolution.newBuilder().setRequestId(requestId).setLocation(match.path());
    List<WorkerInfo> workers = term.getState().getWorkers().listSchedulable();
    for (WorkerInfo worker : workers) {
      term.sendMessage(Peer.of(worker), LeaderMessage.newBuilder().setPathResolution(request));
    }
    long pathHash = match.output().getPathHash();
    waiters.waitUntil(
        () -> answers.containsValue(pathHash) || answers.size() >= workers.size(),
        TIMEOUT,
        () -> {
          answersByRequestId.remove(requestId);
          answers.values().stream()
              .filter(_ -> !answers.containsValue(pathHash))
              .map(term.getState().getOutputs().getCatalog()::getOutput)
              .filter(other -> isOtherOutput(other, match.output()))
              .findFirst()
              .ifPresentOrElse(
                  other -> reply.completeExceptionally(createError(match, other)),
                  () -> reply.complete(List.of(match)));
        });
  }

  /** Machines whose links differ can give one output a record for each real path. */
  private static boolean isOtherOutput(PublishedOutput other, PublishedOutput found) {
    return other.getGeneration() > 0
        && !OutputCatalog.listEarlierGenerations(found).contains(other.getGeneration());
  }

  private static StaggerException createError(Match match, PublishedOutput other) {
    return new StaggerException(
        ErrorCode.CONFLICT,
        "%s leads to the output %s on the workers, but its last export has written %s; name one by its real path"
            .formatted(
                match.path(),
                other.getRealPath().isEmpty() ? other.getLocation() : other.getRealPath(),
                match.output().getRealPath().isEmpty()
                    ? "another output"
                    : match.output().getRealPath()));
  }

  void recordAnswer(Peer sender, PathResolution answer) {
    Map<Long, Long> answers = answersByRequestId.get(answer.getRequestId());
    if (answers != null) {
      answers.put(sender.incarnation(), answer.getPathHash());
    }
  }
}
