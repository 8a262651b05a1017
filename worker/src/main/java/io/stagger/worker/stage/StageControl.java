package io.stagger.worker.stage;

import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.StageProgress;
import io.stagger.transport.runtime.Cancellable;
import java.util.function.Consumer;

/** What a stage reports to the leader: statistics, progress, commits and failures. */
public interface StageControl {
  /** Counts {@code nanos} of compute time whose result was thrown away. */
  void recordDiscardedWork(long nanos);

  /** Records that this worker took over {@code partition} from {@code previousWorker}. */
  void recordReassignment(int partition, int previousWorker);

  /** Reports this worker's time for a unit of work over that of its median peer. */
  void reportSlowdown(double slowdown);

  /** Publishes this worker's progress. The leader averages fractions and shows the newest round. */
  void reportProgress(StageProgress progress);

  /**
   * Commits {@code manifest} atomically, retrying through elections. Any live worker may commit.
   * The first commit of an import stage also waits until its estimate fits in the cluster.
   *
   * @param onOutcome gets true if the manifest is committed. It gets false if the attempt has
   *     committed another manifest with the same or a later sequence, or if a block has fewer than
   *     two current holders; then write the blocks again and commit a later sequence. After a final
   *     commit, the attempt may end before this callback.
   */
  Cancellable commit(CommitKind kind, Manifest manifest, Consumer<Boolean> onOutcome);

  /** Asks the leader what the stage has committed. A worker that has joined cannot know that. */
  Cancellable fetchLastCommit(Consumer<LastCommit> onCommit);

  /** Reports that this leaving slot has no work left, so that the leader vacates it. */
  void reportHandedOver();

  /** Fails the job. A {@code StaggerException} keeps its code; any other keeps its stack trace. */
  void failJob(Throwable cause);

  /** Reports memory beyond the dataset's estimate. The leader ends an attempt that does not fit. */
  void reportModelMemory(long byteCount);

  /** Ends the attempt on all workers. A new attempt starts from the last checkpoint. */
  void restartStage(String reason);
}
