package io.stagger.benchmarks.formats;

import io.stagger.api.graph.VertexIds;
import io.stagger.api.points.PointDataset;
import io.stagger.api.result.ResultCodec;
import io.stagger.api.result.ResultPart;
import io.stagger.api.result.ResultValues;
import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.EdgeBatch;
import io.stagger.formats.edge.EdgeReader;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.OutputFormat;
import io.stagger.formats.output.ResultWriter;
import io.stagger.formats.output.StagedOutput;
import io.stagger.formats.point.PointReader;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * Reads or writes one format several times, and prints the first pass, which includes class loading
 * and compilation, and the fastest. Times are CPU seconds of the whole process.
 *
 * <p>Arguments: {@code edges|points|ranks LOCATION [OPTION=VALUE]...}. {@code ranks} writes.
 */
public final class FormatBenchmark {
  private static final int PASS_COUNT = 6;

  private FormatBenchmark() {}

  public static void main(String[] arguments) {
    Map<String, String> options = new HashMap<>();
    for (String option : List.of(arguments).subList(2, arguments.length)) {
      String[] nameAndValue = option.split("=", 2);
      options.put(nameAndValue[0], nameAndValue[1]);
    }
    String location = arguments[1];
    FileAccess files = FileAccess.createUnrestricted();
    LongSupplier pass =
        switch (arguments[0]) {
          case "edges" -> () -> readEdges(files.listFiles(location), ReadOptions.parse(options));
          case "points" -> () -> readPoints(files.listFiles(location), ReadOptions.parse(options));
          case "ranks" -> createRankWriter(files, location, options);
          default ->
              throw new IllegalArgumentException(
                  "expected edges, points or ranks, but got " + arguments[0]);
        };
    double[] seconds = new double[PASS_COUNT];
    long rowCount = 0;
    for (int index = 0; index < PASS_COUNT; index++) {
      Duration start = getCpuTime();
      rowCount = pass.getAsLong();
      seconds[index] = getCpuTime().minus(start).toNanos() / 1e9;
    }
    double fastest = Arrays.stream(seconds).min().orElseThrow();
    System.out.printf(
        "%d rows; first pass %.2f s; fastest %.2f s, %.1f ns a row%n",
        rowCount, seconds[0], fastest, fastest * 1e9 / rowCount);
  }

  private static Duration getCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private static long readEdges(List<InputFile> files, ReadOptions options) {
    RowShape shape = options.weighted() ? RowShape.WEIGHTED_EDGE : RowShape.EDGE;
    IdType idType = EdgeReader.resolveSchema(files, shape, options.idType(), options).idType();
    EdgeBatch batch = new EdgeBatch();
    long rowCount = 0;
    for (InputFile file : files) {
      try (EdgeReader reader = EdgeReader.open(FileSplit.of(file), shape, idType, options)) {
        while (reader.read(batch)) {
          rowCount += batch.count;
        }
      }
    }
    return rowCount;
  }

  private static long readPoints(List<InputFile> files, ReadOptions options) {
    float[] batch = new float[2 * PointDataset.MAX_DIMENSION_COUNT];
    long rowCount = 0;
    for (InputFile file : files) {
      try (PointReader reader = PointReader.open(FileSplit.of(file), options)) {
        int maxRowCount = batch.length / Math.max(1, reader.getDimensionCount());
        int count;
        while ((count = reader.readRows(batch, maxRowCount)) > 0) {
          rowCount += count;
        }
      }
    }
    return rowCount;
  }

  private static LongSupplier createRankWriter(
      FileAccess files, String location, Map<String, String> options) {
    int rowCount = Integer.parseInt(options.getOrDefault("rows", "1000000"));
    double[] ranks = new Random(1).doubles(rowCount, 0, 2.0 / rowCount).toArray();
    VertexIds ids = new VertexIds.Numeric(LongStream.range(0, rowCount).toArray());
    MemorySegment block =
        ResultCodec.encode(List.of(new ResultPart.Table("ranks", ids, ResultValues.of(ranks))));
    return () -> {
      try (StagedOutput output = StagedOutput.create(location, false)) {
        new ResultWriter(files, output.getStagingLocation(), OutputFormat.parse(options), 0)
            .writeBlock(0, block);
      }
      return rowCount;
    };
  }
}
