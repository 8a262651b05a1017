package io.stagger.worker.pipeline;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.stagger.formats.edge.EdgeBatch;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs a whole pipeline in this JVM, with all outputs on the heap. */
public final class LocalPipeline {
  /** The totals of one phase. */
  public record PhaseStatistics(
      int taskCount,
      long cpuNanos,
      long pieceCount,
      long outputBytes,
      long maxInputBytes,
      long maxReservedBytes) {}

  private final IntFunction<Predicate<EdgeBatch>> splitOpener;
  private final boolean checksDeterminism;
  private final Map<String, List<Run>> runsByPhase = new HashMap<>();
  private final Map<String, PhaseStatistics> statistics = new LinkedHashMap<>();
  private List<Run> lastRuns = List.of();
  private List<MemorySegment> sourceBlocks = List.of();

  /**
   * Creates a runner.
   *
   * @param splitOpener returns a new {@link TaskContext#readRows} for the split at an index
   * @param checksDeterminism whether every task runs again after a cancelled run, and must give the
   *     same bytes
   */
  public LocalPipeline(IntFunction<Predicate<EdgeBatch>> splitOpener, boolean checksDeterminism) {
    this.splitOpener = splitOpener;
    this.checksDeterminism = checksDeterminism;
  }

  public void setSourceBlocks(List<MemorySegment> blocks) {
    sourceBlocks = blocks;
  }

  /** Runs {@code first} and all later phases, with the tasks of each on the common pool. */
  public Step.Completion runPipeline(Phase first) {
    Step step = first;
    while (step instanceof Phase phase) {
      List<Run> runs =
          IntStream.range(0, phase.getTaskCount())
              .parallel()
              .mapToObj(task -> runTask(phase, task))
              .toList();
      assertNull(runsByPhase.put(phase.getName(), runs), "repeated phase " + phase.getName());
      lastRuns = runs;
      for (OutputId id : phase.listReleasedOutputs()) {
        Objects.requireNonNull(runsByPhase.get(id.phase()))
            .forEach(run -> run.outputs.remove(id.output()));
      }
      List<Piece> pieces = runs.stream().flatMap(run -> run.listAllPieces().stream()).toList();
      statistics.put(
          phase.getName(),
          new PhaseStatistics(
              runs.size(),
              runs.stream().mapToLong(run -> run.cpuNanos).sum(),
              pieces.size(),
              pieces.stream().mapToLong(Piece::length).sum(),
              runs.stream().mapToLong(run -> run.inputBytes).max().orElse(0),
              runs.stream().mapToLong(run -> run.reservedBytes).max().orElse(0)));
      step =
          phase.planNextStep(phase.reduceSummaries(runs.stream().map(run -> run.summary).toList()));
    }
    return (Step.Completion) step;
  }

  /** Returns the blocks with {@code role} of the last phase, by partition. */
  public List<MemorySegment> listBlocks(String role) {
    Map<Integer, MemorySegment> blocks = new TreeMap<>();
    lastRuns.forEach(run -> blocks.putAll(run.blocks.getOrDefault(role, new TreeMap<>())));
    return List.copyOf(blocks.values());
  }

  public Map<String, PhaseStatistics> getStatistics() {
    return statistics;
  }

  private Run runTask(Phase phase, int task) {
    Run run = new Run(phase, task, Integer.MAX_VALUE);
    if (checksDeterminism) {
      runCancelledTask(phase, task, run.writeCount / 2);
      Run repeated = new Run(phase, task, Integer.MAX_VALUE);
      String name = phase.getName() + " " + task;
      assertArrayEquals(run.summary, repeated.summary, name);
      assertEquals(describeOutputs(run), describeOutputs(repeated), name);
    }
    return run;
  }

  /** A cancellation must leave nothing in the objects that the next run reuses. */
  private void runCancelledTask(Phase phase, int task, int maxWriteCount) {
    try {
      assertEquals(0, new Run(phase, task, maxWriteCount).writeCount);
    } catch (CancellationException expected) {
      // Only a task that writes nothing returns.
    }
  }

  private static List<Object> describeOutputs(Run run) {
    List<Object> outputs = new ArrayList<>();
    run.listAllPieces().forEach(piece -> outputs.add(List.of(piece.partition(), piece.toBuffer())));
    run.blocks.values().stream()
        .flatMap(blocks -> blocks.values().stream())
        .forEach(block -> outputs.add(block.asByteBuffer()));
    return outputs;
  }

  private final class Run implements TaskContext {
    private final int task;
    private final List<List<Piece>> inputs;
    private final Map<Integer, TreeMap<Integer, List<Piece>>> outputs = new TreeMap<>();
    private final Map<String, TreeMap<Integer, MemorySegment>> blocks = new TreeMap<>();
    private final long inputBytes;
    private final long cpuNanos;
    private final byte[] summary;
    private final int maxWriteCount;
    private int writeCount;
    private long reservedBytes;
    private @Nullable Predicate<EdgeBatch> reader;

    Run(Phase phase, int task, int maxWriteCount) {
      this.maxWriteCount = maxWriteCount;
      this.task = task;
      inputs = new ArrayList<>(phase.listInputs(task).stream().map(this::collectPieces).toList());
      inputBytes = inputs.stream().flatMap(List::stream).mapToLong(Piece::length).sum();
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      summary = phase.runTask(task, this);
      cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
      inputs.clear();
    }

    @Override
    public void reserveMemory(long byteCount) {
      reservedBytes = byteCount;
    }

    private List<Piece> collectPieces(InputRange range) {
      List<Run> runs = Objects.requireNonNull(runsByPhase.get(range.phase()), range.phase());
      List<Piece> pieces = new ArrayList<>();
      for (int index = range.firstTask(); index < Math.min(range.endTask(), runs.size()); index++) {
        runs.get(index)
            .outputs
            .getOrDefault(range.output(), new TreeMap<>(Comparator.naturalOrder()))
            .subMap(range.firstPartition(), range.endPartition())
            .values()
            .forEach(pieces::addAll);
      }
      return pieces;
    }

    private void countWrite() {
      if (writeCount++ == maxWriteCount) {
        throw new CancellationException();
      }
    }

    List<Piece> listAllPieces() {
      return outputs.values().stream()
          .flatMap(partitions -> partitions.values().stream())
          .flatMap(List::stream)
          .toList();
    }

    @Override
    public boolean readRows(EdgeBatch batch) {
      if (reader == null) {
        reader = splitOpener.apply(task);
      }
      return reader.test(batch);
    }

    @Override
    public List<Piece> getPieces(int inputIndex) {
      return inputs.get(inputIndex);
    }

    @Override
    public void writePiece(int output, int partition, byte[] bytes, int offset, int length) {
      countWrite();
      // The padding gives each piece a nonzero offset, as in the runtime.
      byte[] padded = new byte[length + 1];
      System.arraycopy(bytes, offset, padded, 1, length);
      outputs
          .computeIfAbsent(output, _ -> new TreeMap<>())
          .computeIfAbsent(partition, _ -> new ArrayList<>())
          .add(new Piece(task, partition, padded, 1, length));
    }

    @Override
    public MemorySegment getSourceBlock() {
      return sourceBlocks.get(task);
    }

    @Override
    public void storeBlock(String role, int partition, MemorySegment content) {
      countWrite();
      blocks.computeIfAbsent(role, _ -> new TreeMap<>()).put(partition, content);
    }
  }
}
