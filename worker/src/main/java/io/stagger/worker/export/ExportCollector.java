package io.stagger.worker.export;

import io.stagger.api.result.ResultCodec;
import io.stagger.formats.output.ResultWriter;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.Manifest;
import io.stagger.worker.export.proto.ExportMessage;
import io.stagger.worker.stage.StageContext;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;

/**
 * Ends an export: collects the reports of all tasks, writes the arrays and commits.
 *
 * <p>The first and the last member are collectors, each with its own relay in every group, so no
 * single paused member delays both. The last acts only if the first is late. One process writes all
 * of an array's file, since network file systems do not merge writes to one page.
 */
final class ExportCollector {
  private static final int MAX_RUNNING_READ_COUNT = 8;
  private static final Duration MIN_BACKUP_DELAY = Duration.ofMillis(500);
  private static final int BACKUP_DELAY_NANOS_PER_BYTE = 10;

  private final StageContext context;
  private final List<ExportTask> tasks;
  private final ResultWriter writer;
  private final int member;
  private final BitSet reportedTasks = new BitSet();
  private final Deque<BlockRef> arrayBlocks = new ArrayDeque<>();
  private int runningReadCount;
  private boolean isActive;

  ExportCollector(StageContext context, List<ExportTask> tasks, ResultWriter writer) {
    this.context = context;
    this.tasks = tasks;
    this.writer = writer;
    member = context.getMemberIndex();
  }

  void start() {
    if (member == 0) {
      activate();
    }
  }

  /** Tells both collectors that the files of {@code task} are durable. */
  void reportTask(ExportTask task, boolean hasArrays) {
    int[] group = context.getGroups().listMembers(context.getGroups().getGroup(member));
    ExportMessage.Builder report =
        ExportMessage.newBuilder()
            .setKind(ExportMessage.Kind.KIND_REPORT)
            .setTask(task.index())
            .setHasArrays(hasArrays);
    context.send(group[0], report.build());
    context.send(
        group[group.length - 1],
        report.setCollector(context.getAssignment().getMembersCount() - 1).build());
  }

  void onReport(ExportMessage report) {
    if (report.getCollector() != member) {
      context.send(report.getCollector(), report);
    } else if (!reportedTasks.get(report.getTask())) {
      reportedTasks.set(report.getTask());
      ExportTask task = tasks.get(report.getTask());
      if (report.getHasArrays() && task.chunk() == 0) {
        arrayBlocks.add(task.block());
      }
      if (member != 0 && reportedTasks.cardinality() == tasks.size()) {
        long arrayBytes = arrayBlocks.stream().mapToLong(BlockRef::getLength).sum();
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
    while (isActive && !arrayBlocks.isEmpty() && runningReadCount < MAX_RUNNING_READ_COUNT) {
      runningReadCount++;
      context.getBlocks().read(arrayBlocks.removeFirst(), this::writeSlices);
    }
    if (isActive && runningReadCount == 0 && reportedTasks.cardinality() == tasks.size()) {
      context.runBlocking(
          () -> {
            writer.finish();
            return Manifest.getDefaultInstance();
          },
          manifest -> context.commit(CommitKind.COMMIT_KIND_FINAL, manifest, _ -> {}));
    }
  }

  private void writeSlices(MemorySegment block) {
    context.runBlocking(
        () -> {
          writer.writeArraySlices(ResultCodec.decode(block));
          return block;
        },
        _ -> {
          runningReadCount--;
          writeArrays();
        });
  }
}
