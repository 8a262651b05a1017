package io.stagger.coordinator.raft;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.core.term.ReplicatedLog;
import io.stagger.transport.runtime.EventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.exceptions.ResourceUnavailableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicated log of one coordinator. Start and close it outside the event loop. */
public final class RatisLog implements ReplicatedLog, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(RatisLog.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration HEALTH_CHECK_INTERVAL = Duration.ofMillis(500);

  private final RaftSettings settings;
  private final EventLoop eventLoop;
  private final RaftDirectory directory;
  private final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();
  private final CompletableFuture<StateMachine> stateMachine = new CompletableFuture<>();
  private final CompletableFuture<byte[]> initialState = new CompletableFuture<>();

  /**
   * Submits requests in order, on a thread that ends when idle. A submission waits for a Ratis
   * thread, so on the event loop a burst of them would keep entries from being applied.
   */
  private final Executor submitter =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("raft-submitter").factory());

  private volatile @Nullable RaftMember member;

  /** The term in which the state machine was told that it leads, or 0. Set on the event loop. */
  private volatile long announcedTerm;

  /** Locks the data directory. */
  public RatisLog(RaftSettings settings, EventLoop eventLoop) throws IOException {
    this.settings = settings;
    this.eventLoop = eventLoop;
    directory = new RaftDirectory(settings.directory());
  }

  /** Marks {@code dataDirectory} as a founding member of a new cluster. */
  public static void format(Path dataDirectory, String nodeId) throws IOException {
    try (var directory = new RaftDirectory(dataDirectory)) {
      if (directory.readIdentity().isPresent()) {
        throw new StaggerException(
            ErrorCode.CONFLICT, "data directory %s is already formatted".formatted(dataDirectory));
      }
      directory.writeIdentity(new PeerIdentity(nodeId));
    }
  }

  /** May be called while another thread is in {@link #start}, which shortens start-up. */
  public void setStateMachine(StateMachine machine) {
    eventLoop.execute(() -> {
      if (!settings.isSoleMember()) {
        initialState.complete(machine.takeSnapshot());
      }
      stateMachine.complete(machine);
      announceRole();
    });
  }

  /**
   * Loads the log and opens the port, and may wait for {@link #setStateMachine}. Catching up and
   * elections continue in the background.
   */
  public synchronized void start() throws IOException {
    startMember();
    eventLoop.execute(this::checkHealth);
  }

  private void startMember() throws IOException {
    RaftMember started =
        new MemberStarter(
                settings,
                directory,
                this::invokeStateMachine,
                initialState::join,
                () -> eventLoop.execute(this::announceRole),
                termination::completeExceptionally)
            .selectAndStartMember();
    member = started;
    if (!settings.isSoleMember()) {
      started.loadHistory();
      Thread.ofPlatform().daemon().name("raft-recovery").start(() -> recoverMember(started));
    }
  }

  /** Completes after {@link #close}, or exceptionally once this member can no longer take part. */
  public CompletableFuture<@Nullable Void> getTermination() {
    return termination;
  }

  /** Asks a leader to step down, and returns whether this member leads. It never blocks. */
  public boolean stepDown() {
    RaftMember current = member;
    if (current == null || announcedTerm == 0) {
      return false;
    }
    Thread.ofPlatform().daemon().name("raft-step-down").start(current::stepDown);
    return true;
  }

  /** Thread-safe. */
  public RaftStatus getStatus() {
    RaftMember current = findRunningMember();
    return current == null
        ? new RaftStatus(false, false, null, 0, 0)
        : current.getStatus(announcedTerm != 0);
  }

  @Override
  public Set<Long> listDeclaredRestores() {
    return directory.getRestoreMarkers().getKnownIds();
  }

  @Override
  public void appendEntry(byte[] entry, Consumer<byte[]> onApplied, Consumer<Throwable> onFailure) {
    if (entry.length > RatisProperties.MAX_ENTRY_BYTES) {
      rejectRequest(
          ErrorCode.REFUSED,
          "a log entry of %d bytes exceeds the limit of %d"
              .formatted(entry.length, RatisProperties.MAX_ENTRY_BYTES),
          onFailure);
      return;
    }
    // A deposed leader fails its pending entries, although its successor may still commit them.
    submitRequest(
        RaftClientRequest.writeRequestType(),
        entry,
        ErrorCode.OUTCOME_UNKNOWN,
        onApplied,
        onFailure);
  }

  @Override
  public void awaitCurrentState(Runnable onCurrent, Consumer<Throwable> onFailure) {
    submitRequest(
        RaftClientRequest.readRequestType(),
        new byte[0],
        ErrorCode.UNAVAILABLE,
        _ -> onCurrent.run(),
        onFailure);
  }

  private void submitRequest(
      RaftClientRequest.Type type,
      byte[] content,
      ErrorCode failureCode,
      Consumer<byte[]> onReply,
      Consumer<Throwable> onFailure) {
    RaftMember current = member;
    long term = announcedTerm;
    if (current == null || term == 0 || getLeaderTerm() != term) {
      rejectRequest(
          ErrorCode.UNAVAILABLE,
          "coordinator %s is not the leader".formatted(settings.nodeId()),
          onFailure);
      return;
    }
    CompletableFuture<?> precondition =
        type.isReadOnly()
            ? current
                .confirmLeadership()
                .orTimeout(REQUEST_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            : CompletableFuture.completedFuture(null);
    // A request that has waited must not run in a later term.
    var _ =
        precondition
            .thenComposeAsync(
                _ ->
                    getLeaderTerm() == term
                        ? current.submitRequest(type, content)
                        : CompletableFuture.failedFuture(
                            new IOException("term %d has ended".formatted(term))),
                submitter)
            .orTimeout(REQUEST_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .whenComplete((reply, failure) -> {
              if (failure == null && reply.isSuccess()) {
                eventLoop.execute(
                    () -> onReply.accept(reply.getMessage().getContent().toByteArray()));
                return;
              }
              StaggerException exception =
                  describeFailure(
                      settings.nodeId(),
                      failureCode,
                      failure == null ? reply.getException() : failure);
              eventLoop.execute(() -> onFailure.accept(exception));
            });
  }

  static StaggerException describeFailure(
      String nodeId, ErrorCode failureCode, @Nullable Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      // Ratis applies this limit before it appends the entry.
      if (cause instanceof ResourceUnavailableException) {
        return new StaggerException(
            ErrorCode.UNAVAILABLE,
            "coordinator %s has too many pending log entries".formatted(nodeId),
            failure);
      }
      if (cause instanceof TimeoutException) {
        return new StaggerException(
            failureCode,
            "coordinator %s got no reply from its log within %d s"
                .formatted(nodeId, REQUEST_TIMEOUT.toSeconds()),
            failure);
      }
    }
    return new StaggerException(
        failureCode, "coordinator %s lost its majority".formatted(nodeId), failure);
  }

  private void rejectRequest(ErrorCode code, String message, Consumer<Throwable> onFailure) {
    eventLoop.execute(() -> onFailure.accept(new StaggerException(code, message)));
  }

  private void recoverMember(RaftMember started) {
    try {
      if (new MemberRecovery(settings, directory, started).runUntilDiscarded()) {
        replaceDiscardedMember(started);
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      termination.completeExceptionally(e);
    }
  }

  private synchronized void replaceDiscardedMember(RaftMember discarded) throws IOException {
    if (termination.isDone()) {
      return;
    }
    member = null;
    // Once this call has run, the event loop no longer uses the discarded member.
    invokeStateMachine(Function.identity());
    discarded.close();
    LOG.warn(
        "A majority of the coordinators continues another history, as after a restore."
            + " Moved this log to {}, and starting as a replacement",
        directory.archiveStorage());
    StateMachineAdapter.Invoker invoker = this::invokeStateMachine;
    invoker.restoreSnapshot(initialState.join());
    startMember();
  }

  /** The state machine must learn that it was deposed before it sees its successor's entries. */
  private <T> T invokeStateMachine(Function<StateMachine, T> call) {
    return stateMachine
        .thenApplyAsync(
            machine -> {
              announceRole();
              return call.apply(machine);
            },
            eventLoop)
        .join();
  }

  /** Ratis reports role changes from several threads in no fixed order, so this reads the role. */
  private void announceRole() {
    long term = getLeaderTerm();
    if (stateMachine.state() != Future.State.SUCCESS || term == announcedTerm) {
      return;
    }
    StateMachine machine = stateMachine.join();
    if (announcedTerm != 0) {
      LOG.info("Coordinator {} no longer leads term {}", settings.nodeId(), announcedTerm);
      announcedTerm = 0;
      machine.onLeadershipLost();
    }
    if (term != 0) {
      LOG.info("Coordinator {} leads term {}", settings.nodeId(), term);
      announcedTerm = term;
      machine.onLeadershipGained(term);
    }
  }

  private long getLeaderTerm() {
    RaftMember current = findRunningMember();
    return current == null ? 0 : current.getLeaderTerm();
  }

  private @Nullable RaftMember findRunningMember() {
    RaftMember current = member;
    return current == null || termination.isDone() || !current.isAlive() ? null : current;
  }

  /** Ratis closes a server after some errors without calling its state machine. */
  private void checkHealth() {
    RaftMember current = member;
    if (current != null && !current.isAlive()) {
      termination.completeExceptionally(
          new IOException("the Raft server has stopped; see the log"));
    }
    announceRole();
    if (!termination.isDone()) {
      deleteRecordedMarkers();
      eventLoop.schedule(HEALTH_CHECK_INTERVAL, this::checkHealth);
    }
  }

  private void deleteRecordedMarkers() {
    RestoreMarkers markers = directory.getRestoreMarkers();
    for (long id : markers.getMarkerIds()) {
      if (stateMachine.state() == Future.State.SUCCESS
          && stateMachine.join().hasRecordedRestore(id)) {
        try {
          markers.deleteMarker(id);
        } catch (IOException e) {
          LOG.warn("Cannot delete the marker of a recorded restore: {}", e.toString());
        }
      }
    }
  }

  /** Call it before the event loop stops. */
  @Override
  public void close() throws IOException {
    termination.complete(null);
    stateMachine.cancel(false);
    initialState.cancel(false);
    closeMember();
  }

  /** Waits for a start that is in progress. */
  private synchronized void closeMember() throws IOException {
    RaftMember current = member;
    try (directory) {
      if (current != null) {
        current.close();
      }
    }
  }
}
