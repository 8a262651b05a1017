package io.stagger.worker.export;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.api.StaggerException;
import io.stagger.api.result.ResultPart;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.ResultWriter;
import io.stagger.formats.output.StagedOutput;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.export.proto.ExportMessage;
import io.stagger.worker.input.MemberTree;
import io.stagger.worker.stage.AbsentHostsException;
import io.stagger.worker.stage.Stage;
import io.stagger.worker.stage.StageContext;
import io.stagger.worker.stage.WorkQueue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Writes each part of a result to the output directory on the disk of a worker that holds it. The
 * second holder of a block steals the parts that the first has not started.
 *
 * <p>The members on one file system share a staging directory, which the member that created it
 * publishes. None does so until all have written their parts and the root has committed a
 * checkpoint. That checkpoint lets a later attempt replace what this one has published.
 *
 * <p>A host without a member would keep its part of an earlier output beside the new one. So
 * nothing is published over an earlier output until every host has a member, unless the hosts share
 * one directory.
 */
final class WorkerDiskExportStage implements Stage {
  private static final String MINIMAL_JOB_JSON = "{\"" + StagedOutput.JOB_FILE_FIELD + "\": null}";

  private record CreatedOutput(StagedOutput staged, boolean replacesOutput) {}

  private final StageContext context;
  private final StageAssignment assignment;
  private final ExportSpec spec;
  private final FileAccess files;
  private final int member;
  private final MemberTree tree;
  private final DecodedBlocks blocks;
  private final List<ExportTask> tasks;
  private @Nullable WorkQueue<ExportTask> queue;
  private @Nullable StagedOutput output;

  /** The own writer threads, their file commits and the children that have not finished writing. */
  private int writingCount;

  /** The directories of this member and of the children that have finished writing. */
  private final ExportMessage.Builder written =
      ExportMessage.newBuilder().setKind(ExportMessage.Kind.KIND_WRITTEN);

  /** This member and the children that have not published. */
  private int publishingCount;

  WorkerDiskExportStage(StageContext context) {
    this.context = context;
    assignment = context.getAssignment();
    spec = assignment.getSpec().getExport();
    files = context.getFiles();
    member = context.getMemberIndex();
    tree = new MemberTree(context.getGroups());
    blocks = new DecodedBlocks(context);
    tasks = ExportTask.listTasks(context);
    writingCount = tree.listChildren(member).length + context.getThreadCount();
    publishingCount = tree.listChildren(member).length + 1;
  }

  @Override
  public void start() {
    if (!Path.of(spec.getLocation()).isAbsolute()) {
      throw StaggerException.invalidInput(
          "an output on the workers' disks must be an absolute path, but is " + spec.getLocation());
    }
    queue = new TaskStealing(context).createQueue(tasks);
    context.runBlocking(
        this::createOutput,
        created -> {
          output = created.staged();
          addDirectories(created.staged().isCreator() ? 1 : 0, created.replacesOutput());
          ResultWriter writer =
              ExportStage.createWriter(context, created.staged().getStagingLocation());
          for (int thread = 0; thread < context.getThreadCount(); thread++) {
            runNextTask(writer);
          }
        });
  }

  @Override
  public void onMessage(int sender, byte[] header, ByteBuffer payload)
      throws InvalidProtocolBufferException {
    ExportMessage message = ExportMessage.parseFrom(header);
    switch (message.getKind()) {
      case KIND_WRITTEN -> {
        addDirectories(message.getDirectoryCount(), message.getReplacesOutput());
        onWritten();
      }
      case KIND_STEAL_REQUEST -> getQueue().onRequest(sender);
      case KIND_STEAL_GRANT ->
          getQueue()
              .onGrant(sender, message.getGrantedTasksList().stream().map(tasks::get).toList());
      case KIND_DRAINED -> getQueue().onDrained(sender);
      case KIND_PUBLISH -> publishOutput();
      case KIND_PUBLISHED -> onPublished();
      default -> throw new InvalidProtocolBufferException("unexpected kind " + message.getKind());
    }
  }

  private void addDirectories(int directoryCount, boolean replacesOutput) {
    written.setDirectoryCount(written.getDirectoryCount() + directoryCount);
    written.setReplacesOutput(written.getReplacesOutput() || replacesOutput);
  }

