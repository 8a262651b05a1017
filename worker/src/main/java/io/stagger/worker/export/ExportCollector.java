package io.stagger.worker.export;

import io.stagger.formats.output.TopRows;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.export.proto.ExportMessage;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.stage.StageControl;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Ends an export: collects the reports of all tasks, writes the arrays and commits.
 *
 * <p>The first and the last worker are collectors, each with its own relay in every group, so no
 * single paused worker delays both. The last acts only if the first is late. One process writes all
 * of an array's file, since network file systems do not merge writes to one page.
 *
 * <p>In a large cluster the relays also read the array blocks, so a collector has O(sqrt N) peers.
 */
final class ExportCollector {
  private static final Duration MIN_BACKUP_DELAY = Duration.ofMillis(500);
  private static final int BACKUP_DELAY_NANOS_PER_BYTE = 10;

  private final Topology topology;
  private final EventLoop loop;
  private final StageControl control;
  private final List<ExportTask> tasks;
  private final ArrayAssembler assembler;

  private final int worker;
  private final TopRows collectedTop;

  /** By collector, except for this worker. */
  private final Map<Integer, ReportRoute> routes = new TreeMap<>();

  private final TopTransfer topTransfer;
  private final BitSet reportedTasks = new BitSet();
  private final List<ExportTask> arrayTasks = new ArrayList<>();
  private boolean isActive;

  ExportCollector(
      Topology topology,
      Channel<ExportMessage> channel,
      EventLoop loop,
      StageControl control,
      List<ExportTask> tasks,
      ArrayAssembler assembler,
      TopRows collectedTop,
      Supplier<TopRows> topFactory,
      TopTransfer topTransfer,
      TaskExecutor executor) {
    this.collectedTop = collectedTop;
    this.topTransfer = topTransfer;
    this.topology = topology;
    this.loop = loop;
    this.control = control;
    this.tasks = tasks;
    this.assembler = assembler;
    worker = topology.getLocalWorker();
    for (int collector : listCollectors()) {
      if (collector != worker) {
        int relay = getRelayWorker(topology, collector, worker);
        int receiver = relay == worker ? collector : relay;
        routes.put(
            collector,
            new ReportRoute(receiver, collector, topFactory.get(), topTransfer, channel, executor));
      }
    }
  }

  void start() {
    if (worker == 0) {
      activate();
    }
  }

  /** Returns where a task must add its rows before {@link #reportTask}. */
  List<TopRows> listTops() {
    return IntStream.of(listCollectors()).mapToObj(this::getTop).toList();
  }

  /**
   * Tells both collectors that the files of {@code task} are durable, and then runs {@code onSent}.
   */
  void reportTask(ExportTask task, boolean hasArrays, Runnable onSent) {
    ExportMessage.Builder report =
        ExportMessage.newBuilder()
            .setKind(ExportMessage.Kind.KIND_REPORT)
            .setTask(task.index())
            .setHasArrays(hasArrays);
    var unsentCount = new AtomicInteger(listCollectors().length);
    for (int collector : listCollectors()) {
      deliverReport(
          report.setCollector(collector).build(),
          () -> {
            if (unsentCount.decrementAndGet() == 0) {
              onSent.run();
            }
          });
    }
  }

  void onTopRows(int sender, int collector, ByteBuffer page) {
    topTransfer.onPage(sender, collector, page, getTop(collector));
  }

  private int[] listCollectors() {
    return IntStream.of(0, topology.getWorkerCount() - 1).distinct().toArray();
  }

  private TopRows getTop(int collector) {
    return collector == worker ? collectedTop : getRoute(collector).getTop();
  }

  private ReportRoute getRoute(int collector) {
    return Objects.requireNonNull(routes.get(collector));
  }

  /** Returns the relay of {@code collector} in the group of {@code groupWorker}. */
  static int getRelayWorker(Topology topology, int collector, int groupWorker) {
    int[] group = topology.listGroupWorkers(topology.getGroup(groupWorker));
    return group[collector == 0 ? 0 : group.length - 1];
  }

  void onReport(ExportMessage report) {
    deliverReport(report, () -> {});
  }

  private void deliverReport(ExportMessage report, Runnable onSent) {
    if (report.getCollector() != worker) {
      getRoute(report.getCollector()).sendReport(report, onSent);
      return;
    }
    onSent.run();
    if (!reportedTasks.get(report.getTask())) {
      reportedTasks.set(report.getTask());
      ExportTask task = tasks.get(report.getTask());
      if (report.getHasArrays() && task.chunk() == 0) {
        arrayTasks.add(task);
      }
      if (worker != 0 && reportedTasks.cardinality() == tasks.size()) {
        long arrayBytes = arrayTasks.stream().mapToLong(queued -> queued.block().getLength()).sum();
        Duration delay = MIN_BACKUP_DELAY.plusNanos(arrayBytes * BACKUP_DELAY_NANOS_PER_BYTE);
        loop.schedule(delay, this::activate);
      }
      writeArrays();
    }
  }

  private void activate() {
    isActive = true;
    writeArrays();
  }

  private void writeArrays() {
    if (!isActive) {
      return;
    }
    if (reportedTasks.cardinality() == tasks.size()) {
      assembler.writeLastArrays(
          arrayTasks,
          () ->
              control.commit(CommitKind.COMMIT_KIND_FINAL, Manifest.getDefaultInstance(), _ -> {}));
    } else {
      assembler.writeArrays(arrayTasks);
    }
    arrayTasks.clear();
  }
}
