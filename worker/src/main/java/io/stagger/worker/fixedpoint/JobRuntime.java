package io.stagger.worker.fixedpoint;

import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.graph.GraphMetadata;
import io.stagger.worker.fixedpoint.exchange.InboundStreams;
import io.stagger.worker.fixedpoint.exchange.RoundGate;
import io.stagger.worker.fixedpoint.kernel.Kernel;
import io.stagger.worker.fixedpoint.view.Routes;
import io.stagger.worker.fixedpoint.view.View;
import io.stagger.worker.stage.StageContext;

/** The parts of a member that last for the whole attempt, across views. */
record JobRuntime(
    StageContext context,
    GraphMetadata graph,
    Kernel kernel,
    Tuning tuning,
    BatchRunner batches,
    PendingSweeps sweeps,
    Messenger messenger,
    Convergence convergence,
    QuantizationStep quantization,
    Hop partitionHop,
    Hop relayHop) {

  FixedPointJob getJob() {
    return kernel.getJob();
  }

  RoundGate createGate(InboundStreams inbound, Runnable onGraceExpired) {
    return new RoundGate(inbound, context.getEventLoop(), tuning.gracePercent(), onGraceExpired);
  }

  /** Points the streams along the routes of {@code view}. */
  void routeStreams(View view) {
    Routes routes =
        new Routes(
            view, getMember(), tuning.grid(), graph.firstVertices(), countStreamParts(context));
    partitionHop.inbound().enterView(routes.listSenders());
    partitionHop.publisher().enterView(routes.getOutboundRanges());
    relayHop.inbound().enterView(routes.listRelaySenders());
    relayHop.publisher().enterView(routes.getRelayRanges());
  }

  /** Returns how many parts of each stream give every thread something to encode. */
  static int countStreamParts(StageContext context) {
    return Math.ceilDiv(
        context.getThreadCount(), Math.max(1, context.getAssignment().getMembersCount() - 1));
  }

  int getMember() {
    return context.getMemberIndex();
  }
}
