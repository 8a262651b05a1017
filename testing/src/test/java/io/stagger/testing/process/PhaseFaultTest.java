package io.stagger.testing.process;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.jdi.StringReference;
import io.stagger.cli.launcher.Node;
import io.stagger.testing.process.WorkerDebugger.Call;
import io.stagger.testing.promises.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class PhaseFaultTest extends ClusterFixture {
  private static final int ITERATION_TASK_ORDINAL = 40;

  enum Phase {
    /** A worker submits a task, after the input listing is committed. */
    IMPORT,
    ITERATION,
    /** The result's blocks are durable, and a worker is about to commit them. */
    COMMIT,
    EXPORT
  }

  enum Fault {
    KILL,
    RESTART,
    PAUSE,
    CUT
  }

  PhaseFaultTest() {
    super(4);
  }

  /** In each phase, one algorithm gets the long pause and the other the long cut. */
  static List<Arguments> listCases() {
    List<Arguments> cases = new ArrayList<>();
    for (Phase phase : Phase.values()) {
      Fault longForPageRank =
          phase == Phase.IMPORT || phase == Phase.COMMIT ? Fault.CUT : Fault.PAUSE;
      for (Fault fault : Fault.values()) {
        cases.add(
            Arguments.of(
                Workload.PAGERANK_HASHED,
                phase,
                fault,
                fault == Fault.KILL || fault == longForPageRank));
        cases.add(
            Arguments.of(
                Workload.KMEANS_INIT,
                phase,
                fault,
                fault != Fault.RESTART && fault != longForPageRank));
      }
    }
    return cases;
  }

  @ParameterizedTest(name = "{0}: {2} during {1}, until the job ends: {3}")
  @MethodSource("listCases")
  void resultIsCorrectAfterWorkerFault(
      Workload workload, Phase phase, Fault fault, boolean lastsUntilJobEnds) throws Exception {
    assumeTrue(fault != Fault.CUT || VirtualNetwork.isIsolated());
    Future<Call> breakpoint = stopInPhase(phase);
    Future<String> job = startTask(() -> runJob(createPlan(workload)));
    Call call = breakpoint.get(1, TimeUnit.MINUTES);
    try (var _ = injectFault(fault, call.worker())) {
      call.resumeThread();
      if (lastsUntilJobEnds) {
        job.get();
      } else if (fault != Fault.RESTART) {
        Thread.sleep(1_000);
      }
    }
    job.get();

    assertPromisesHold();
  }

  @ParameterizedTest
  @CsvSource({
    "KMEANS_SEEDED, IMPORT, RESTART",
    "PAGERANK_WEB, ITERATION, PAUSE",
    "KMEANS_SEEDED, COMMIT, CUT",
    "PAGERANK_WEB, COMMIT, KILL",
    "KMEANS_SEEDED, EXPORT, KILL"
  })
  void resultIsCorrectAfterLeaderFault(Workload workload, Phase phase, Fault fault)
      throws Exception {
    assumeTrue(fault != Fault.CUT || VirtualNetwork.isIsolated());
    Future<Call> breakpoint = stopInPhase(phase);
    Future<String> job = startTask(() -> runJob(createPlan(workload)));
    Call call = breakpoint.get(1, TimeUnit.MINUTES);
    try (var _ = injectFault(fault, cluster.findLeader())) {
      call.resumeThread();
      if (fault != Fault.RESTART) {
        job.get();
      }
    }
    job.get();

    assertPromisesHold();
  }

  private Future<Call> stopInPhase(Phase phase) {
    var callCount = new AtomicInteger();
    return switch (phase) {
      case IMPORT ->
          debugger.stopAtCall(
              call ->
                  call.isInStage(".*import")
                      && callCount.getAndAdd(call.methodName().equals("commit") ? 1 : 0) > 0,
              "commit",
              "submitTask");
      case ITERATION ->
          debugger.stopAtCall(
              call -> call.isInIteration() && callCount.incrementAndGet() == ITERATION_TASK_ORDINAL,
              "compute");
      case COMMIT ->
          debugger.stopAtCall(call -> call.isInIteration() && isFinalCommit(call), "commit");
      case EXPORT ->
          debugger.stopAtCall(
              call -> call.isInStage("export") && callCount.incrementAndGet() == 5, "submitTask");
    };
  }

  private static boolean isFinalCommit(Call call) {
    return ((StringReference) Call.readField(call.arguments().getFirst(), "name"))
        .value()
        .equals("COMMIT_KIND_FINAL");
  }

  private AutoCloseable injectFault(Fault fault, Node node) throws Exception {
    List<Node> target = List.of(node);
    return switch (fault) {
      case KILL, RESTART -> cluster.killNodes(target);
      case PAUSE -> cluster.pauseNodes(target);
      case CUT -> VirtualNetwork.dropPackets(target, cluster.listNodesExcept(target), 100);
    };
  }
}
