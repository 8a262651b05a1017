package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.KMeansModel.Finished;
import io.stagger.algorithms.kmeans.KMeansModel.Lloyd;
import io.stagger.algorithms.kmeans.KMeansModel.Seeding;
import io.stagger.algorithms.kmeans.centroids.Centroids;
import io.stagger.algorithms.kmeans.encoding.WordReader;
import io.stagger.api.exact.ModelPart;
import io.stagger.api.result.ResultPart;
import io.stagger.api.result.ResultValues;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a model: a version, a kind, and that kind's fields, as little-endian words.
 * Its parts are ranges of centroids, with the fields that lie beside them.
 */
final class ModelCodec {
  private static final int VERSION = 2;

  /** That version stored an order of the centroids after them. */
  private static final int ORDERED_VERSION = 1;

  private static final int SEEDING = 0;
  private static final int LLOYD = 1;
  private static final int FINISHED = 2;
  private static final int VALUES_PER_PART = 1 << 20;
  private static final int MAX_SCALAR_BYTES = 32;

  /** {@code resultName} is null if the centroids are no result. */
  private record CentroidRange(
      ByteBuffer prefix,
      Centroids centroids,
      int fromRow,
      int toRow,
      ByteBuffer suffix,
      @Nullable String resultName)
      implements ModelPart {
    @Override
    public long estimateBytes() {
      return (long) (toRow - fromRow) * centroids.getDimensionCount() * Float.BYTES;
    }

    @Override
    public ByteBuffer encode() {
      int length = centroids.getDimensionCount();
      int valueBytes = (toRow - fromRow) * length * Float.BYTES;
      ByteBuffer target = allocateBytes(prefix.remaining() + valueBytes + suffix.remaining());
      target
          .put(prefix.duplicate())
          .asFloatBuffer()
          .put(centroids.getValues(), fromRow * length, (toRow - fromRow) * length);
      return target.position(target.position() + valueBytes).put(suffix.duplicate()).flip();
    }

    @Override
    public List<ResultPart> listResultParts() {
      if (resultName == null) {
        return List.of();
      }
      int length = centroids.getDimensionCount();
      float[] values = Arrays.copyOfRange(centroids.getValues(), fromRow * length, toRow * length);
      return List.of(
          new ResultPart.ArraySlice(resultName, fromRow, length, ResultValues.of(values)));
    }
  }

  private record FinalSums(Finished model) implements ModelPart {
    @Override
    public long estimateBytes() {
      return (long) model.clusterSizes().length * Long.BYTES;
    }

    @Override
    public ByteBuffer encode() {
      ByteBuffer target = allocateBytes((model.clusterSizes().length + 1) * Long.BYTES);
      Arrays.stream(model.clusterSizes()).forEach(target::putLong);
      return target.putDouble(model.inertia()).flip();
    }

    @Override
    public List<ResultPart> listResultParts() {
      return List.of(
          new ResultPart.ArraySlice("cluster-sizes", 0, 0, ResultValues.of(model.clusterSizes())));
    }
  }

  private ModelCodec() {}

  static List<ModelPart> listParts(KMeansModel model, KMeansSettings settings) {
    return switch (model) {
      case Seeding seeding -> listSeedingParts(seeding);
      case Lloyd lloyd -> listRoundParts(lloyd, LLOYD, settings);
      case Finished finished -> {
        List<ModelPart> parts = listRoundParts(finished.lastRound(), FINISHED, settings);
        parts.add(new FinalSums(finished));
        yield parts;
      }
    };
  }

