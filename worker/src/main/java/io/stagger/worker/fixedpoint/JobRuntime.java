package io.stagger.worker.fixedpoint;

import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.graph.GraphMetadata;
import io.stagger.worker.fixedpoint.exchange.InboundStreams;
import io.stagger.worker.fixedpoint.exchange.RoundGate;
import io.stagger.worker.fixedpoint.kernel.Kernel;
import io.stagger.worker.stage.StageContext;

/** The parts of a member that last for the whole attempt, across views. */
record JobRuntime(
    StageContext context,
    GraphMetadata graph,
    Kernel kernel,
    Tuning tuning,
    BatchRunner batches,
    Messenger messenger,
    Convergence convergence) {

  FixedPointJob getJob() {
    return kernel.getJob();
  }

  RoundGate createGate(InboundStreams inbound, Runnable onGraceExpired) {
    return new RoundGate(inbound, context.getEventLoop(), tuning.gracePercent(), onGraceExpired);
  }

  int getMember() {
    return context.getMemberIndex();
  }
}
