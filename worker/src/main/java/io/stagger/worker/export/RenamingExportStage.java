package io.stagger.worker.export;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.formats.output.RetainedOutputs;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.PublishedOutput;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.export.proto.ExportMessage;
import io.stagger.worker.input.WorkerTree;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.RuntimeStage;
import io.stagger.worker.runtime.proto.Envelope;
import io.stagger.worker.stage.StageContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Completes a recorded export whose result is lost, or whose record precedes a restore. The first
 * worker of each host renames the directory that {@link PublishingExportStage} has prepared there.
 */
final class RenamingExportStage extends RuntimeStage {
  private final StageAssignment assignment;
  private final PublishedOutput output;
  private final WorkerTree tree;
  private final int worker;

  /** This worker and the children whose subtrees have not renamed. */
  private int pendingCount;

  RenamingExportStage(StageContext context) {
    super(context);
    assignment = context.getAssignment();
    output = assignment.getPreparedOutput();
    tree = new WorkerTree(context.getGroups());
    worker = context.getWorkerIndex();
    pendingCount = tree.listChildren(worker).length + 1;
  }

  @Override
  public void start() {
    List<String> hosts = assignment.getMembersList().stream().map(WorkerInfo::getHost).toList();
    if (!hosts.containsAll(output.getPartHostsList())) {
      throw new StaggerException(
          ErrorCode.JOB_FAILED,
          "a machine with prepared parts of " + output.getLocation() + " is absent");
    }
    messenger.setReceiver(
        Envelope.Channel.CONTROL, ExportMessage.parser(), (_, _, _) -> onRenamed());
    String host = hosts.get(worker);
    if (hosts.indexOf(host) == worker) {
      executor.runBlocking(() -> renameDirectory(host), _ -> onRenamed());
    } else {
      onRenamed();
    }
  }

  private PublishedOutput renameDirectory(String host) throws IOException {
    String location = RecordPaths.resolveExportLocation(assignment, host);
    long generation = output.getGeneration();
    var attempt =
        new RetainedOutputs.Attempt(assignment.getJobId(), location, generation, true, false);
    if (!hasRecordedGeneration(location)
        && !new RetainedOutputs(context.getFiles())
            .tryPublishPrepared(attempt, StaleOutputs.createPolicy(output))) {
      throw new IOException("another worker is renaming the prepared directory of " + location);
    }
    // A record names no host if all share one directory.
    if ((output.getPartHostsCount() == 0 || output.getPartHostsList().contains(host))
        && !hasRecordedGeneration(location)) {
      throw new StaggerException(
          ErrorCode.DATA_LOST,
          "the parts of %s that %s had prepared are lost or moved, and the result is lost or the metadata was rolled back"
              .formatted(location, host));
    }
    return output;
  }

  private boolean hasRecordedGeneration(String location) throws IOException {
    return OutputGenerations.findGeneration(Path.of(location))
        .filter(found -> found.number() == output.getGeneration())
        .isPresent();
  }

  private void onRenamed() {
    if (--pendingCount > 0) {
      return;
    }
    if (worker == WorkerTree.ROOT) {
      // The record keeps its attempt, so that absent hosts rename, and all delete the replaced
      // output.
      context.commit(CommitKind.COMMIT_KIND_FINAL, Manifest.getDefaultInstance(), _ -> {});
    } else {
      Channel<ExportMessage> channel = messenger.getChannel(Envelope.Channel.CONTROL);
      channel.send(
          tree.getParent(worker),
          ExportMessage.newBuilder().setKind(ExportMessage.Kind.KIND_PUBLISHED).build());
    }
  }
}
