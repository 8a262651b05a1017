package io.stagger.worker.fixedpoint;

import static java.util.Objects.requireNonNull;

import io.stagger.api.fixedpoint.FixedPointJob;
import io.stagger.api.result.ResultPart;
import io.stagger.worker.fixedpoint.control.ControlTree;
import io.stagger.worker.fixedpoint.control.Step;
import io.stagger.worker.fixedpoint.exchange.Publisher;
import io.stagger.worker.fixedpoint.exchange.Routes;
import io.stagger.worker.fixedpoint.proto.Directive;
import io.stagger.worker.fixedpoint.proto.Report;
import io.stagger.worker.fixedpoint.proto.Solution;
import io.stagger.worker.runtime.Checkpointer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs each step on this worker: it hands over and takes over partitions, and starts the bundles.
 */
final class StepRunner implements BundleStep.Listener {
  private final FixedPointJob job;
  private final int worker;
  private final Routes routes;
  private final StepTasks tasks;
  private final StreamLinks links;
  private final PartitionStore store;
  private final ValueTransfers transfers;
  private final PartitionWorkload workload;
  private final Checkpointer checkpointer;
  private final ControlTree tree;

  /** The partitions whose current values this worker has. */
  private final Map<Integer, OwnedPartition> ownedPartitions = new TreeMap<>();

  private final Map<Integer, Publisher> publishersByOrigin = new HashMap<>();
  private final Map<Integer, List<Integer>> unstartedBundles = new TreeMap<>();
  private final List<BundleStep> bundles = new ArrayList<>();

  /** Null from the arrival of a directive until the partitions have applied it. */
  private @Nullable Step step;

  private long lastStepId = -1;
  private boolean hasReportedTraffic;

  StepRunner(
      FixedPointJob job,
      int worker,
      Routes routes,
      StepTasks tasks,
      StreamLinks links,
      PartitionStore store,
      ValueTransfers transfers,
      PartitionWorkload workload,
      Checkpointer checkpointer,
      ControlTree tree) {
    this.job = job;
    this.worker = worker;
    this.routes = routes;
    this.tasks = tasks;
    this.links = links;
    this.store = store;
    this.transfers = transfers;
    this.workload = workload;
    this.checkpointer = checkpointer;
    this.tree = tree;
  }

  void startStep(Step next) {
    step = null;
    bundles.clear();
    tasks.cancelTasks(() -> {
      List<OwnedPartition> partitions = List.copyOf(ownedPartitions.values());
      if (partitions.isEmpty() || !job.isLinear()) {
        applyRoles(next);
      } else {
        Directive directive =
            continuesLastStep(next) ? next.directive() : Directive.getDefaultInstance();
        tasks.submitLoop(
            "accelerate",
            partitions.size(),
            index -> partitions.get(index).applyAcceleration(directive),
            _ -> applyRoles(next));
      }
    });
  }

  /** Is false for a restart, and on a worker that has missed one. */
  private boolean continuesLastStep(Step next) {
    return !next.isRestart() && next.directive().getBaseStep() == lastStepId;
  }

  private void applyRoles(Step next) {
    boolean continuesStreams = continuesLastStep(next);
    step = next;
    lastStepId = next.getId();
    hasReportedTraffic = false;
    for (OwnedPartition partition : List.copyOf(ownedPartitions.values())) {
      int owner = next.roles().getOwner(partition.getIndex());
      if (owner != worker) {
        ownedPartitions.remove(partition.getIndex());
        if (next.directive().getHandoversOrDefault(partition.getIndex(), -1) == worker) {
          transfers.sendValues(owner, next.getId(), partition.getState());
        }
      }
    }
    store.retainPartitions(
        partition -> next.roles().getOwner(partition) == worker || workload.isClaimed(partition));
    unstartedBundles.clear();
    int[] partitions = next.roles().listPartitions(worker);
    for (int partition : partitions) {
      unstartedBundles
          .computeIfAbsent(routes.getOrigin(partition), _ -> new ArrayList<>())
          .add(partition);
      store.loadPartition(partition, this::continueStep);
    }
    links.retainNodes(node ->
        continuesStreams
            && next.roles().getOwner(node) == worker
            && (routes.isRelay(node) || next.roles().getShards()[node] == node));
    publishersByOrigin.keySet().retainAll(continuesStreams ? unstartedBundles.keySet() : Set.of());
    continueStep();
  }

  /** Does what the messages and the loaded partitions now allow. */
  void continueStep() {
    Step current = step;
    if (current == null) {
      return;
    }
    links.deliverMessages(current);
    for (int origin : List.copyOf(unstartedBundles.keySet())) {
      List<Integer> indexes = requireNonNull(unstartedBundles.get(origin));
      if (indexes.stream().allMatch(partition -> isAvailable(current, partition))) {
        unstartedBundles.remove(origin);
        Publisher publisher =
            publishersByOrigin.computeIfAbsent(
                origin, _ -> links.createPublisher(indexes.getFirst()));
        List<OwnedPartition> partitions =
            indexes.stream()
                .map(index -> ownedPartitions.computeIfAbsent(index, this::takeOverPartition))
                .toList();
        bundles.add(
            new BundleStep(job, current, routes, tasks, links, publisher, partitions, this));

        bundles.getLast().start();
      }
    }
    bundles.forEach(BundleStep::continueIfReady);
  }

  void onSolution(Solution solution) {
    if (solution.getStep() == lastStepId) {
      bundles.forEach(bundle -> bundle.onSolution(solution));
    }
  }

  private boolean isAvailable(Step current, int partition) {
    return store.findLoaded(partition) != null
        && (!current.directive().containsHandovers(partition)
            || transfers.hasValues(partition, current.getId()));
  }

  private OwnedPartition takeOverPartition(int index) {
    OwnedPartition partition = requireNonNull(store.findLoaded(index));
    transfers.restoreValues(partition.getState());
    return partition;
  }

  @Override
  public void onReport(Report.Builder report) {
    if (report.getKind() == Report.Kind.CERTIFICATE && !hasReportedTraffic) {
      hasReportedTraffic = true;
      links.addTraffic(report);
    }
    tree.submitReport(report.build());
  }

  @Override
  public boolean allowsFurtherSweep(double sweepNanos, boolean hasNewInputs) {
    return workload.allowsFurtherSweep(sweepNanos, hasNewInputs);
  }

  @Override
  public void onTotals(Report.Builder report, double sweepNanos, long exchangeNanos) {
    workload.reportLoad(report, sweepNanos, exchangeNanos);
    onReport(report);
  }

  @Override
  public void onSnapshot(
      List<OwnedPartition> partitions, List<ResultPart> parts, Runnable onDurable) {
    long id = lastStepId;
    if (requireNonNull(step).directive().getSnapshot() == Directive.Snapshot.CHECKPOINT) {
      for (OwnedPartition partition : partitions) {
        IntStream.of(store.listHolders(partition.getIndex()))
            .filter(holder -> holder != worker)
            .forEach(holder -> transfers.sendValues(holder, id, partition.getState()));
      }
    }
    SnapshotBlocks.writeBlocks(
        checkpointer,
        id,
        partitions.stream().map(OwnedPartition::getIndex).toList(),
        parts,
        entries -> {
          onReport(
              Report.newBuilder()
                  .setStep(id)
                  .setKind(Report.Kind.BLOCKS)
                  .setPartitionCount(parts.size())
                  .addAllEntries(entries));
          if (step != null && step.getId() == id) {
            onDurable.run();
          }
        });
  }
}
