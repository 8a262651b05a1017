package io.stagger.worker.exact.state;

import io.stagger.api.exact.ExactRoundJob;
import io.stagger.api.exact.ModelPart;
import io.stagger.api.exact.ModelStatus;
import io.stagger.api.exact.ParallelLoop;
import io.stagger.api.exact.PartitionMapper;
import io.stagger.api.exact.RowTable;
import io.stagger.api.exact.ShardedRoundJob;
import io.stagger.api.points.PointPartition;
import io.stagger.api.result.ResultPart;
import io.stagger.worker.runtime.Messenger;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Presents a job that reduces its whole total at once as a sharded one. The update of a shard is
 * its total, and the model has one part.
 */
public record WholeModelJob<M>(ExactRoundJob<M> job) implements ShardedRoundJob<M> {
  /** Returns {@code job} itself if it is sharded. */
  public static <M> ShardedRoundJob<M> toShardedJob(ExactRoundJob<M> job) {
    return job instanceof ShardedRoundJob<M> sharded ? sharded : new WholeModelJob<>(job);
  }

  @Override
  public long estimateModelMemoryBytes() {
    return job.estimateModelMemoryBytes();
  }

  @Override
  public long estimateThreadMemoryBytes() {
    return job.estimateThreadMemoryBytes();
  }

  @Override
  public long estimateSumBytes() {
    return 0;
  }

  @Override
  public boolean transfersWholeCache() {
    return false;
  }

  @Override
  public M createInitialModel() {
    return job.createInitialModel();
  }

  @Override
  public ModelStatus getStatus(M model) {
    return job.getStatus(model);
  }

  @Override
  public PartitionMapper<M> createMapper(PointPartition partition) {
    return job.createMapper(partition);
  }

  @Override
  public ByteBuffer reduceShard(M model, RowTable total, ParallelLoop loop) {
    return RowCodec.encodeRows(total, total.listKeys());
  }

  @Override
  public M assembleModel(M model, List<ByteBuffer> updates, ParallelLoop loop) {
    RowTable total = new RowTable();
    RowCodec.addEncodings(updates, total);
    return job.reduceGlobal(model, total);
  }

  @Override
  public List<ModelPart> listModelParts(M model) {
    return List.of(
        new ModelPart() {
          @Override
          public long estimateBytes() {
            return 0;
          }

          @Override
          public ByteBuffer encode() {
            return job.encodeModel(model);
          }

          @Override
          public List<ResultPart> listResultParts() {
            return job.listResultParts(model);
          }
        });
  }

  @Override
  public M decodeModelParts(List<ByteBuffer> encodings) {
    return job.decodeModel(Messenger.concatenateBuffers(encodings));
  }
}
