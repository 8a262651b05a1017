package io.stagger.worker.stage;

import com.google.protobuf.MessageLite;
import io.stagger.api.Algorithm;
import io.stagger.api.JobParameters;
import io.stagger.formats.location.FileAccess;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageProgress;
import io.stagger.transport.runtime.Cancellable;
import io.stagger.transport.runtime.EventLoop;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Everything that a {@link Stage} may use. Every method and callback runs on the event loop. No
 * callback runs before its method returns, or after the attempt has ended.
 */
public interface StageContext {
  StageAssignment getAssignment();

  /** Returns this worker's index in the members of the assignment. */
  int getMemberIndex();

  Placement getPlacement();

  PartitionGroups getGroups();

  /** Returns the job's algorithm, built in or from its jar. ITERATE stages only. */
  Algorithm getAlgorithm();

  /** Returns the job's parameters with its attachments. ITERATE stages only. */
  JobParameters getParameters();

  /** Returns the clock and timers. Actions are dropped once the attempt has ended. */
  EventLoop getEventLoop();

  RandomGenerator getRandom();

  StageBlocks getBlocks();

  /** Returns access to input and output files under this worker's allowed roots. */
  FileAccess getFiles();

  /**
   * Returns the decoded blocks that the stages of this job share on this worker. Import puts each
   * partition here, so iteration starts without reading it back.
   */
  Map<BlockId, Object> getJobCache();

  /**
   * Returns the future that an exact-round stage completes when its initialization rounds have
   * ended on this worker. The job's import delays replication until then.
   */
  CompletableFuture<Void> getIterationStart();

  /**
   * Sends a message to a member, which may be this one. Messages to one member arrive exactly once
   * and in order while both are live; a pause or a network cut only delays them. Messages from and
   * to a lost member are dropped. The caller must not modify {@code payload} afterward.
   *
   * @param onDelivered runs once {@code member} has handled the message or is lost. Senders of bulk
   *     data wait for it before they produce more, which bounds every queue.
   */
  void send(int member, MessageLite header, ByteBuffer payload, Runnable onDelivered);

  /** Sends without a delivery callback, which lets the receiver batch its acknowledgements. */
  void send(int member, MessageLite header, ByteBuffer payload);

  default void send(int member, MessageLite header) {
    send(member, header, ByteBuffer.allocate(0));
  }

  int getThreadCount();

  /**
   * Runs {@code task} on a compute thread, in submission order, and records it as the trace span
   * {@code name}. Thread time with no task counts as wait time.
   */
  <T> void compute(String name, Callable<T> task, Consumer<T> onResult);

  /** Runs a task that mostly waits for a file or an object store, on an I/O thread. */
  <T> void runBlocking(Callable<T> task, Consumer<T> onResult);

  /** Closes {@code resource} on an I/O thread, once the leader has ended the attempt. */
  void closeAfterAttempt(AutoCloseable resource);

  /** Counts {@code nanos} of compute time whose result was thrown away. */
  void recordDiscardedWork(long nanos);

  /** Records that this member took over {@code partition} from {@code previousMember}. */
  void recordReassignment(int partition, int previousMember);

  /** Publishes this member's progress. The leader averages fractions and shows the newest round. */
  void reportProgress(StageProgress progress);

  /**
   * Commits {@code manifest} atomically, retrying through elections. Any live member may commit.
   * The first commit of an import stage also waits until its estimate fits in the cluster.
   *
   * @param onOutcome gets true if the manifest is committed. It gets false if the attempt has
   *     committed another manifest with the same or a later sequence, or if a block has fewer than
   *     two current holders; then write the blocks again and commit a later sequence. After a final
   *     commit, the attempt may end before this callback.
   */
  Cancellable commit(CommitKind kind, Manifest manifest, Consumer<Boolean> onOutcome);

  /** Fails the job. A {@code StaggerException} keeps its code; any other keeps its stack trace. */
  void failJob(Throwable cause);

  /** Reports memory beyond the dataset's estimate. The leader ends an attempt that does not fit. */
  void reportModelMemory(long byteCount);

  /**
   * Pauses the worker for a full garbage collection if its heap is about to grow. Call it once a
   * large amount of long-lived data has become garbage.
   */
  void compactHeapIfFull();

  /** Ends the attempt on all members. A new attempt starts from the last checkpoint. */
  void restartStage(String reason);
}
