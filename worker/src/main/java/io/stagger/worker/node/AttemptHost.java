package io.stagger.worker.node;

import io.stagger.api.Algorithm;
import io.stagger.api.JobParameters;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.transport.runtime.Cancellable;
import io.stagger.worker.stage.Stage;
import io.stagger.worker.stage.StageContext;
import java.util.List;
import java.util.function.Consumer;

/** What a stage attempt needs from its worker. */
interface AttemptHost {
  Stage createStage(StageContext context);

  /** Called on an I/O thread. */
  Algorithm loadAlgorithm(String name, JobParameters parameters);

  Cancellable commit(
      long attemptId, CommitKind kind, Manifest manifest, Consumer<Boolean> onOutcome);

  /** Asks the leader for the holders of {@code block} that are up. */
  Cancellable locateBlock(BlockRef block, Consumer<List<WorkerInfo>> onHolders);

  /** Tells the leader of an attempt's end or model size, ahead of the next heartbeat. */
  void sendReportNow();
}
