package io.stagger.testing.simulator;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.coordinator.core.term.ReplicatedLog;
import io.stagger.simulation.SimulatedNetwork;
import io.stagger.simulation.SimulatedProcess;
import io.stagger.simulation.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A model of Raft as the coordinator core sees it: one committed log, replicas that apply it late,
 * elections that need a connected majority, and deposed leaders that learn of it late.
 */
final class SimulatedConsensus {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(400);
  private static final int ELECTION_TICKS = 3;
  private static final int SNAPSHOT_INTERVAL = 7;

  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final Consumer<byte[]> onCommit;
  private final List<byte[]> committedEntries = new ArrayList<>();
  private final Map<Integer, byte[]> snapshotsByIndex = new HashMap<>();
  private final Map<String, Replica> replicas = new TreeMap<>();
  private @Nullable Replica leader;
  private long term;
  private Set<Long> declaredRestores = Set.of();
  private long restoreCount;
  private int leaderlessTicks = ELECTION_TICKS;

  SimulatedConsensus(Simulator simulator, SimulatedNetwork network, Consumer<byte[]> onCommit) {
    this.simulator = simulator;
    this.network = network;
    this.onCommit = onCommit;
    random = simulator.createRandom();
    simulator.schedule(Duration.ZERO, this::onTick);
  }

  /** Replaces the replica on {@code host}. The new one starts from the old one's last snapshot. */
  Replica createReplica(String host, SimulatedProcess process) {
    Replica previous = replicas.get(host);
    int appliedCount = previous == null ? 0 : previous.appliedCount;
    Replica replica = new Replica(host, process, appliedCount - appliedCount % SNAPSHOT_INTERVAL);
    replicas.put(host, replica);
    return replica;
  }

  record Backup(List<byte[]> entries, long term) {}

  Backup takeBackup() {
    return new Backup(List.copyOf(committedEntries), term);
  }

  /** Models {@code stagger coordinator restore}. Call it while every coordinator is stopped. */
  void declareRestore(Backup backup) {
    restoreBackup(backup);
    declaredRestores = Set.of(++restoreCount);
  }

  /** Models old disks, or a plain copy of a backup. Call it while every coordinator is stopped. */
  void restoreBackup(Backup backup) {
    declaredRestores = Set.of();
    committedEntries.clear();
    committedEntries.addAll(backup.entries());
    snapshotsByIndex.clear();
    replicas.clear();
    leader = null;
    term = backup.term();
  }

  private void onTick() {
    if (leader != null && leader.hasMajority()) {
      leaderlessTicks = 0;
    } else if (++leaderlessTicks > ELECTION_TICKS) {
      List<Replica> candidates = replicas.values().stream().filter(Replica::hasMajority).toList();
      leader = candidates.isEmpty() ? null : candidates.get(random.nextInt(candidates.size()));
      term++;
    }
    replicas.values().forEach(replica -> replica.process.execute(replica::observeCluster));
    simulator.schedule(TICK_INTERVAL, this::onTick);
  }

  final class Replica implements ReplicatedLog {
    private final String host;
    private final SimulatedProcess process;
    private final Map<Integer, Consumer<byte[]>> proposers = new HashMap<>();
    private @Nullable StateMachine stateMachine;
    private int appliedCount;
    private long leadingTerm;

    private Replica(String host, SimulatedProcess process, int appliedCount) {
      this.host = host;
      this.process = process;
      this.appliedCount = appliedCount;
    }

    void start(StateMachine machine) {
      stateMachine = machine;
      if (appliedCount > 0) {
        machine.restoreSnapshot(Objects.requireNonNull(snapshotsByIndex.get(appliedCount)));
      }
    }

    boolean claimsLeadership() {
      return leadingTerm > 0;
    }

    @Override
    public Set<Long> listDeclaredRestores() {
      return declaredRestores;
    }

    @Override
    public void appendEntry(
        byte[] entry, Consumer<byte[]> onApplied, Consumer<Throwable> onFailure) {
      runIfLeader(
          () -> {
            int index = committedEntries.size();
            committedEntries.add(entry);
            onCommit.accept(entry);
            if (random.nextInt(100) == 0) {
              onFailure.accept(
                  new StaggerException(ErrorCode.OUTCOME_UNKNOWN, "the reply was lost"));
            } else {
              proposers.put(index, onApplied);
            }
            process.schedule(drawDelay(), this::applyCommittedEntries);
          },
          onFailure);
    }

    @Override
    public void awaitCurrentState(Runnable onCurrent, Consumer<Throwable> onFailure) {
      runIfLeader(
          () -> {
            applyCommittedEntries();
            process.schedule(drawDelay(), onCurrent);
          },
          onFailure);
    }

    private void runIfLeader(Runnable action, Consumer<Throwable> onFailure) {
      process.schedule(
          drawDelay(),
          () -> {
            if (leadingTerm == term && equals(leader) && hasMajority()) {
              action.run();
            } else {
              onFailure.accept(
                  new StaggerException(ErrorCode.UNAVAILABLE, host + " does not lead"));
            }
          });
    }

    private void observeCluster() {
      StateMachine machine = Objects.requireNonNull(stateMachine);
      if (claimsLeadership() && leadingTerm != term && (equals(leader) || random.nextInt(3) == 0)) {
        leadingTerm = 0;
        machine.onLeadershipLost();
      }
      if (leader != null && isConnected(leader)) {
        applyCommittedEntries();
      }
      if (equals(leader) && !claimsLeadership()) {
        leadingTerm = term;
        machine.onLeadershipGained(term);
      }
    }

    private void applyCommittedEntries() {
      StateMachine machine = Objects.requireNonNull(stateMachine);
      while (appliedCount < committedEntries.size()) {
        Consumer<byte[]> proposer = proposers.remove(appliedCount);
        byte[] reply = machine.applyEntry(committedEntries.get(appliedCount++));
        if (proposer != null) {
          process.schedule(drawDelay(), () -> proposer.accept(reply));
        }
        if (appliedCount % SNAPSHOT_INTERVAL == 0) {
          byte[] snapshot = machine.takeSnapshot();
          if (!Arrays.equals(
              snapshot, snapshotsByIndex.computeIfAbsent(appliedCount, _ -> snapshot))) {
            throw new AssertionError(
                "ReplicasAgree: " + host + " differs after entry " + appliedCount);
          }
        }
      }
    }

    private boolean hasMajority() {
      return 2 * replicas.values().stream().filter(this::isConnected).count() > replicas.size();
    }

    private boolean isConnected(Replica other) {
      return isRunning()
          && other.isRunning()
          && !network.isCut(host, other.host)
          && !network.isCut(other.host, host);
    }

    private boolean isRunning() {
      return process.isAlive() && !process.isPaused();
    }

    private Duration drawDelay() {
      return Duration.ofNanos(random.nextLong(100_000, 2_000_000));
    }
  }
}
