package io.stagger.worker.node;

import io.stagger.transport.proto.BlockId;
import java.util.LinkedHashMap;
import java.util.Map;

/** What the stages of one job share on one worker. */
record SharedJobState(Map<BlockId, Object> cache) {
  SharedJobState() {
    this(new LinkedHashMap<>());
  }
}
