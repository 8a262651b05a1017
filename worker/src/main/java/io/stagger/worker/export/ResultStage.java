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
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A stage that writes the {@link ExportTask}s of a committed result. */
abstract class ResultStage extends RuntimeStage {
  final StageAssignment assignment;
  final int worker;
  final List<ExportTask> tasks;
  final DecodedBlocks blocks;
  final Channel<ExportMessage> channel;

  /** The highest rows of this worker's tasks, and of those that other workers have sent to it. */
  final TopRows top;

  ResultStage(StageContext context) {
    super(context);
    assignment = context.getAssignment();
    worker = topology.getLocalWorker();
    tasks = ExportTask.listTasks(assignment, context.getBlocks());
    blocks = new DecodedBlocks(context.getBlocks(), executor);
    channel = messenger.getChannel(Envelope.Channel.CONTROL);
    top = createTopRows();
  }

  final TopRows createTopRows() {
    return new TopRows(assignment.getSpec().getExport().getOptionsMap());
  }

  /** Gets the rows of a task that have entered {@link #top}, before the task's files. */
  void onTopRowsAdded(List<TopRows.Row> rows) {}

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

  /** {@code onWritten} gets the files of {@code task}, which are not yet durable. */
  final void writeTables(
      ResultWriter writer,
      ExportTask task,
      List<ResultPart> parts,
      Consumer<List<PendingFile>> onWritten) {
    executor.submitTask(
        TaskExecutor.Priority.NORMAL,
        "write result",
        () ->
            Map.entry(
                writer.addTopRows(top, parts, task.chunk(), task.chunkCount()),
                writer.writeTables(parts, task.index(), task.chunk(), task.chunkCount())),
        result -> {
          onTopRowsAdded(result.getKey());
          onWritten.accept(result.getValue());
        });
  }
}
