package io.stagger.coordinator.raft;

import io.stagger.coordinator.core.term.ReplicatedLog;
import io.stagger.files.FileOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** Runs the state machine on the event loop for Ratis, and stores its snapshots. */
final class StateMachineAdapter extends BaseStateMachine {
  /** What the adapter needs from its member. Called on Ratis threads. */
  interface Listener {
    void onLeaderReady();

    void onStepDown();

    void onConfigurationStored();

    void onFailure(Throwable cause);

    /** Makes the log's file names and its commit marker durable, before an entry takes effect. */
    void recordCommit(long index) throws IOException;
  }

  /** Runs a call on the event loop, and blocks the calling thread until it has returned. */
  interface Invoker {
    byte[] invoke(Function<ReplicatedLog.StateMachine, byte[]> call);

    default void restoreSnapshot(byte[] snapshot) {
      invoke(machine -> {
        machine.restoreSnapshot(snapshot);
        return snapshot;
      });
    }
  }

  private record SnapshotCopy(TermIndex lastEntry, ByteString content) {}

  private final SimpleStateMachineStorage snapshots = new SimpleStateMachineStorage();
  private final Invoker invoker;
  private final Listener listener;
  private volatile @Nullable SnapshotCopy latestCopy;

  StateMachineAdapter(Invoker invoker, Listener listener) {
    this.invoker = invoker;
    this.listener = listener;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage)
      throws IOException {
    super.initialize(server, groupId, storage);
    snapshots.init(storage);
    reinitialize();
  }

  @Override
  public void pause() {
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  /** Loads the latest snapshot: at start, and after the leader has installed one. */
  @Override
  public void reinitialize() throws IOException {
    SingleFileSnapshotInfo snapshot = snapshots.loadLatestSnapshot();
    if (snapshot != null) {
      Path file = snapshot.getFile().getPath();
      byte[] content = Files.readAllBytes(file);
      if (!computeDigest(content).equals(snapshot.getFile().getFileDigest())) {
        throw new IOException("snapshot %s does not match its checksum".formatted(file));
      }
      // Ratis syncs neither an installed snapshot nor the rename of its directory.
      FileOperations.syncPath(file);
      FileOperations.syncPath(file.resolveSibling("."));
      FileOperations.syncPath(file.resolveSibling(".."));
      invoker.restoreSnapshot(content);
      latestCopy = new SnapshotCopy(snapshot.getTermIndex(), ByteString.copyFrom(content));
      setLastAppliedTermIndex(snapshot.getTermIndex());
    } else {
      checkNoSnapshotExists();
    }
    getLifeCycle().transition(LifeCycle.State.STARTING);
    getLifeCycle().transition(LifeCycle.State.RUNNING);
  }

  /**
   * Ratis reports no snapshot if any checksum file is malformed. Without its snapshot, a member
   * whose log is purged applies nothing, but can still win an election.
   */
  private void checkNoSnapshotExists() throws IOException {
    Path directory = snapshots.getSnapshotFile(0, 0).toPath().resolveSibling(".");
    try (Stream<Path> files = Files.list(directory)) {
      if (files.anyMatch(file -> file.toFile().getName().matches("snapshot\\.\\d+_\\d+"))) {
        throw new IOException("a snapshot checksum file in %s is unreadable".formatted(directory));
      }
    }
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return snapshots;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    byte[] content = entry.getStateMachineLogEntry().getLogData().toByteArray();
    byte[] reply;
    try {
      listener.recordCommit(entry.getIndex());
      reply = invoker.invoke(machine -> machine.applyEntry(content));
    } catch (IOException | RuntimeException e) {
      // Ratis would skip the entry after a failed future. A thrown exception stops the member.
      listener.onFailure(e);
      throw new UncheckedIOException(new IOException("cannot apply entry " + entry.getIndex(), e));
    }
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(Message.valueOf(ByteString.copyFrom(reply)));
  }

  /**
   * Runs on the thread that applies entries, so the state matches the applied index and cannot
   * change. That thread also encodes it, while the event loop goes on serving workers and reads.
   */
  @Override
  public long takeSnapshot() throws IOException {
    TermIndex applied = getLastAppliedTermIndex();
    var machine = new CompletableFuture<ReplicatedLog.StateMachine>();
    invoker.invoke(current -> {
      machine.complete(current);
      return new byte[0];
    });
    byte[] content = machine.join().takeSnapshot();
    Path file = snapshots.getSnapshotFile(applied.getTerm(), applied.getIndex()).toPath();
    MD5Hash digest = computeDigest(content);
    try {
      // The checksum is durable first, so that a snapshot never exists without it.
      MD5FileUtil.saveMD5File(file.toFile(), digest);
      FileOperations.syncPath(file.resolveSibling("."));
      FileOperations.writeAtomically(file, content);
    } catch (IOException e) {
      // Ratis would only log the failure, and retry without a delay.
      listener.onFailure(e);
      throw e;
    }
    latestCopy = new SnapshotCopy(applied, ByteString.copyFrom(content));
    snapshots.updateLatestSnapshot(new SingleFileSnapshotInfo(new FileInfo(file, digest), applied));
    return applied.getIndex();
  }

  /** Rewrites the file of {@code snapshot} from memory if it is damaged or missing. */
  synchronized void repairSnapshot(SnapshotInfo snapshot) {
    SnapshotCopy copy = latestCopy;
    if (copy == null || !copy.lastEntry().equals(snapshot.getTermIndex())) {
      return;
    }
    Path file = snapshot.getFiles().getFirst().getPath();
    byte[] content = copy.content().toByteArray();
    if (!hasContent(file, content)) {
      LOG.warn("Rewriting the damaged snapshot {}", file);
      try {
        FileOperations.writeAtomically(file, content);
      } catch (IOException e) {
        listener.onFailure(e);
      }
    }
  }

  private static boolean hasContent(Path file, byte[] expected) {
    try {
      return Arrays.equals(Files.readAllBytes(file), expected);
    } catch (IOException e) {
      return false;
    }
  }

  private static MD5Hash computeDigest(byte[] content) {
    return MD5Hash.newInstance(MD5FileUtil.newMD5().digest(content));
  }

  @Override
  public CompletableFuture<Message> query(Message request) {
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  @Override
  public void notifyLeaderReady() {
    listener.onLeaderReady();
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
    listener.onStepDown();
  }

  @Override
  public void notifyConfigurationChanged(
      long term, long index, RaftConfigurationProto configuration) {
    listener.onConfigurationStored();
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
    listener.onFailure(cause);
  }
}
