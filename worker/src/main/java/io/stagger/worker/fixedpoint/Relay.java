package io.stagger.worker.fixedpoint;

import io.stagger.worker.fixedpoint.exchange.InboundStreams;
import io.stagger.worker.fixedpoint.exchange.InboundStreams.Inputs;
import io.stagger.worker.fixedpoint.exchange.Publisher;
import io.stagger.worker.fixedpoint.exchange.Publisher.Publication;
import io.stagger.worker.fixedpoint.exchange.RoundGate;
import io.stagger.worker.fixedpoint.proto.StreamVersion;
import java.nio.ByteBuffer;
import java.util.List;

/** Combines the streams of a partition group, so that its traffic to a receiver crosses once. */
final class Relay {
  private final JobRuntime runtime;
  private final InboundStreams inbound;
  private final Publisher publisher;
  private final RoundGate gate;
  private int forwardedRound = -1;
  private boolean forwarding;

  Relay(JobRuntime runtime, InboundStreams inbound, Publisher publisher) {
    this.runtime = runtime;
    this.inbound = inbound;
    this.publisher = publisher;
    gate = runtime.createGate(inbound, this::forwardIfReady);
  }

  void close() {
    gate.cancelTimer();
  }

  void onVersion(int sender, StreamVersion version, ByteBuffer payload) {
    inbound.addMessage(sender, version, payload);
    forwardIfReady();
  }

  private void forwardIfReady() {
    if (forwarding) {
      return;
    }

    if (forwardedRound >= 0 && inbound.hasAllFrozen()) {
      Inputs inputs = inbound.takeFrozen();
      forwardInputs(inputs, publisher.prepareFrozen(inputs.vectors()));
      return;
    }
    int readyRound = gate.tryOpen(forwardedRound + 1);
    if (readyRound >= 0) {
      forwardedRound = readyRound;
      Inputs inputs = inbound.takeVersions(readyRound);
      forwardInputs(
          inputs,
          publisher.prepareVersion(
              inputs.vectors(), readyRound, runtime.convergence().getMeanResidual()));
    }
  }

  private void forwardInputs(Inputs inputs, Publication publication) {
    forwarding = true;
    runtime
        .batches()
        .submit(
            "relay",
            List.of(inputs.decoding(), publication.createEncodingPhase()),
            () -> {
              publication.send(inputs.totals());
              forwarding = false;
              forwardIfReady();
            });
  }
}
