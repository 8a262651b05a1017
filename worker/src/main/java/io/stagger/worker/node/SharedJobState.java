package io.stagger.worker.node;

import io.stagger.transport.proto.BlockId;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** What the stages of one job share on one worker. */
record SharedJobState(Map<BlockId, Object> cache, CompletableFuture<Void> iterationStart) {
  SharedJobState() {
    this(new LinkedHashMap<>(), new CompletableFuture<>());
  }
}