  private CreatedOutput createOutput() throws IOException {
    boolean overwrite = Boolean.parseBoolean(spec.getOptionsMap().get("overwrite"));
    String tokenPrefix = assignment.getJobId() + "-";
    StagedOutput created =
        StagedOutput.create(
            files,
            spec.getLocation(),
            overwrite || assignment.hasCheckpoint(),
            tokenPrefix + assignment.getAttemptId());
    if (created.isCreator()) {
      deleteEarlierAttempts(Path.of(created.getStagingLocation()).resolveSibling(""), tokenPrefix);
    }
    // After a checkpoint, the existing output may be one that this export has published.
    return new CreatedOutput(
        created,
        assignment.hasCheckpoint()
            ? assignment.getCheckpoint().getNeedsAllHosts()
            : Files.exists(Path.of(spec.getLocation(), StagedOutput.JOB_FILE)));
  }

  private void deleteEarlierAttempts(Path parent, String tokenPrefix) throws IOException {
    Pattern stagingName = Pattern.compile(Pattern.quote(tokenPrefix) + "(\\d{1,18})$");
    try (DirectoryStream<Path> siblings = Files.newDirectoryStream(parent)) {
      for (Path sibling : siblings) {
        Matcher token = stagingName.matcher(sibling.toString());
        if (token.find() && Long.parseLong(token.group(1)) < assignment.getAttemptId()) {
          files.getStagingArea(spec.getLocation(), token.group()).delete();
        }
      }
    }
  }

  private WorkQueue<ExportTask> getQueue() {
    return Objects.requireNonNull(queue);
  }

  private void runNextTask(ResultWriter writer) {
    getQueue()
        .requestTask(next ->
            next.ifPresentOrElse(
                task -> blocks.readParts(task.block(), parts -> writeParts(writer, task, parts)),
                this::onWritten));
  }

  private void writeParts(ResultWriter writer, ExportTask task, List<ResultPart> parts) {
    // The commit must not retain the decoded tables, since commits may queue behind a slow disk.
    List<ResultPart> arrays =
        parts.stream()
            .filter(part -> task.chunk() == 0 && part instanceof ResultPart.ArraySlice)
            .toList();
    context.compute(
        "write result",
        () -> writer.writeTables(parts, task.index(), task.chunk(), task.chunkCount()),
        tables -> {
          writingCount++;
          context.runBlocking(
              () -> {
                writer.commitFiles(tables);
                writer.writeArrayParts(arrays);
                return task;
              },
              _ -> onWritten());
          runNextTask(writer);
        });
  }

  private void onWritten() {
    if (--writingCount > 0) {
      return;
    }
    if (member == MemberTree.ROOT) {
      commitPublication();
    } else {
      context.send(tree.getParent(member), written.build());
    }
  }

  private void commitPublication() {
    long hostCount =
        assignment.getMembersList().stream().map(WorkerInfo::getHost).distinct().count();
    boolean isShared = written.getDirectoryCount() == 1 && hostCount > 1;
    boolean needsAllHosts = written.getReplacesOutput() && !isShared;
    if (needsAllHosts && assignment.getAbsentHostsCount() > 0) {
      throw new AbsentHostsException(
          "replacing %s needs every machine, unlike a new output path"
              .formatted(spec.getLocation()),
          assignment);
    }
    context.commit(
        CommitKind.COMMIT_KIND_CHECKPOINT,
        Manifest.newBuilder().setNeedsAllHosts(needsAllHosts).build(),
        isCommitted -> {
          if (isCommitted) {
            publishOutput();
          } else {
            context.restartStage("the commit that precedes publication was rejected");
          }
        });
  }

  private void publishOutput() {
    for (int child : tree.listChildren(member)) {
      sendMessage(child, ExportMessage.Kind.KIND_PUBLISH);
    }
    StagedOutput staged = Objects.requireNonNull(output);
    context.runBlocking(
        () -> {
          if (staged.isCreator()) {
            try (staged) {
              staged.publish(
                  spec.getOptionsOrDefault("job-json", MINIMAL_JOB_JSON)
                      .getBytes(StandardCharsets.UTF_8));
            }
          }
          return staged;
        },
        _ -> onPublished());
  }

  private void onPublished() {
    if (--publishingCount > 0) {
      return;
    }
    if (member == MemberTree.ROOT) {
      context.commit(
          CommitKind.COMMIT_KIND_FINAL, Manifest.newBuilder().setSequence(1).build(), _ -> {});
    } else {
      sendMessage(tree.getParent(member), ExportMessage.Kind.KIND_PUBLISHED);
    }
  }

  private void sendMessage(int receiver, ExportMessage.Kind kind) {
    context.send(receiver, ExportMessage.newBuilder().setKind(kind).build());
  }
}