  static KMeansModel decodeParts(List<ByteBuffer> encodings, int dimensionCount) {
    WordReader reader = new WordReader(encodings);
    int version = reader.getInt();
    if (version != VERSION && version != ORDERED_VERSION) {
      throw new IllegalArgumentException(
          "the k-means model has format version %d, but this release reads up to version %d"
              .formatted(version, VERSION));
    }
    int kind = reader.getInt();
    Centroids centroids = new Centroids(reader.getFloats(reader.getInt()), dimensionCount);
    if (kind == SEEDING) {
      return new Seeding(centroids, decodeProgress(reader, dimensionCount));
    }
    if (version == ORDERED_VERSION) {
      reader.getFloats(centroids.getCount());
    }
    Centroids initial = new Centroids(reader.getFloats(reader.getInt()), dimensionCount);
    int updateCount = reader.getInt();
    boolean isLastRound = reader.getInt() != 0;
    Lloyd round = new Lloyd(centroids, initial, updateCount, isLastRound, reader.getDouble());
    if (kind == LLOYD) {
      return round;
    }
    long[] clusterSizes = new long[centroids.getCount()];
    Arrays.setAll(clusterSizes, _ -> reader.getLong());
    return new Finished(round, clusterSizes, reader.getDouble());
  }

  /** No checkpoint has a model of this kind, so its form is free to change. */
  private static List<ModelPart> listSeedingParts(Seeding model) {
    SeedProgress progress = model.progress();
    SeedIntervals intervals = progress.intervals();
    List<ModelPart> parts =
        listRanges(
            target -> target.putInt(VERSION).putInt(SEEDING),
            model.centroids(),
            target -> target.putInt(progress.batches().size()),
            null);
    progress
        .batches()
        .forEach(batch -> parts.addAll(listRanges(_ -> {}, batch.getSeeds(), _ -> {}, null)));
    parts.addAll(
        listRanges(
            _ -> {},
            progress.tail(),
            target -> target.putInt(intervals.maxEventCount()).putInt(intervals.pilotEventCount()),
            null));
    parts.add(progress.decision());
    return parts;
  }

  private static SeedProgress decodeProgress(WordReader reader, int dimensionCount) {
    List<SeedBatches> batches = new ArrayList<>();
    for (int count = reader.getInt(); count > 0; count--) {
      batches.add(
          new SeedBatches(new Centroids(reader.getFloats(reader.getInt()), dimensionCount)));
    }
    Centroids tail = new Centroids(reader.getFloats(reader.getInt()), dimensionCount);
    SeedIntervals intervals = new SeedIntervals(reader.getInt(), reader.getInt());
    return new SeedProgress(intervals, batches, tail, SeedDecision.decode(reader));
  }

  private static List<ModelPart> listRoundParts(Lloyd round, int kind, KMeansSettings settings) {
    boolean hasResults = !settings.isAssignment();
    List<ModelPart> parts =
        listRanges(
            target -> target.putInt(VERSION).putInt(kind),
            round.centroids(),
            _ -> {},
            hasResults ? "centroids" : null);
    parts.addAll(
        listRanges(
            _ -> {},
            round.initialCentroids(),
            target ->
                target
                    .putInt(round.updateCount())
                    .putInt(round.isLastRound() ? 1 : 0)
                    .putDouble(round.centroidShift()),
            hasResults && kind == FINISHED ? "initial-centroids" : null));
    return parts;
  }

  /** Stores the value count and the values of {@code centroids}, between other fields. */
  private static List<ModelPart> listRanges(
      Consumer<ByteBuffer> prefixWriter,
      Centroids centroids,
      Consumer<ByteBuffer> suffixWriter,
      @Nullable String resultName) {
    ByteBuffer prefix = allocateBytes(MAX_SCALAR_BYTES);
    prefixWriter.accept(prefix);
    prefix.putInt(centroids.getValues().length).flip();
    ByteBuffer suffix = allocateBytes(MAX_SCALAR_BYTES);
    suffixWriter.accept(suffix);
    suffix.flip();
    int rowsPerPart = VALUES_PER_PART / centroids.getDimensionCount();
    List<ModelPart> parts = new ArrayList<>();
    for (int fromRow = 0; fromRow == 0 || fromRow < centroids.getCount(); fromRow += rowsPerPart) {
      int toRow = Math.min(centroids.getCount(), fromRow + rowsPerPart);
      parts.add(
          new CentroidRange(
              fromRow == 0 ? prefix : allocateBytes(0),
              centroids,
              fromRow,
              toRow,
              toRow == centroids.getCount() ? suffix : allocateBytes(0),
              resultName));
    }
    return parts;
  }

  private static ByteBuffer allocateBytes(int byteCount) {
    return ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
  }
}
