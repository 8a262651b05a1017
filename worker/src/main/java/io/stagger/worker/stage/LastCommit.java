package io.stagger.worker.stage;

import io.stagger.transport.proto.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * What the leader has committed for a stage.
 *
 * @param nextSequence the least sequence that the attempt's next commit can have
 * @param checkpoint the stage's last checkpoint, of any attempt; null if none is readable
 */
public record LastCommit(long nextSequence, @Nullable Manifest checkpoint) {}
