package io.stagger.worker.exact;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.exact.ModelPart;
import io.stagger.api.exact.ModelStatus;
import io.stagger.api.exact.ParallelLoop;
import io.stagger.api.exact.PartitionMapper;
import io.stagger.api.exact.RowTable;
import io.stagger.api.exact.ShardedRoundJob;
import io.stagger.api.points.PointPartition;
import io.stagger.api.result.ResultPart;
import io.stagger.worker.exact.HashChainJob.Model;
import io.stagger.worker.exact.state.RowCodec;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A {@link HashChainJob} on the sharded contract. Its model has parts that check their order. */
final class ShardedHashChainJob implements ShardedRoundJob<Model> {
  private static final long FIRST_PADDING_KEY = 1000;
  private static final int PART_BYTES = 2 * Integer.BYTES + Long.BYTES;

  /** The calls of {@link PartitionMapper#clearCombinedSums}. */
  int clearCount;

  /** The row counts of the shards of the one round that has a single shard. */
  final Set<Integer> singleShardRowCounts = new HashSet<>();

  /** The most rows that one call of {@link #reduceShard} has had in another round. */
  int maxShardRowCount;

  /** The length of a row that each map adds under a key of its own. The model ignores it. */
  int paddingLength;

  /** The unused bytes at the start of each update. */
  int updatePaddingBytes;

  /** The calls of {@link PartitionMapper#prepareNextMap}. */
  int preparationCount;

  /** The result of {@link #preparesModel}. */
  boolean preparesModels;

  private final HashChainJob job;
  private final long sumBytes;
  private final int partCount;

  ShardedHashChainJob(HashChainJob job, long sumBytes, int partCount) {
    this.job = job;
    this.sumBytes = sumBytes;
    this.partCount = partCount;
  }

  @Override
  public long estimateSumBytes() {
    return sumBytes;
  }

  @Override
  public boolean preparesModel(Model model) {
    return preparesModels;
  }

  @Override
  public boolean preparesNextMap() {
    return true;
  }

  @Override
  public boolean hasSingleShard(Model model) {
    return model.round() == 1;
  }

  @Override
  public Model createInitialModel() {
    return job.createInitialModel();
  }

  @Override
  public ModelStatus getStatus(Model model) {
    return job.getStatus(model);
  }

  @Override
  public PartitionMapper<Model> createMapper(PointPartition points) {
    return new Mapper(points);
  }

  /** The update has the hash of {@code model}, so that one of another round is noticed. */
  @Override
  public ByteBuffer reduceShard(Model model, RowTable total, ParallelLoop loop) {
    long[] keys = LongStream.of(total.listKeys()).filter(key -> key < FIRST_PADDING_KEY).toArray();
    if (hasSingleShard(model)) {
      singleShardRowCounts.add(keys.length);
    } else {
      maxShardRowCount = Math.max(maxShardRowCount, keys.length);
    }
    ByteBuffer rows = RowCodec.encodeRows(total, keys);
    return ByteBuffer.allocate(updatePaddingBytes + Long.BYTES + rows.remaining())
        .order(ByteOrder.LITTLE_ENDIAN)
        .position(updatePaddingBytes)
        .putLong(model.hash())
        .put(rows)
        .flip();
  }

  @Override
  public Model assembleModel(Model model, List<ByteBuffer> updates, ParallelLoop loop) {
    RowTable total = new RowTable();
    for (ByteBuffer update : updates) {
      assertThat(update.position(updatePaddingBytes).getLong()).isEqualTo(model.hash());
    }
    loop.forEachIndex(
        updates.size(), index -> RowCodec.addEncodings(List.of(updates.get(index)), total));
    return job.reduceGlobal(model, total);
  }

  @Override
  public List<ModelPart> listModelParts(Model model) {
    return IntStream.range(0, partCount)
        .<ModelPart>mapToObj(index ->
            new ModelPart() {
              @Override
              public long estimateBytes() {
                return 4 << 20;
              }

              @Override
              public ByteBuffer encode() {
                return ByteBuffer.allocate(PART_BYTES)
                    .putInt(index)
                    .putInt(model.round())
                    .putLong(model.hash())
                    .flip();
              }

              @Override
              public List<ResultPart> listResultParts() {
                return index == partCount / 2 ? job.listResultParts(model) : List.of();
              }
            })
        .toList();
  }

  @Override
  public Model decodeModelParts(List<ByteBuffer> encodings) {
    assertThat(encodings).hasSize(partCount);
    Set<Model> models = new HashSet<>();
    for (int index = 0; index < partCount; index++) {
      ByteBuffer part = encodings.get(index).slice();
      assertThat(part.getInt()).isEqualTo(index);
      models.add(new Model(part.getInt(), part.getLong()));
    }
    assertThat(models).hasSize(1);
    return models.iterator().next();
  }

  private final class Mapper implements PartitionMapper<Model> {
    private final PointPartition points;
    private PartitionMapper<Model> delegate;
    private boolean hasNewMap;
    private @Nullable Model unpreparedModel;

    Mapper(PointPartition points) {
      this.points = points;
      delegate = job.createMapper(points);
    }

    @Override
    public void map(Model model) {
      hasNewMap = true;
      unpreparedModel = model;
      delegate.map(model);
    }

    @Override
    public void combine(RowTable target) {
      delegate.combine(target);
      if (paddingLength > 0 && hasNewMap) {
        hasNewMap = false;
        target.getOrCreateRow(FIRST_PADDING_KEY + points.firstRow(), paddingLength)[0]++;
      }
    }

    @Override
    public void prepareNextMap(Model model) {
      assertThat(model).isEqualTo(unpreparedModel);
      assertThat(job.getStatus(model).phase()).isNotEqualTo(ModelStatus.Phase.LAST_ROUND);
      unpreparedModel = null;
      preparationCount++;
    }

    @Override
    public boolean hasCache() {
      return delegate.hasCache();
    }

    @Override
    public boolean clearCombinedSums() {
      clearCount++;
      delegate = job.createMapper(points);
      return true;
    }

    @Override
    public ByteBuffer encodeCache() {
      return delegate.encodeCache();
    }

    @Override
    public void restoreCache(ByteBuffer encoded) {
      delegate.restoreCache(encoded);
    }

    @Override
    public List<ResultPart> listResultParts() {
      return delegate.listResultParts();
    }
  }
}
