package io.stagger.worker.export;

import io.stagger.formats.output.TopRows;
import io.stagger.formats.output.TopRun;
import io.stagger.worker.export.proto.ExportMessage;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.TaskExecutor;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Moves candidates for {@link TopRows} between workers. A page follows only when the receiver has
 * added the previous one, so a slow or paused receiver fills no queue.
 */
final class TopTransfer {
  private record Route(int receiver, int collector) {}

  private final Channel<ExportMessage> channel;
  private final TaskExecutor executor;
  private final Map<Route, Runnable> continuations = new HashMap<>();

  TopTransfer(Channel<ExportMessage> channel, TaskExecutor executor) {
    this.channel = channel;
    this.executor = executor;
  }

  /**
   * Runs {@code onAdded} once {@code receiver} has all of {@code rows}. Until then, no other call
   * may have the same {@code receiver} and {@code collector}.
   */
  void sendRows(TopRun rows, int receiver, int collector, Runnable onAdded) {
    sendPages(rows, 0, new Route(receiver, collector), onAdded);
  }

  void onPage(int sender, int collector, ByteBuffer page, TopRows target) {
    executor.runBlocking(
        () -> {
          target.addPage(page);
          return createMessage(ExportMessage.Kind.KIND_TOP_ROWS_ADDED, collector);
        },
        reply -> channel.send(sender, reply));
  }

  void onPageAdded(int sender, int collector) {
    Objects.requireNonNull(continuations.remove(new Route(sender, collector))).run();
  }

  private void sendPages(TopRun rows, int pageIndex, Route route, Runnable onAdded) {
    if (pageIndex == rows.getPageCount()) {
      onAdded.run();
      return;
    }
    continuations.put(route, () -> sendPages(rows, pageIndex + 1, route, onAdded));
    ExportMessage message = createMessage(ExportMessage.Kind.KIND_TOP_ROWS, route.collector());
    executor.runBlocking(
        () -> rows.readPage(pageIndex), page -> channel.send(route.receiver(), message, page));
  }

  private static ExportMessage createMessage(ExportMessage.Kind kind, int collector) {
    return ExportMessage.newBuilder().setKind(kind).setCollector(collector).build();
  }
}
