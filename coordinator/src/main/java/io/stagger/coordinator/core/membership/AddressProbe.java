package io.stagger.coordinator.core.membership;

import io.stagger.coordinator.core.term.Term;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.transport.Peer;
import io.stagger.transport.proto.WorkerInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Of two machines with one host name, admits the workers of the one to which the name resolves. A
 * replaced machine can still connect to the leader, but does not listen at its advertised address.
 */
public final class AddressProbe {
  private static final Logger LOG = LoggerFactory.getLogger(AddressProbe.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  private final Term term;
  private final WorkerSessions sessions;
  private final BooleanSupplier isStopped;
  private final Set<Long> recentIncarnations = new HashSet<>();
  private final Set<Long> loggedIncarnations = new HashSet<>();
  private final Map<String, WorkerInfo> lastJoinsByHost = new HashMap<>();

  public AddressProbe(Term term, WorkerSessions sessions, BooleanSupplier isStopped) {
    this.term = term;
    this.isStopped = isStopped;
    this.sessions = sessions;
  }

  /** Runs {@code onVerified} if {@code worker} may register. Otherwise it repeats its request. */
  public void verifyAddress(WorkerInfo worker, Runnable onVerified) {
    long incarnation = worker.getIncarnation();
    // Equal disk ids prove nothing, since restored metadata may lack a replacement.
    if (!term.getState().getWorkers().listHosts().contains(worker.getHost())) {
      onVerified.run();
    } else if (recentIncarnations.add(incarnation)) {
      term.getNetwork()
          .probeAddress(
              Peer.of(worker),
              isListening -> {
                term.getLoop().schedule(RETRY_DELAY, () -> recentIncarnations.remove(incarnation));
                if (isListening) {
                  probeReplacedMachine(worker);
                  onVerified.run();
                } else if (loggedIncarnations.add(incarnation)) {
                  LOG.warn(
                      "{} with disk id {} cannot join until a connection to {}:{} reaches it",
                      worker.getNodeId(),
                      worker.getDiskId(),
                      worker.getHost(),
                      worker.getPort());
                }
              });
    }
  }

  /** A new disk may be that of a new machine, while the other workers of the old one still run. */
  private void probeReplacedMachine(WorkerInfo worker) {
    WorkerRecord previous = term.getState().getWorkers().findWorker(worker.getNodeId());
    if (previous != null && previous.getInfo().getDiskId() == worker.getDiskId()) {
      return;
    }
    // Probing after each of N joins on one host would take N * N / 2 handshakes. So only the first
    // and the last join of a burst cause probes.
    boolean isFirstJoin = lastJoinsByHost.put(worker.getHost(), worker) == null;
    if (isFirstJoin) {
      probeOtherWorkers(worker);
    }
    term.getLoop()
        .schedule(
            RETRY_DELAY,
            () -> {
              if (lastJoinsByHost.remove(worker.getHost(), worker)
                  && !isFirstJoin
                  && !isStopped.getAsBoolean()) {
                probeOtherWorkers(worker);
              }
            });
  }

  private void probeOtherWorkers(WorkerInfo worker) {
    for (WorkerRecord other : term.getState().getWorkers().listWorkers()) {
      WorkerInfo info = other.getInfo();
      if (other.getUp()
          && info.getHost().equals(worker.getHost())
          && !info.getNodeId().equals(worker.getNodeId())) {
        term.getNetwork()
            .probeAddress(
                Peer.of(info),
                isListening -> {
                  if (!isListening && !isStopped.getAsBoolean()) {
                    sessions.markDown(List.of(info), "its advertised address does not reach it");
                  }
                });
      }
    }
  }
}
