package io.stagger.worker.export;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.api.result.ResultPart;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.ExportOptions;
import io.stagger.formats.output.ResultWriter;
import io.stagger.formats.output.TopRows;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.worker.export.proto.ExportMessage;
import io.stagger.worker.stage.Stage;
import io.stagger.worker.stage.StageContext;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;

/**
 * Writes a result into a staging location that every worker sees and the client later publishes.
 *
 * <p>A worker runs the tasks of which it is the first candidate. Then it runs, from the tail, those
 * of which it is the second and that nobody has started, or that have run too long. Running a task
 * twice is harmless, so the workers need no agreement.
 */
public final class ExportStage extends ResultStage {
  private static final Duration MIN_HEDGE_DELAY = Duration.ofMillis(500);
  private static final int HEDGE_DELAY_FACTOR = 3;

  private final ExportSpec spec;

  private final ResultWriter writer;

  private final BlockRelay relay;
  private final ExportCollector collector;

  /** This worker's tasks in the order of running, with those that it has skipped removed. */
  private final Deque<ExportTask> queue = new ArrayDeque<>();

  /** The tasks that the other candidate has started and is not late with. */
  private final BitSet claimedTasks = new BitSet();

  /** The tasks that this worker has started or the other candidate has finished. */
  private final BitSet settledTasks = new BitSet();

  private int idleThreadCount;
  private long longestTaskNanos;

  public ExportStage(StageContext context, Path spillDirectory) {
    super(context, spillDirectory);
    spec = context.getAssignment().getSpec().getExport();

    writer = createWriter(spec.getLocation());

    relay = new BlockRelay(topology, channel, context.getBlocks(), tasks);
    TopRows collectedTop = createTopRows();
    collector =
        new ExportCollector(
            topology,
            channel,
            context.getEventLoop(),
            context,
            tasks,
            new ArrayAssembler(executor, writer, relay::readBlock, collectedTop),
            collectedTop,
            this::createTopRows,
            topTransfer,
            executor);
  }

  /** Returns the stage for the options of the export. */
  public static Stage createStage(StageContext context, Path spillDirectory) {
    if (context.getAssignment().hasPreparedOutput()) {
      return new RenamingExportStage(context);
    }
    ExportSpec spec = context.getAssignment().getSpec().getExport();
    return ExportOptions.parse(spec.getOptionsMap()).isPublishedByWorkers()
        ? new PublishingExportStage(context, spillDirectory)
        : new ExportStage(context, spillDirectory);
  }

  @Override
  void startExport() {
    tasks.stream().filter(task -> task.candidates().indexOf(worker) == 0).forEach(queue::add);
    tasks.reversed().stream()
        .filter(task -> task.candidates().indexOf(worker) > 0)
        .forEach(queue::add);
    FileAccess files = context.getFiles();
    executor.runBlocking(
        () -> files.isWritable(spec.getLocation()),
        isWritable -> {
          if (!isWritable) {
            throw new StaggerException(
                ErrorCode.PATH_NOT_VISIBLE,
                "%s is missing, read-only or outside the allowed roots on %s"
                    .formatted(spec.getLocation(), topology.getWorker(worker).getNodeId()));
          }
          idleThreadCount = executor.getThreadCount();
          collector.start();
          startTasks();
        });
  }

  @Override
  void onExportMessage(int sender, ExportMessage message, ByteBuffer payload) {
    switch (message.getKind()) {
      case KIND_STARTED -> {
        claimedTasks.set(message.getTask());
        scheduleHedge(tasks.get(message.getTask()), context.getEventLoop().nanoTime());
      }
      case KIND_FINISHED -> settledTasks.set(message.getTask());
      case KIND_TOP_ROWS -> collector.onTopRows(sender, message.getCollector(), payload);
      case KIND_TOP_ROWS_ADDED -> topTransfer.onPageAdded(sender, message.getCollector());
      case KIND_REPORT -> collector.onReport(message);
      case KIND_READ_BLOCK -> relay.onReadRequest(sender, message.getTask());
      case KIND_BLOCK_FRAGMENT -> relay.onFragment(message.getTask(), payload);
      default -> throw new IllegalStateException("unexpected kind " + message.getKind());
    }
  }

  private void scheduleHedge(ExportTask task, long startNanos) {
    Runnable onTimeout =
        () -> {
          if (settledTasks.get(task.index())) {
            return;
          }
          long elapsedNanos = context.getEventLoop().nanoTime() - startNanos;
          if (elapsedNanos < HEDGE_DELAY_FACTOR * longestTaskNanos) {
            scheduleHedge(task, startNanos);
          } else {
            claimedTasks.clear(task.index());
            queue.add(task);
            startTasks();
          }
        };
    context.getEventLoop().schedule(MIN_HEDGE_DELAY, onTimeout);
  }

  private void startTasks() {
    while (idleThreadCount > 0 && !queue.isEmpty()) {
      ExportTask task = queue.removeFirst();
      if (!claimedTasks.get(task.index()) && !settledTasks.get(task.index())) {
        settledTasks.set(task.index());
        idleThreadCount--;
        notifyCandidates(task, ExportMessage.Kind.KIND_STARTED);
        long startNanos = context.getEventLoop().nanoTime();
        blocks.readParts(task.block(), parts -> runTask(task, parts, startNanos));
      }
    }
  }

  private void runTask(ExportTask task, List<ResultPart> parts, long startNanos) {
    writeTables(
        writer,
        task,
        parts,
        collector.listTops(),
        written -> {
          executor.runBlocking(
              () -> {
                writer.commitFiles(written);
                return parts.stream().anyMatch(ResultPart.ArraySlice.class::isInstance);
              },
              hasArrays -> {
                long elapsedNanos = context.getEventLoop().nanoTime() - startNanos;
                longestTaskNanos = Math.max(longestTaskNanos, elapsedNanos);
                // Until the reports have left, a pause of this worker needs the other candidate.
                collector.reportTask(
                    task,
                    hasArrays,
                    () -> notifyCandidates(task, ExportMessage.Kind.KIND_FINISHED));
              });
          idleThreadCount++;
          startTasks();
        });
  }

  private void notifyCandidates(ExportTask task, ExportMessage.Kind kind) {
    for (int candidate : task.candidates()) {
      if (candidate != worker) {
        channel.send(
            candidate, ExportMessage.newBuilder().setKind(kind).setTask(task.index()).build());
      }
    }
  }
}
