package io.stagger.worker.export;

import io.stagger.formats.output.TopRows;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.export.proto.ExportMessage;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.Topology;
import io.stagger.worker.stage.StageControl;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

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
  private final Channel<ExportMessage> channel;
  private final EventLoop loop;
  private final StageControl control;
  private final List<ExportTask> tasks;
  private final ArrayAssembler assembler;

  private final int worker;
  private final Supplier<TopRows> topFactory;

  /** The highest rows that this worker has collected, or has relayed to the other collector. */
  private final Map<Integer, TopRows> topsByCollector = new HashMap<>();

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
      Supplier<TopRows> topFactory) {
    this.topFactory = topFactory;
    this.topology = topology;
    this.channel = channel;
    this.loop = loop;
    this.control = control;
    this.tasks = tasks;
    this.assembler = assembler;
    worker = topology.getLocalWorker();
    topsByCollector.put(worker, collectedTop);
  }

  void start() {
    if (worker == 0) {
      activate();
    }
  }

  /** Tells both collectors that the files of {@code task} are durable. */
  void reportTask(ExportTask task, boolean hasArrays) {
    ExportMessage.Builder report =
        ExportMessage.newBuilder()
            .setKind(ExportMessage.Kind.KIND_REPORT)
            .setTask(task.index())
            .setHasArrays(hasArrays);
    for (int collector : new int[] {0, topology.getWorkerCount() - 1}) {
      channel.send(
          getRelayWorker(topology, collector, worker), report.setCollector(collector).build());
    }
  }

  /**
   * Sends candidates on the route of the reports, so that they arrive before that of their task.
   */
  void reportTopRows(List<TopRows.Row> rows) {
    for (int collector : new int[] {0, topology.getWorkerCount() - 1}) {
      sendTopRows(getRelayWorker(topology, collector, worker), collector, rows);
    }
  }

  /** A relay forwards only the rows that are among the highest of its group. */
  void onTopRows(ExportMessage message) {
    int collector = message.getCollector();
    List<TopRows.Row> added =
        topsByCollector
            .computeIfAbsent(collector, _ -> topFactory.get())
            .addRows(TopMessages.decodeRows(message));
    if (collector != worker) {
      sendTopRows(collector, collector, added);
    }
  }

  private void sendTopRows(int receiver, int collector, List<TopRows.Row> rows) {
    TopMessages.encodeRows(rows, collector).forEach(message -> channel.send(receiver, message));
  }

  /** Returns the relay of {@code collector} in the group of {@code groupWorker}. */
  static int getRelayWorker(Topology topology, int collector, int groupWorker) {
    int[] group = topology.listGroupWorkers(topology.getGroup(groupWorker));
    return group[collector == 0 ? 0 : group.length - 1];
  }

  void onReport(ExportMessage report) {
    if (report.getCollector() != worker) {
      channel.send(report.getCollector(), report);
    } else if (!reportedTasks.get(report.getTask())) {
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
