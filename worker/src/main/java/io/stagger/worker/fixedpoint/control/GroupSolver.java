package io.stagger.worker.fixedpoint.control;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.stagger.worker.fixedpoint.acceleration.GatheredSystem;
import io.stagger.worker.fixedpoint.exchange.Routes;
import io.stagger.worker.fixedpoint.proto.Control;
import io.stagger.worker.fixedpoint.proto.Solution;
import io.stagger.worker.fixedpoint.proto.SolverRound;
import io.stagger.worker.runtime.TaskExecutor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A reducer's part of a gathered solve. It holds its group's gathered vertices, so its work does
 * not grow with the number of groups. In each round, every solver sends one message to every
 * solver: the targets of its edges, then their slots, and then the residuals of one pass. A solve
 * on the last one's vertices omits the first two rounds.
 */
public final class GroupSolver {
  private static final int TARGETS_ROUND = 0;
  private static final int SLOTS_ROUND = 1;

  /**
   * The share of the first pass's norm at which a solve ends. A step shrinks other errors no
   * faster.
   */
  private static final double RESIDUAL_SHARE = 0.2;

  private static final int MAX_ROUND_COUNT = 100;

  private record RoundKey(long step, int round) {}

  private record Output(GatheredSystem system, List<ByteString> contents, double norm) {}

  private final int worker;
  private final Routes routes;
  private final ControlTree tree;
  private final TaskExecutor executor;
  private final Map<RoundKey, List<SolverRound>> messages = new HashMap<>();
  private int[] solvers = new int[0];
  private RoundKey current = new RoundKey(-1, 0);
  private double firstNorm;
  private int roundCount;
  private @Nullable GatheredSystem lastSystem;

  /** Null unless this solver has sent its messages of the current round. */
  private @Nullable GatheredSystem waitingSystem;

  public GroupSolver(int worker, Routes routes, ControlTree tree, TaskExecutor executor) {
    this.worker = worker;
    this.routes = routes;
    this.tree = tree;
    this.executor = executor;
  }

  /** Abandons the solves of the steps before the tree's current one. */
  public void discardEarlierSteps() {
    waitingSystem = null;
    if (!tree.getStep().directive().getHasSolve()
        || tree.getStep().directive().hasGatheredClass()) {
      lastSystem = null;
    }
    messages.keySet().removeIf(key -> key.step < tree.getStep().getId());
  }

  /** Starts the current step's solve with the {@code subgraphs} of this reducer's partitions. */
  public void startSolve(Map<Integer, ByteString> subgraphs) {
    roundCount = 0;
    if (tree.getStep().directive().hasGatheredClass()) {
      createSystem(subgraphs);
    } else {
      GatheredSystem system = requireNonNull(lastSystem);
      submitPass(SLOTS_ROUND + 1, system, () -> system.resetResiduals(subgraphs));
    }
  }

  private void createSystem(Map<Integer, ByteString> subgraphs) {
    Roles roles = tree.getStep().roles();
    int[] reducers =
        IntStream.range(0, routes.getPartitionCount())
            .map(roles::getOwner)
            .map(roles::getReducer)
            .toArray();
    int[] workers = IntStream.of(reducers).distinct().sorted().toArray();
    solvers = workers;
    submitRound(
        TARGETS_ROUND,
        () -> {
          int[] indexes =
              IntStream.of(reducers)
                  .map(reducer -> Arrays.binarySearch(workers, reducer))
                  .toArray();
          GatheredSystem system = new GatheredSystem(subgraphs, workers.length);
          return new Output(
              system,
              system.listTargets(
                  routes.createVertexLookup(indexes), Arrays.binarySearch(workers, worker)),
              0);
        });
  }

  private void submitPass(int round, GatheredSystem system, Runnable preparation) {
    submitRound(
        round,
        () -> {
          preparation.run();
          double norm = system.pushResiduals();
          return new Output(system, system.takeOutboundResiduals(), norm);
        });
  }

  private void submitRound(int round, Callable<Output> task) {
    long step = tree.getStep().getId();
    waitingSystem = null;
    current = new RoundKey(step, round);
    executor.submitTask(
        TaskExecutor.Priority.NORMAL,
        "solve",
        task,
        output -> {
          if (tree.getStep().getId() == step) {
            sendRound(output);
          }
        });
  }

  private void sendRound(Output output) {
    SolverRound.Builder message =
        SolverRound.newBuilder()
            .setStep(current.step)
            .setRound(current.round)
            .setSender(worker)
            .setNorm(output.norm);
    for (int index = 0; index < solvers.length; index++) {
      message.setContent(output.contents.get(index));
      tree.sendMessage(solvers[index], Control.newBuilder().setSolverRound(message).build());
    }
    roundCount++;
    waitingSystem = output.system;
  }

  public void onMessage(SolverRound message) {
    RoundKey key = new RoundKey(message.getStep(), message.getRound());
    List<SolverRound> received = messages.computeIfAbsent(key, _ -> new ArrayList<>());
    received.add(message);
    if (waitingSystem != null && key.equals(current) && received.size() == solvers.length) {
      messages.remove(key);
      // All solvers must compute the same norm, so that they end in the same round.
      received.sort(Comparator.comparingInt(SolverRound::getSender));
      completeRound(
          waitingSystem,
          received.stream().map(SolverRound::getContent).toList(),
          received.stream().mapToDouble(SolverRound::getNorm).sum());
    }
  }

  private void completeRound(GatheredSystem system, List<ByteString> contents, double norm) {
    int round = current.round;
    if (round == SLOTS_ROUND + 1) {
      firstNorm = norm;
    }
    if (round == TARGETS_ROUND) {
      submitRound(SLOTS_ROUND, () -> new Output(system, system.assignSlots(contents), 0));
    } else if (round == SLOTS_ROUND
        || (norm > RESIDUAL_SHARE * firstNorm && round < MAX_ROUND_COUNT)) {
      submitPass(
          round + 1,
          system,
          round == SLOTS_ROUND
              ? () -> system.buildEdges(contents)
              : () -> system.addResiduals(contents));
    } else {
      waitingSystem = null;
      lastSystem = system;
      system.addResiduals(contents);
      sendSolution(system);
    }
  }

  private void sendSolution(GatheredSystem system) {
    Map<Integer, Solution.Builder> solutions = new TreeMap<>();
    system
        .encodeCorrections()
        .forEach((partition, corrections) ->
            solutions
                .computeIfAbsent(
                    tree.getStep().roles().getOwner(partition),
                    _ -> Solution.newBuilder().setStep(current.step).setRoundCount(roundCount))
                .putCorrections(partition, corrections));
    solutions.forEach((owner, solution) ->
        tree.sendMessage(owner, Control.newBuilder().setSolution(solution).build()));
  }
}
