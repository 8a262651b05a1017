package io.stagger.worker.fixedpoint.control;

import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.worker.fixedpoint.exchange.Routes;
import io.stagger.worker.fixedpoint.proto.Control;
import io.stagger.worker.fixedpoint.proto.Directive;
import io.stagger.worker.fixedpoint.proto.Plan;
import io.stagger.worker.fixedpoint.proto.Report;
import io.stagger.worker.fixedpoint.proto.Solution;
import io.stagger.worker.fixedpoint.proto.SolverRound;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.Topology;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Spreads directives and sums reports, along a tree of the root and one reducer for each group.
 *
 * <p>Any worker may issue a <em>restart</em>, which floods the grid. Every message names its step,
 * and a step has one set of roles, so its sums cover each partition exactly once.
 */
public final class ControlTree {
  /** Receives the events of the tree. */
  public interface Listener {
    void onStep(Step step);

    /**
     * Gets a sum of all partitions on the root, and the gathered vertices of a group on its
     * reducer.
     */
    void onTotal(Report total);

    void onSolverRound(SolverRound message);

    void onSolution(Solution solution);
  }

  private record SumKey(long step, Report.Kind kind, boolean isGroupTotal) {}

  private final Topology topology;
  private final Routes routes;
  private final Channel<Empty> channel;
  private final Listener listener;
  private final Map<SumKey, Report.Builder> sums = new HashMap<>();
  private final List<Report> earlyReports = new ArrayList<>();
  private Step step;

  /** The last step with a snapshot, whose blocks may become durable during later steps. */
  private Step snapshotStep;

  public ControlTree(
      Topology topology,
      Routes routes,
      Channel<Empty> channel,
      Directive first,
      Listener listener) {
    this.topology = topology;
    this.routes = routes;
    this.channel = channel;
    this.listener = listener;
    step = new Step(first, new Roles(topology, routes, first.getPlan()));
    snapshotStep = step;
  }

  public Step getStep() {
    return step;
  }

  /** Returns whether the placement has changed since the current step was issued. */
  boolean isOutdated() {
    return Step.getPlacementEpoch(step.getId()) < topology.getPlacement().getEpoch();
  }

  Roles createRoles(Plan plan) {
    return new Roles(topology, routes, plan);
  }

  void sendMessage(int receiver, Control message) {
    channel.send(receiver, Empty.getDefaultInstance(), ByteBuffer.wrap(message.toByteArray()));
  }

  public void onMessage(ByteBuffer payload) {
    Control message;
    try {
      message = Control.parseFrom(payload);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("malformed control message", e);
    }
    if (message.hasReport()) {
      addReport(message.getReport());
    } else if (message.hasSolverRound()) {
      listener.onSolverRound(message.getSolverRound());
    } else if (message.hasSolution()) {
      listener.onSolution(message.getSolution());
    } else if (Step.getPlacementEpoch(message.getDirective().getStep())
        == topology.getPlacement().getEpoch()) {
      followDirective(message.getDirective());
    }
  }

  /** Starts the step that continues the current one, which must be complete. */
  void issueDirective(Directive.Builder directive) {
    if (!isOutdated()) {
      directive.setStep(step.createNextId(topology, false)).setBaseStep(step.getId());
      sendMessage(
          findRoles(directive.build()).getRoot(),
          Control.newBuilder().setDirective(directive).build());
    }
  }

  /** Abandons the current step. Partitions that stay with their owners keep their values. */
  void issueRestart(Plan plan) {
    followDirective(
        Convergence.planRestart(step.directive())
            .setStep(step.createNextId(topology, true))
            .setPlan(plan)
            .build());
  }

  Roles findRoles(Directive directive) {
    boolean isUnchanged = !isOutdated() && directive.getPlan().equals(step.directive().getPlan());
    return isUnchanged ? step.roles() : createRoles(directive.getPlan());
  }

  private void followDirective(Directive directive) {
    if (directive.getStep() <= step.getId()) {
      return;
    }
    boolean hasLeftBase = directive.hasBaseStep() && directive.getBaseStep() < step.getId();
    step = new Step(directive, findRoles(directive));
    if (step.hasSnapshot() || step.isRestart()) {
      snapshotStep = step;
    }
    sums.keySet().removeIf(key -> key.step != snapshotStep.getId());
    if (hasLeftBase) {
      // A concurrent restart has discarded the streams that the directive continues.
      issueRestart(directive.getPlan());
      return;
    }
    int[] receivers =
        step.isRestart()
            ? listGridNeighbors()
            : step.roles().listChildren(topology.getLocalWorker());
    for (int receiver : receivers) {
      sendMessage(receiver, Control.newBuilder().setDirective(directive).build());
    }
    listener.onStep(step);
    List<Report> reports = List.copyOf(earlyReports);
    earlyReports.clear();
    reports.forEach(this::addReport);
  }

  /** Also lists the neighbors in the tree, which connect the usable workers of any grid. */
  private int[] listGridNeighbors() {
    int worker = topology.getLocalWorker();
    IntStream column =
        IntStream.range(0, topology.getGroupCount())
            .map(group -> topology.getColumnWorker(group, topology.getColumn(worker)));
    return Stream.of(
            column,
            IntStream.of(topology.listGroupWorkers(topology.getGroup(worker))),
            IntStream.of(step.roles().listChildren(worker)),
            IntStream.of(step.roles().getParent(worker)))
        .flatMapToInt(workers -> workers)
        .distinct()
        .filter(peer -> peer != worker && topology.isLive(peer))
        .toArray();
  }

  /** Adds a report on some of this worker's partitions, unless it is outdated. */
  public void submitReport(Report report) {
    Step reported = findStep(report);
    if (reported != null) {
      sendMessage(
          reported.roles().getReducer(topology.getLocalWorker()),
          Control.newBuilder().setReport(report).build());
    }
  }

  private void addReport(Report report) {
    if (report.getStep() > step.getId()) {
      earlyReports.add(report);
    }
    Step reported = findStep(report);
    if (reported == null) {
      return;
    }
    Report.Builder sum =
        sums.compute(
            new SumKey(report.getStep(), report.getKind(), report.getIsGroupTotal()),
            (_, previous) ->
                previous == null ? report.toBuilder() : Reports.addReport(previous, report));
    if (report.getIsGroupTotal()) {
      if (sum.getPartitionCount() == routes.getPartitionCount()) {
        listener.onTotal(sum.build());
      }
    } else if (sum.getPartitionCount() == reported.roles().countReducedPartitions()) {
      if (report.getKind() == Report.Kind.GATHER) {
        listener.onTotal(sum.build());
      } else {
        sendMessage(
            reported.roles().getRoot(),
            Control.newBuilder().setReport(sum.setIsGroupTotal(true)).build());
      }
    }
  }

  private @Nullable Step findStep(Report report) {
    Step expected = report.getKind() == Report.Kind.BLOCKS ? snapshotStep : step;
    return report.getStep() == expected.getId() ? expected : null;
  }
}
