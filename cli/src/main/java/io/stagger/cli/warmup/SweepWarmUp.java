package io.stagger.cli.warmup;

import io.stagger.algorithms.graph.PageRank;
import io.stagger.api.JobParameters;
import io.stagger.generator.graph.GraphShape;
import io.stagger.worker.fixedpoint.unit.Outbox;
import io.stagger.worker.fixedpoint.unit.Section;
import io.stagger.worker.fixedpoint.unit.SourceIndex;
import io.stagger.worker.fixedpoint.unit.TargetList;
import io.stagger.worker.fixedpoint.unit.TotalsOutbox;
import io.stagger.worker.fixedpoint.unit.Unit;
import io.stagger.worker.fixedpoint.unit.UnitJob;
import io.stagger.worker.fixedpoint.unit.UnitTotals;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Runs the tasks of a small PageRank on one thread, while the cluster of {@code --local} starts.
 * All threads would otherwise share the counters of profiled code; see
 * journal/fixed-point-start.md.
 */
public final class SweepWarmUp {
  /** With fewer cores, the compilers would delay the start. */
  private static final int MIN_CORE_COUNT = 8;

  private static final int WORKER_COUNT = 2;
  private static final int UNITS_PER_WORKER = 2;

  /** Each unit then has two tiles. */
  private static final int UNIT_EDGE_COUNT = 150_000;

  private static final int JOB_COUNT = 8;
  private static final int STEP_COUNT = 10;
  private static final int HOPS_PER_STEP = 4;

  private record Worker(
      List<Unit> units, SourceIndex index, List<Outbox> outboxes, int[] remoteUnits) {
    Outbox getOutbox() {
      return outboxes.getFirst();
    }
  }

  private final UnitJob job;
  private final List<Unit> units = new ArrayList<>();
  private final List<Worker> workers = new ArrayList<>();

  private SweepWarmUp(UnitJob job, List<MemorySegment> blocks) {
    this.job = job;
    blocks.forEach(block -> units.add(job.openUnit(units.size(), block, Map.of())));
    for (int source = 0; source < WORKER_COUNT; source++) {
      int first = source * UNITS_PER_WORKER;
      List<Unit> ownUnits = units.subList(first, first + UNITS_PER_WORKER);
      SourceIndex index = SourceIndex.derive(job, source, ownUnits);
      int[] remoteUnits =
          IntStream.range(0, units.size())
              .filter(unit -> unit < first || unit >= first + UNITS_PER_WORKER)
              .toArray();
      workers.add(new Worker(ownUnits, index, List.of(index.createOutbox()), remoteUnits));
      List<TargetList> lists = units.stream().map(Unit::getIndex).map(index::listTargets).toList();
      TargetList.decodeFrame(TargetList.encodeFrame(lists))
          .forEach(list -> units.get(list.getUnit()).addTargetList(list));
    }
  }

  /** A JVM without C2, as that of a small job, describes itself as an emulated client. */
  public static boolean isUseful() {
    return Runtime.getRuntime().availableProcessors() >= MIN_CORE_COUNT
        && !System.getProperty("java.vm.info", "").contains("emulated-client");
  }

  /** Returns the error bound of the last job. */
  public static double runJobs() {
    int unitCount = WORKER_COUNT * UNITS_PER_WORKER;
    var graph = new GeneratedUnits(GraphShape.WEB, unitCount, UNIT_EDGE_COUNT, 1);
    // The blocks of an import are byte arrays, and another kind would deoptimize their readers.
    List<MemorySegment> blocks =
        IntStream.range(0, unitCount)
            .mapToObj(index ->
                graph.encodeUnit(
                    index, (byteCount, _) -> MemorySegment.ofArray(new byte[(int) byteCount])))
            .toList();
    UnitJob job =
        UnitJob.create(
            new PageRank(), new JobParameters(Map.of(), Map.of()), graph.getMetadata(), Map.of());
    double errorBound = Double.POSITIVE_INFINITY;
    for (int count = 0; count < JOB_COUNT; count++) {
      var warmUp = new SweepWarmUp(job, blocks);
      warmUp.runSteps();
      errorBound = warmUp.computeErrorBound();
    }
    return errorBound;
  }

  private void runSteps() {
    List<UnitTotals> totals = new ArrayList<>();
    for (Worker worker : workers) {
      worker.units.forEach(unit -> totals.add(unit.publishValues(worker.getOutbox())));
      deliverSections(worker.getOutbox().drainSections(worker.remoteUnits, 0));
    }
    for (int step = 0; step < STEP_COUNT; step++) {
      double[] aggregates = reduceTotals(totals).aggregates();
      double residual = units.stream().mapToDouble(Unit::getPendingChange).sum();
      for (Worker worker : workers) {
        for (Unit unit : worker.units) {
          totals.set(
              unit.getIndex(),
              unit.runTask(aggregates, residual, worker.outboxes, worker.getOutbox()));
        }
        deliverSections(worker.getOutbox().drainSections(worker.remoteUnits, residual));
      }
      for (int hop = 0; hop < HOPS_PER_STEP; hop++) {
        runHop(residual);
      }
    }
  }

  private void runHop(double residual) {
    for (Worker worker : workers) {
      worker.units.forEach(
          unit -> unit.runSparseTask(residual, worker.outboxes, worker.getOutbox()));
      deliverSections(worker.getOutbox().drainUrgentSections(worker.remoteUnits));
    }
  }

  private void deliverSections(List<Section> sections) {
    Section.decodeFrame(Section.encodeFrame(sections))
        .forEach(section -> units.get(section.getUnit()).queueSection(section));
  }

  private double computeErrorBound() {
    List<UnitTotals> published = new ArrayList<>();
    List<TotalsOutbox> outboxes = new ArrayList<>();
    for (Worker worker : workers) {
      TotalsOutbox outbox = worker.index.createTotalsOutbox();
      outboxes.add(outbox);
      worker.units.forEach(unit -> published.add(unit.publishTotals(outbox, false)));
    }
    List<UnitTotals> residuals = new ArrayList<>();
    for (Unit unit : units) {
      List<Section> sections = new ArrayList<>();
      outboxes.forEach(outbox -> sections.addAll(outbox.listSections(new int[] {unit.getIndex()})));
      residuals.add(unit.applyTotals(sections, reduceTotals(published)));
    }
    return job.computeCertificate(reduceTotals(residuals)).errorBound();
  }

  private UnitTotals reduceTotals(List<UnitTotals> totals) {
    return totals.stream().reduce(job::reduceTotals).orElseThrow();
  }
}
