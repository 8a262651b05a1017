package io.stagger.worker.export;

import io.stagger.api.result.ResultPart;
import io.stagger.formats.output.OutputFormat;
import io.stagger.formats.output.ResultWriter;
import io.stagger.formats.output.TopRows;
import io.stagger.formats.store.PendingFile;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.worker.export.proto.ExportMessage;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.RuntimeStage;
import io.stagger.worker.runtime.TaskExecutor;
import io.stagger.worker.runtime.proto.Envelope;
import io.stagger.worker.stage.StageContext;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** A stage that writes the {@link ExportTask}s of a committed result. */
abstract class ResultStage extends RuntimeStage {
  /** A row with a numeric id and a float64 takes up to this much more as text. */
  private static final long TEXT_BYTES_PER_BLOCK_BYTE = 3;

  final StageAssignment assignment;
  final int worker;
  final List<ExportTask> tasks;
  final DecodedBlocks blocks;
  final Channel<ExportMessage> channel;

  final TopTransfer topTransfer;
  private final Path spillDirectory;
  private final DiskReserve reserve;

  ResultStage(StageContext context, Path spillDirectory) {
    super(context);
    assignment = context.getAssignment();
    worker = topology.getLocalWorker();
    tasks = ExportTask.listTasks(assignment, context.getBlocks());
    blocks = new DecodedBlocks(context.getBlocks(), executor);
    channel = messenger.getChannel(Envelope.Channel.CONTROL);
    topTransfer = new TopTransfer(channel, executor);
    this.spillDirectory = spillDirectory;
    reserve = new DiskReserve(spillDirectory, assignment.getSpec().getExport().getLocation());
  }

  final TopRows createTopRows() {
    var top = new TopRows(assignment.getSpec().getExport().getOptionsMap(), spillDirectory);
    context.closeAfterAttempt(top);
    return top;
  }

  abstract void startExport();

  abstract void onExportMessage(int sender, ExportMessage message, ByteBuffer payload);

  @Override
  public final void start() {
    startExport();
    messenger.setReceiver(Envelope.Channel.CONTROL, ExportMessage.parser(), this::onExportMessage);
  }

  final ResultWriter createWriter(String stagingLocation) {
    var writer =
        new ResultWriter(
            context.getFiles(),
            stagingLocation,
            OutputFormat.parse(assignment.getSpec().getExport().getOptionsMap()),
            assignment.getSource().getResultScale());
    context.closeAfterAttempt(writer);
    return writer;
  }

  /**
   * {@code onWritten} gets the files of {@code task}, which are not yet durable. Each of {@code
   * tops} has its rows by then.
   */
  final void writeTables(
      ResultWriter writer,
      ExportTask task,
      List<ResultPart> parts,
      List<TopRows> tops,
      Consumer<List<PendingFile>> onWritten) {
    executor.submitTask(
        TaskExecutor.Priority.NORMAL,
        "write result",
        () -> {
          tops.forEach(top -> writer.addTopRows(top, parts, task.chunk(), task.chunkCount()));
          return reserve.runWrite(
              TEXT_BYTES_PER_BLOCK_BYTE * task.block().getLength() / task.chunkCount(),
              () -> writer.writeTables(parts, task.index(), task.chunk(), task.chunkCount()));
        },
        onWritten);
  }
}
