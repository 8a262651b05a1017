package io.stagger.cli.warmup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.stagger.api.JobParameters;
import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.EdgeBatch;
import io.stagger.formats.edge.EdgeReader;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.InputFile;
import io.stagger.worker.graphimport.ImportSettings;
import io.stagger.worker.graphimport.phases.GraphPipeline;
import io.stagger.worker.pipeline.InputRange;
import io.stagger.worker.pipeline.Phase;
import io.stagger.worker.pipeline.Piece;
import io.stagger.worker.pipeline.Step;
import io.stagger.worker.pipeline.TaskContext;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Imports a small graph in memory while the cluster of {@code --local} starts. Each phase of the
 * job's import would otherwise run profiled code on all threads until C2 has compiled its loops;
 * see journal/import-cache-misses.md.
 */
public final class ImportWarmUp {
  /** With fewer cores, the compilers would delay the start. */
  private static final int MIN_CORE_COUNT = 8;

  /** Enough for links beyond the 32,767 ids that an int16 spans. */
  private static final int PAGE_COUNT = 60_000;

  /** The ids then have two lengths. */
  private static final int FIRST_ID = 980_000;

  private static final int IMPORT_COUNT = 4;
  private static final long MEMORY_BYTES = 1 << 30;

  private record OutputKey(String phase, int output) {}

  private final EdgeReader reader;

  /** Each list is ordered by task, and then by partition. */
  private final Map<OutputKey, List<Piece>> piecesByOutput = new HashMap<>();

  private ImportWarmUp(EdgeReader reader) {
    this.reader = reader;
  }

  /** A JVM without C2, as that of a small job, describes itself as an emulated client. */
  public static boolean isUseful() {
    return Runtime.getRuntime().availableProcessors() >= MIN_CORE_COUNT
        && !System.getProperty("java.vm.info", "").contains("emulated-client");
  }

  /** Returns the metrics of the last import. */
  public static Map<String, Double> runImports() {
    InputFile file = createEdgeFile();
    Map<String, Double> metrics = Map.of();
    for (int count = 0; count < IMPORT_COUNT; count++) {
      try (EdgeReader reader =
          EdgeReader.open(FileSplit.of(file), RowShape.EDGE, IdType.INTEGER, ReadOptions.DEFAULT)) {
        metrics = new ImportWarmUp(reader).runPhases(file.size());
      }
    }
    return metrics;
  }

  /** A crawl with dangling pages, of which a sixth of the links have any target. */
  private static InputFile createEdgeFile() {
    var random = new SplittableRandom(1);
    var text = new StringBuilder();
    for (int page = 0; page < PAGE_COUNT; page++) {
      for (int degree = random.nextInt(-3, 16); degree > 0; degree--) {
        int target =
            random.nextInt(6) == 0 ? random.nextInt(PAGE_COUNT) : page + random.nextInt(-50, 50);
        text.append(FIRST_ID + page).append('\t').append(FIRST_ID + target).append('\n');
      }
    }
    byte[] bytes = text.toString().getBytes(ISO_8859_1);
    return new InputFile(
        "warm-up.tsv",
        bytes.length,
        0,
        () ->
            (position, target) -> {
              int offset = (int) Math.min(position, bytes.length);
              target.put(bytes, offset, Math.min(target.remaining(), bytes.length - offset));
            });
  }

  private Map<String, Double> runPhases(long inputBytes) {
    Step step =
        GraphPipeline.createFirstPhase(
            new ImportSettings(
                Stream.of(new ImportSettings.Split(ImportSettings.SplitKind.EDGES, inputBytes))
                    .toList(),
                /* textIds= */ false,
                /* weighted= */ false,
                /* undirected= */ false,
                /* workerCount= */ 1,
                /* threadCount= */ 1,
                /* workerMemoryBytes= */ MEMORY_BYTES,
                /* taskMemoryBytes= */ MEMORY_BYTES,
                /* maxBlockBytes= */ MEMORY_BYTES,
                new JobParameters(Map.of(), Map.of())));
    while (step instanceof Phase phase) {
      List<byte[]> summaries = new ArrayList<>();
      for (int task = 0; task < phase.getTaskCount(); task++) {
        summaries.add(phase.runTask(task, new MemoryContext(phase, task)));
      }
      step = phase.planNextStep(phase.reduceSummaries(summaries));
    }
    return step.getMetrics();
  }

  /** The phases of a sorted input write each task's partitions in ascending order. */
  private final class MemoryContext implements TaskContext {
    private final Phase phase;
    private final int task;

    MemoryContext(Phase phase, int task) {
      this.phase = phase;
      this.task = task;
    }

    @Override
    public boolean readRows(EdgeBatch batch) {
      return reader.read(batch);
    }

    /** Another class of list than that of a real task would deoptimize the callers. */
    @Override
    public List<Piece> getPieces(int inputIndex) {
      InputRange range = phase.listInputs(task).get(inputIndex);
      var key = new OutputKey(range.phase(), range.output());
      return piecesByOutput.getOrDefault(key, List.of()).stream()
          .filter(piece -> range.contains(piece.task(), piece.partition()))
          .collect(Collectors.toCollection(ArrayList::new));
    }

    @Override
    public void writePiece(int output, int partition, byte[] bytes, int offset, int length) {
      byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
      piecesByOutput
          .computeIfAbsent(new OutputKey(phase.getName(), output), _ -> new ArrayList<>())
          .add(new Piece(task, partition, copy, 0, length));
    }

    @Override
    public MemorySegment getSourceBlock() {
      throw new IllegalStateException("an import has no source block");
    }

    @Override
    public void storeBlock(String role, int partition, MemorySegment content) {}
  }
}
