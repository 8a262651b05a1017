package io.stagger.worker.export;

import io.stagger.formats.output.ResultWriter;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.Manifest;
import io.stagger.worker.export.proto.ExportMessage;
import io.stagger.worker.stage.StageContext;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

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

  /** Up to this many workers, a collector reads from the holders, which saves one transfer. */
  private static final int MAX_DIRECT_READ_WORKER_COUNT = 32;

  private final StageContext context;
  private final List<ExportTask> tasks;
  private final ArrayAssembler assembler;
  private final BlockRelay relay;
  private final int worker;
  private final BitSet reportedTasks = new BitSet();
  private final List<ExportTask> arrayTasks = new ArrayList<>();
  private boolean isActive;

  ExportCollector(
      StageContext context, List<ExportTask> tasks, ResultWriter writer, BlockRelay relay) {
    this.context = context;
    this.tasks = tasks;
    this.relay = relay;
    worker = context.getWorkerIndex();
    assembler = new ArrayAssembler(context, writer, this::readArrayBlock);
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
    for (int collector : new int[] {0, context.getAssignment().getMembersCount() - 1}) {
      context.send(getRelayWorker(collector, worker), report.setCollector(collector).build());
    }
  }

  /** Returns the relay of {@code collector} in the group of {@code groupWorker}. */
  private int getRelayWorker(int collector, int groupWorker) {
    int[] group = context.getGroups().listWorkers(context.getGroups().getGroup(groupWorker));
    return group[collector == 0 ? 0 : group.length - 1];
  }

  void onReport(ExportMessage report) {
    if (report.getCollector() != worker) {
      context.send(report.getCollector(), report);
    } else if (!reportedTasks.get(report.getTask())) {
      reportedTasks.set(report.getTask());
      ExportTask task = tasks.get(report.getTask());
      if (report.getHasArrays() && task.chunk() == 0) {
        arrayTasks.add(task);
      }
      if (worker != 0 && reportedTasks.cardinality() == tasks.size()) {
        long arrayBytes = arrayTasks.stream().mapToLong(queued -> queued.block().getLength()).sum();
        Duration delay = MIN_BACKUP_DELAY.plusNanos(arrayBytes * BACKUP_DELAY_NANOS_PER_BYTE);
        context.getEventLoop().schedule(delay, this::activate);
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
              context.commit(CommitKind.COMMIT_KIND_FINAL, Manifest.getDefaultInstance(), _ -> {}));
    } else {
      assembler.writeArrays(arrayTasks);
    }
    arrayTasks.clear();
  }

  private void readArrayBlock(ExportTask task, Consumer<MemorySegment> onBlock) {
    int relayWorker = getRelayWorker(worker, task.candidates().getFirst());
    if (relayWorker == worker
        || context.getAssignment().getMembersCount() <= MAX_DIRECT_READ_WORKER_COUNT) {
      context.getBlocks().read(task.block(), onBlock);
    } else {
      relay.readBlock(task, relayWorker, onBlock);
    }
  }
}
