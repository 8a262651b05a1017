package io.stagger.worker.pipeline.runtime;

import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.spill.OutputStore;
import io.stagger.worker.pipeline.spill.PieceRun;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The inputs of several tasks, which are fetched together. The event loop fills it, and compute
 * threads read it once it is complete.
 */
final class InputBatch {
  private static final Comparator<InputRange> RANGE_ORDER =
      Comparator.comparing(InputRange::phase)
          .thenComparingInt(InputRange::output)
          .thenComparingInt(InputRange::firstTask)
          .thenComparingInt(InputRange::endTask)
          .thenComparingInt(InputRange::firstPartition);

  /** An output in this worker's store is damaged or deleted. */
  static final class LostInputException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final transient TaskKey producer;

    LostInputException(TaskKey producer, IOException cause) {
      super(cause);
      this.producer = producer;
    }
  }

  /** Adjacent ranges of the same producers. The sets and arrays start at the first producer. */
  static final class MergedRange {
    final int phase;
    final InputRange range;
    final BitSet missingProducers = new BitSet();

    /** The producers whose pieces each task reads from this worker's store. */
    final BitSet localProducers = new BitSet();

    /** The slot of the last request for each producer, or -1. */
    final int[] requestedSlots;

    /** By the task that wrote them. */
    final Map<Integer, List<Piece>> fetchedPieces = new HashMap<>();

    MergedRange(int phase, InputRange range, int taskCount) {
      this.phase = phase;
      this.range = range;
      requestedSlots =
          new int[Math.max(0, Math.min(range.endTask(), taskCount) - range.firstTask())];
      Arrays.fill(requestedSlots, -1);
      missingProducers.set(0, requestedSlots.length);
    }
  }

  /** The fetcher's times of the first request and the last reply. */
  long requestNanos;

  long replyNanos;

  private final List<MergedRange> mergedRanges = new ArrayList<>();
  private final Map<InputRange, MergedRange> mergedByRange = new HashMap<>();

  InputBatch(Collection<InputRange> ranges, StepChain chain) {
    List<InputRange> sorted = ranges.stream().distinct().sorted(RANGE_ORDER).toList();
    for (int start = 0, end; start < sorted.size(); start = end) {
      InputRange union = sorted.get(start);
      for (end = start + 1; end < sorted.size() && canMerge(union, sorted.get(end)); end++) {
        union =
            new InputRange(
                union.phase(),
                union.output(),
                union.firstTask(),
                union.endTask(),
                union.firstPartition(),
                Math.max(union.endPartition(), sorted.get(end).endPartition()));
      }
      int phase = chain.findPhase(union.phase());
      MergedRange merged = new MergedRange(phase, union, chain.getPhase(phase).getTaskCount());
      mergedRanges.add(merged);
      sorted.subList(start, end).forEach(range -> mergedByRange.put(range, merged));
    }
  }

  private static boolean canMerge(InputRange first, InputRange second) {
    return first.phase().equals(second.phase())
        && first.output() == second.output()
        && first.firstTask() == second.firstTask()
        && first.endTask() == second.endTask()
        && first.endPartition() >= second.firstPartition();
  }

  /** Takes the outputs of {@code producer} from this worker's store, whoever their holder is. */
  void markLocal(TaskKey producer) {
    for (MergedRange merged : mergedRanges) {
      int index = producer.task() - merged.range.firstTask();
      if (merged.phase == producer.phase() && index >= 0 && index < merged.requestedSlots.length) {
        merged.missingProducers.clear(index);
        merged.localProducers.set(index);
      }
    }
  }

  /**
   * Stops waiting for the producers that none of {@code ranges} reads. The scheduler does not
   * restore the lost inputs of a cancelled task.
   */
  void retainRanges(Stream<InputRange> ranges) {
    if (!isComplete()) {
      Set<MergedRange> retained = ranges.map(mergedByRange::get).collect(Collectors.toSet());
      mergedRanges.stream()
          .filter(merged -> !retained.contains(merged))
          .forEach(merged -> merged.missingProducers.clear());
    }
  }

  List<MergedRange> getMergedRanges() {
    return mergedRanges;
  }

  boolean isComplete() {
    return mergedRanges.stream().allMatch(merged -> merged.missingProducers.isEmpty());
  }

  /** Returns the pieces of one of the constructor's ranges, in the order of the task's contract. */
  List<Piece> collectPieces(InputRange range, OutputStore store) {
    MergedRange merged = Objects.requireNonNull(mergedByRange.get(range));
    List<Piece> pieces = new ArrayList<>();
    for (int index = 0; index < merged.requestedSlots.length; index++) {
      int task = range.firstTask() + index;
      int start = pieces.size();
      if (merged.localProducers.get(index)) {
        readLocalPieces(new TaskKey(merged.phase, task), range, store, pieces);
      } else {
        for (Piece piece : merged.fetchedPieces.getOrDefault(task, List.of())) {
          if (range.contains(task, piece.partition())) {
            pieces.add(piece);
          }
        }
      }
      if (pieces.size() > start + 1) {
        pieces.subList(start, pieces.size()).sort(Comparator.comparingInt(Piece::partition));
      }
    }
    return pieces;
  }

  private static void readLocalPieces(
      TaskKey producer, InputRange range, OutputStore store, List<Piece> pieces) {
    try {
      for (PieceRun run :
          store.selectRuns(
              producer.phase(),
              producer.task(),
              range.output(),
              range.firstPartition(),
              range.endPartition())) {
        run.readPieces(pieces);
      }
    } catch (IOException e) {
      throw new LostInputException(producer, e);
    }
  }
}
