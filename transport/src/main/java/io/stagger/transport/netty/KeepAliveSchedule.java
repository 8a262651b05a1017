package io.stagger.transport.netty;

import io.stagger.transport.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Visits each link of a set once a period, one at a time, so that handshakes come in no burst. */
final class KeepAliveSchedule {
  private final EventLoop eventLoop;
  private final Consumer<Link.Key> onDue;
  private int generation;

  KeepAliveSchedule(EventLoop eventLoop, Consumer<Link.Key> onDue) {
    this.eventLoop = eventLoop;
    this.onDue = onDue;
  }

  void replaceLinks(List<Link.Key> keys, Duration period) {
    generation++;
    if (!keys.isEmpty()) {
      // Two peers that connect to each other at the same moment would open two connections.
      List<Link.Key> shuffled = new ArrayList<>(keys);
      Collections.shuffle(shuffled);
      visitLink(shuffled, 0, period.dividedBy(keys.size()), generation);
    }
  }

  private void visitLink(List<Link.Key> keys, int index, Duration interval, int ownGeneration) {
    if (ownGeneration == generation) {
      onDue.accept(keys.get(index));
      eventLoop.schedule(
          interval, () -> visitLink(keys, (index + 1) % keys.size(), interval, ownGeneration));
    }
  }
}
