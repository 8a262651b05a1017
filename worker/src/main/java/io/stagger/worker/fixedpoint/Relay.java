package io.stagger.worker.fixedpoint;

import io.stagger.worker.fixedpoint.exchange.InboundStreams;
import io.stagger.worker.fixedpoint.exchange.InboundStreams.FrozenInputs;
import io.stagger.worker.fixedpoint.exchange.InboundStreams.Inputs;
import io.stagger.worker.fixedpoint.exchange.Phase;
import io.stagger.worker.fixedpoint.exchange.Publisher;
import io.stagger.worker.fixedpoint.exchange.RoundGate;
import io.stagger.worker.fixedpoint.exchange.Totals;
import java.util.ArrayList;
import java.util.List;

/** Combines the streams of a partition group, so that its traffic to a receiver crosses once. */
final class Relay {
  private final JobRuntime runtime;
  private final InboundStreams inbound;
  private final Publisher publisher;
  private final RoundGate gate;
  private final Runnable onForwarded;
  private int forwardedRound = -1;
  private boolean forwarding;

  Relay(JobRuntime runtime, Runnable onForwarded) {
    this.onForwarded = onForwarded;
    this.runtime = runtime;
    inbound = runtime.relayHop().inbound();
    publisher = runtime.relayHop().publisher();
    gate = runtime.createGate(inbound, this::forwardIfReady);
  }

  /** Returns whether no receiver waits for this relay's version of {@code round}. */
  boolean hasForwarded(int round) {
    return !publisher.hasStreams() || forwardedRound >= (forwarding ? round + 1 : round);
  }

  void close() {
    gate.cancelTimer();
  }

  void forwardIfReady() {
    if (forwarding) {
      return;
    }

    if (forwardedRound >= 0 && inbound.hasAllFrozen()) {
      FrozenInputs inputs = inbound.takeFrozen();
      forwardInputs(
          List.of(inputs.decoding(), publisher.prepareFrozen(() -> List.of(inputs.listVectors()))),
          inputs.totals());
      return;
    }
    int readyRound = gate.tryOpen(forwardedRound + 1);
    if (readyRound >= 0) {
      Inputs inputs = inbound.takeVersions(readyRound);
      List<Phase> phases = new ArrayList<>(List.of(inputs.createDecoding()));
      if (forwardedRound < 0) {
        phases.add(publisher.prepareLayout(() -> List.of(inputs.listVectors())));
      }
      phases.add(publisher.prepareVersion(readyRound, _ -> inputs.getMedianStep()));
      forwardedRound = readyRound;
      forwardInputs(phases, inputs.getTotals());
    }
  }

  private void forwardInputs(List<Phase> phases, Totals totals) {
    forwarding = true;
    runtime
        .batches()
        .submit(
            "relay",
            phases,
            () -> {
              publisher.sendMessages(totals);
              forwarding = false;
              forwardIfReady();
              onForwarded.run();
            });
  }
}
