package io.stagger.worker.fixedpoint.unit;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.JobParameters;
import io.stagger.api.fixedpoint.Certificate;
import io.stagger.api.fixedpoint.FixedPointAlgorithm;
import io.stagger.api.result.ResultValues;
import io.stagger.worker.dataset.StoredGraphMetadata;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Runs a job's units on one thread, in a random order and with random delays and moves. The first
 * two slots share a relay for each unit, and the others send directly.
 */
final class UnitGrid {
  private static final int SLOT_COUNT = 4;
  private static final int RELAY_SOURCE = 1000;
  private static final int MAX_STEP_COUNT = 3000;

  final UnitJob job;
  final List<Unit> units = new ArrayList<>();

  /** The probability with which a section of changes or minima is lost. */
  double lossProbability;

  double moveProbability = 0.05;
  int stepCount;
  int globalRoundCount;
  long totalWork;

  private final SplittableRandom random;
  private final int[] allUnits;
  private final List<MemorySegment> blocks;

  /** Those of the slots, and then the explicit one of each unit. */
  private final List<SourceIndex> indexes = new ArrayList<>();

  private final List<Outbox> outboxes;
  private final List<Relay> relays = new ArrayList<>();
  private final boolean[] runsOnStandby;
  private final UnitTotals[] latestTotals;
  private final List<Section> delayedSections = new ArrayList<>();

  UnitGrid(
      SplittableRandom random,
      EdgeList edges,
      FixedPointAlgorithm algorithm,
      Map<String, String> parameters) {
    this.random = random;
    StoredGraphMetadata graph =
        edges.cutUnits(random, random.nextInt(1, edges.vertexCount() > 100_000 ? 4 : 24));
    job = UnitJob.create(algorithm, new JobParameters(parameters, Map.of()), graph, Map.of());
    allUnits = IntStream.range(0, graph.getUnitCount()).toArray();
    blocks = Arrays.stream(allUnits).mapToObj(unit -> edges.encodeUnit(graph, unit)).toList();
    runsOnStandby = new boolean[allUnits.length];
    latestTotals = new UnitTotals[allUnits.length];
    for (int unit : allUnits) {
      units.add(job.openUnit(unit, blocks.get(unit), Map.of()));
    }
    for (int slot : IntStream.range(0, SLOT_COUNT).toArray()) {
      List<Unit> homeUnits = units.stream().filter(u -> u.getIndex() % SLOT_COUNT == slot).toList();
      indexes.add(SourceIndex.derive(job, slot, homeUnits));
    }
    for (Unit unit : units) {
      indexes.add(SourceIndex.derive(job, Section.EXPLICIT, List.of(unit)));
      int index = unit.getIndex();
      List<TargetList> lists =
          List.of(indexes.get(0).listTargets(index), indexes.get(1).listTargets(index));
      relays.add(new Relay(job, RELAY_SOURCE, index, lists));
      addTargetLists(unit);
    }
    outboxes = indexes.stream().map(SourceIndex::createOutbox).toList();
  }

  private void addTargetLists(Unit unit) {
    List<TargetList> lists = new ArrayList<>(List.of(relays.get(unit.getIndex()).listTargets()));
    indexes.subList(0, SLOT_COUNT).forEach(index -> lists.add(index.listTargets(unit.getIndex())));
    TargetList.decodeFrame(TargetList.encodeFrame(lists)).forEach(unit::addTargetList);
  }

  private int findSender(Unit unit) {
    int index = unit.getIndex();
    return runsOnStandby[index] ? SLOT_COUNT + index : index % SLOT_COUNT;
  }

  private void moveUnitAtRandom(int index) {
    if (random.nextDouble() < moveProbability) {
      Unit moved = job.openUnit(index, blocks.get(index), Map.of());
      addTargetLists(moved);
      moved.decodeState(units.set(index, moved).encodeState());
      runsOnStandby[index] = !runsOnStandby[index];
    }
  }

  private UnitTotals runOnAllUnits(Function<Unit, UnitTotals> task) {
    for (int index : shuffle(Arrays.stream(allUnits).boxed().toList())) {
      moveUnitAtRandom(index);
      latestTotals[index] = task.apply(units.get(index));
      totalWork += units.get(index).getLastWork();
    }
    return reduceLatestTotals();
  }

  private UnitTotals reduceLatestTotals() {
    return Arrays.stream(latestTotals).reduce(job::reduceTotals).orElseThrow();
  }

