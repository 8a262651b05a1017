package io.stagger.worker.node;

import io.stagger.api.Algorithm;
import io.stagger.api.JobParameters;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.CommitRequest;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.transport.runtime.Cancellable;
import io.stagger.worker.stage.LastCommit;
import io.stagger.worker.stage.Stage;
import io.stagger.worker.stage.StageContext;
import java.util.List;
import java.util.function.Consumer;

/** What a stage attempt needs from its worker. */
interface AttemptHost {
  Stage createStage(StageContext context);

  /** Called on an I/O thread. */
  Algorithm loadAlgorithm(String name, JobParameters parameters);

  /** Sends {@code request} under a new request id. */
  Cancellable commit(CommitRequest request, Consumer<Boolean> onOutcome);

  Cancellable fetchLastCommit(long attemptId, Consumer<LastCommit> onCommit);

  /** Tries once to copy a committed block to the local disk, and tells the leader of the copy. */
  Cancellable copyBlock(BlockRef block, Consumer<BlockFetcher.Outcome> onOutcome);

  /** Asks the leader for the holders of {@code block} that are up. */
  Cancellable locateBlock(BlockRef block, Consumer<List<WorkerInfo>> onHolders);

  /** Tells the leader of an attempt's end or model size, ahead of the next heartbeat. */
  void sendReportNow();
}
