package io.stagger.algorithms.kmeans;

import io.stagger.algorithms.kmeans.encoding.WordReader;
import io.stagger.api.exact.ModelPart;
import io.stagger.api.result.ResultPart;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * The outcome of the last {@link SeedReplay} before one horizon. It has no coordinates.
 *
 * @param inertia the sum of the squared distances to the seeds of the earlier horizons, or 0 if
 *     that is unknown
 * @param startTime the start of the next interval, or infinity if none follows
 * @param rejections by row, the rejected candidates that have another event before the horizon
 * @param acceptedRows the new seeds, in order, until a round has fetched their coordinates
 */
record SeedDecision(
    double inertia,
    double startTime,
    NavigableMap<Long, Rejection> rejections,
    List<Long> acceptedRows)
    implements ModelPart {
  private static final int FIXED_BYTES = 2 * (Double.BYTES + Integer.BYTES);
  private static final int REJECTION_BYTES = Long.BYTES + 2 * Double.BYTES + Integer.BYTES;

  /** The next event of a candidate that has been rejected {@code count} times. */
  record Rejection(double time, double weight, int count) {}

  /** Returns the state before the first interval. */
  static SeedDecision createFirst(double inertia) {
    return new SeedDecision(inertia, 0, Collections.emptyNavigableMap(), List.of());
  }

  /** Returns the decision that ends a horizon. */
  static SeedDecision createLast(double inertia, List<Long> acceptedRows) {
    return new SeedDecision(
        inertia, Double.POSITIVE_INFINITY, Collections.emptyNavigableMap(), acceptedRows);
  }

  static SeedDecision decode(WordReader reader) {
    double inertia = reader.getDouble();
    double startTime = reader.getDouble();
    NavigableMap<Long, Rejection> rejections = new TreeMap<>();
    for (int count = reader.getInt(); count > 0; count--) {
      rejections.put(
          reader.getLong(), new Rejection(reader.getDouble(), reader.getDouble(), reader.getInt()));
    }
    List<Long> rows = LongStream.generate(reader::getLong).limit(reader.getInt()).boxed().toList();
    return new SeedDecision(inertia, startTime, rejections, rows);
  }

  SeedDecision withoutAcceptedRows() {
    return new SeedDecision(inertia, startTime, rejections, List.of());
  }

  @Override
  public long estimateBytes() {
    return FIXED_BYTES
        + (long) rejections.size() * REJECTION_BYTES
        + (long) acceptedRows.size() * Long.BYTES;
  }

  @Override
  public ByteBuffer encode() {
    ByteBuffer target =
        ByteBuffer.allocate(Math.toIntExact(estimateBytes())).order(ByteOrder.LITTLE_ENDIAN);
    target.putDouble(inertia).putDouble(startTime).putInt(rejections.size());
    rejections.forEach((row, rejection) ->
        target
            .putLong(row)
            .putDouble(rejection.time())
            .putDouble(rejection.weight())
            .putInt(rejection.count()));
    target.putInt(acceptedRows.size());
    acceptedRows.forEach(target::putLong);
    return target.flip();
  }

  @Override
  public List<ResultPart> listResultParts() {
    return List.of();
  }
}