  private <T> List<T> shuffle(List<T> elements) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }

  private static List<Section> transmit(List<Section> sections) {
    return Section.decodeFrame(Section.encodeFrame(sections));
  }

  /** Returns the exact totals of the present values. */
  UnitTotals runGlobalRound() {
    globalRoundCount++;
    outboxes.forEach(Outbox::clear);
    relays.forEach(Relay::clear);
    delayedSections.clear();
    units.forEach(Unit::clearSections);
    List<TotalsOutbox> totals = indexes.stream().map(SourceIndex::createTotalsOutbox).toList();
    UnitTotals published =
        runOnAllUnits(
            unit -> unit.publishTotals(totals.get(findSender(unit)), globalRoundCount > 1));
    return runOnAllUnits(unit -> {
      List<Section> sections = new ArrayList<>();
      totals.forEach(outbox -> sections.addAll(outbox.listSections(new int[] {unit.getIndex()})));
      List<Section> combined = relays.get(unit.getIndex()).combineTotals(shuffle(sections));
      return unit.applyTotals(shuffle(transmit(combined)), published);
    });
  }

  private void drainOutboxes(double probability, double residual) {
    for (Outbox outbox : outboxes) {
      int[] drained =
          Arrays.stream(allUnits).filter(_ -> random.nextDouble() < probability).toArray();
      List<Section> sections = outbox.drainSections(drained, residual);
      sections.addAll(outbox.drainUrgentSections(allUnits));
      for (Section section : transmit(sections)) {
        relays.get(section.getUnit()).addSection(section);
      }
    }
    for (Relay relay : relays) {
      boolean drainsAll = random.nextDouble() < probability;
      delayedSections.addAll(
          transmit(drainsAll ? relay.drainSections(residual) : relay.drainUrgentSections()));
    }
  }

  private void deliverSections(Unit unit) {
    for (Section section : delayedSections) {
      if (section.getUnit() == unit.getIndex() && random.nextDouble() >= lossProbability) {
        unit.queueSection(section);
      }
    }
    delayedSections.removeIf(section -> section.getUnit() == unit.getIndex());
  }

  private double sumPendingChanges() {
    return units.stream().mapToDouble(Unit::getPendingChange).sum()
        + outboxes.stream().mapToDouble(Outbox::getPendingChange).sum()
        + relays.stream().mapToDouble(Relay::getPendingChange).sum()
        + delayedSections.stream().mapToDouble(Section::getChange).sum();
  }

  private boolean isWithinTolerance(UnitTotals totals) {
    return job.computeCertificate(totals).errorBound() <= job.getJob().getTolerance();
  }

  private void runEagerTasks(double[] constantAggregates) {
    UnitTotals totals;
    do {
      assertThat(++stepCount).isLessThan(MAX_STEP_COUNT);
      double residual = sumPendingChanges();
      totals =
          runOnAllUnits(unit -> {
            drainOutboxes(2.0 / allUnits.length, residual);
            deliverSections(unit);
            Outbox outbox = outboxes.get(findSender(unit));
            double[] aggregates =
                job.getJob().acceptsConstantAggregates()
                    ? constantAggregates
                    : reduceLatestTotals().aggregates();
            return unit.runTask(aggregates, residual, List.of(outbox), outbox);
          });
    } while (!isWithinTolerance(new UnitTotals(2 * sumPendingChanges(), totals.aggregates(), 0))
        && units.stream().noneMatch(Unit::hasRejectedUpdate));
  }

  /** Runs until a global round certifies the tolerance, or for the job's fixed round count. */
  Certificate runToCompletion() {
    double[] firstAggregates = new double[0];
    if (job.getMode() != ExchangeMode.TOTALS) {
      firstAggregates =
          runOnAllUnits(unit -> unit.publishValues(outboxes.get(findSender(unit)))).aggregates();
      drainOutboxes(1, 0);
      runEagerTasks(firstAggregates);
    }
    int fixedRoundCount = job.getJob().getFixedRoundCount();
    while (true) {
      UnitTotals totals = runGlobalRound();
      if (fixedRoundCount > 0 ? stepCount == fixedRoundCount : isWithinTolerance(totals)) {
        return job.computeCertificate(totals);
      }
      lossProbability /= 2;
      if (job.getMode() == ExchangeMode.TOTALS
          || units.stream().anyMatch(Unit::hasRejectedUpdate)) {
        assertThat(++stepCount).isLessThan(MAX_STEP_COUNT);
        runOnAllUnits(unit -> unit.sweepTotals(totals.aggregates()));
      } else {
        runEagerTasks(firstAggregates);
      }
    }
  }

  double[] readValues() {
    return units.stream()
        .map(unit -> unit.toResultPart(unit.copyValues()).values())
        .flatMapToDouble(values -> Arrays.stream(convertValues(values)))
        .toArray();
  }

  private static double[] convertValues(ResultValues values) {
    return switch (values.type()) {
      case INT64 ->
          Arrays.stream(values.toLongArray())
              .mapToDouble(value -> value == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : value)
              .toArray();
      default -> values.toDoubleArray();
    };
  }
}
