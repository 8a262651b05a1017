package io.stagger.api.exact;

import io.stagger.api.result.ResultPart;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A part of the model of a {@link ShardedRoundJob}. Different workers store or send different parts
 * of one model, so each part must be the same on every worker.
 */
public interface ModelPart {
  /** Returns about the size of {@link #encode}. Small consecutive parts are stored together. */
  long estimateBytes();

  ByteBuffer encode();

  /** Returns the parts of the result that come from this part of a model, final or not. */
  List<ResultPart> listResultParts();
}
