package io.stagger.worker.export;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.api.result.ResultPart;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.formats.output.OutputParts;
import io.stagger.formats.output.ResultWriter;
import io.stagger.formats.output.TopRows;
import io.stagger.formats.output.TopRun;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.export.proto.ExportMessage;
import io.stagger.worker.input.WorkerTree;
import io.stagger.worker.stage.AbsentHostsException;
import io.stagger.worker.stage.StageContext;
import io.stagger.worker.stage.WorkQueue;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes and publishes a result with no client. Each part is written by a worker that holds it, to
 * its own disk or to a location that all workers share. The second holder of a block steals the
 * parts that the first has not started.
 *
 * <p>An output on the workers is published in five steps:
 *
 * <ol>
 *   <li>A checkpoint registers the attempt, so that {@link StaleOutputs} finds its directories.
 *   <li>Every machine completes and checks its staging directory.
 *   <li>A second checkpoint records the generation. Up to here, no output has changed.
 *   <li>Every machine renames its directory, and keeps the replaced one.
 *   <li>After a third checkpoint, every machine deletes that, and the root ends the stage.
 * </ol>
 *
 * <p>After a failure in the last two steps, a new attempt writes a higher generation without that
 * machine. If the export is cancelled instead, {@link StaleOutputs} does the renames. It reverts
 * them only if no output can become whole. A shared output has only the first and the fourth step.
 *
 * <p>A host without a worker keeps its part of an earlier output, and deletes it when it returns
 * and learns of the newer generation. It cannot do so for an output without a generation, so
 * replacing one of those needs every host, unless the hosts share one directory.
 */
final class PublishingExportStage extends ResultStage {

  private final WorkerOutput output;

  private final WorkerTree tree;

  private final WorkQueue<ExportTask> queue;
  private final CentroidBroadcast centroids;
  private RecordPaths recordPaths = new RecordPaths("", Map.of());
  private List<String> partHosts = List.of();
  private String stagingLocation = "";
  private boolean isCreator;
  private boolean needsAllHosts;
  private @Nullable ResultWriter arrayWriter;

  /** The own writer threads, their file commits and the children that have not finished writing. */
  private int writingCount;

  /** The directories of this worker and of the children that have finished writing. */
  private final ExportMessage.Builder written =
      ExportMessage.newBuilder().setKind(ExportMessage.Kind.KIND_WRITTEN);

  private final Set<String> resultNames = new TreeSet<>();
  private final Set<String> partLines = new TreeSet<>();
  private final Set<Long> observedGenerations = new TreeSet<>();

  /** This worker and the children that have not finished the current step. */
  private int pendingCount;

  /** The highest rows of this worker's tasks, and of those that other workers have sent to it. */
  private final TopRows top = createTopRows();

  PublishingExportStage(StageContext context, Path spillDirectory) {
    super(context, spillDirectory);

    output = new WorkerOutput(context.getFiles(), assignment, context.getWorkerIndex());
    tree = new WorkerTree(context.getGroups());

    queue = new TaskStealing(channel, worker).createQueue(tasks, executor.getThreadCount());
    centroids =
        new CentroidBroadcast(topology, channel, context.getBlocks(), executor, listModelBlocks());
    writingCount = tree.listChildren(worker).length + executor.getThreadCount();
    if (top.isEnabled()) {
      resultNames.add(TopRows.FILE_NAME);
    }
  }

  @Override
  void startExport() {
    context.closeAfterAttempt(output);
    if (worker == WorkerTree.ROOT || !output.isOnS3()) {
      startWriting();
    }
  }

  private void startWriting() {
    executor.runBlocking(
        () -> output.createStaging(worker == WorkerTree.ROOT),
        staging -> {
          if (output.isOnS3()) {
            for (int child : tree.listChildren(worker)) {
              sendMessage(child, ExportMessage.Kind.KIND_STAGING_CREATED);
            }
          }
          written.putRealPathsByHost(assignment.getMembers(worker).getHost(), staging.realPath());
          if (staging.hasLeftLastTarget()) {
            written.addMovedHosts(assignment.getMembers(worker).getHost());
          }
          isCreator = staging.isCreator();
          stagingLocation = staging.location();
          if (staging.earlierGeneration() > 0) {
            observedGenerations.add(staging.earlierGeneration());
          }
          addDirectories(staging.isCreator() ? 1 : 0, staging.hasEarlierOutput());
          ResultWriter writer = createWriter(staging.location());
          arrayWriter = writer;
          if (staging.isCreator() && !output.isShared()) {
            writeCentroids(writer);
          }
          for (int thread = 0; thread < executor.getThreadCount(); thread++) {
            runNextTask(writer);
          }
        });
  }

  @Override
  void onExportMessage(int sender, ExportMessage message, ByteBuffer payload) {
    switch (message.getKind()) {
      case KIND_STAGING_CREATED -> startWriting();
      case KIND_WRITTEN -> {
        partLines.addAll(message.getPartLinesList());
        resultNames.addAll(message.getResultNamesList());
        observedGenerations.addAll(message.getObservedGenerationsList());
        addDirectories(message.getDirectoryCount(), message.getReplacesOutput());
        written.addAllArrayTasks(message.getArrayTasksList());
        written.putAllRealPathsByHost(message.getRealPathsByHostMap());
        written.addAllMovedHosts(message.getMovedHostsList());
        onWritten();
      }
      case KIND_TOP_ROWS -> topTransfer.onPage(sender, WorkerTree.ROOT, payload, top);
      case KIND_TOP_ROWS_ADDED -> topTransfer.onPageAdded(sender, WorkerTree.ROOT);
      case KIND_STEAL_REQUEST -> queue.onRequest(sender);
      case KIND_STEAL_GRANT ->
          queue.onGrant(sender, message.getGrantedTasksList().stream().map(tasks::get).toList());
      case KIND_READ_CENTROIDS -> centroids.onRequest(sender, message.getTask());
      case KIND_CENTROIDS -> centroids.onCentroids(payload);
      case KIND_DRAINED -> queue.onDrained(sender);
      case KIND_PREPARE -> {
        partLines.addAll(message.getPartLinesList());
        resultNames.addAll(message.getResultNamesList());
        prepareOutput();
      }
      case KIND_PREPARED -> onPrepared();
      case KIND_PUBLISH -> {
        resultNames.addAll(message.getResultNamesList());
        publishOutput();
      }
      case KIND_PUBLISHED -> onPublished();
      case KIND_CLEAN_UP -> deleteReplacedOutput();
      case KIND_CLEANED_UP -> onCleanedUp();
      default -> throw new IllegalStateException("unexpected kind " + message.getKind());
    }
  }

  /** The result of exact rounds starts with the blocks of the model, and has none of partitions. */
  private List<BlockRef> listModelBlocks() {
    Manifest source = assignment.getSource();
    return source.getEntriesList().stream().anyMatch(entry -> entry.getPartitionsCount() > 0)
        ? List.of()
        : tasks.stream()
            .map(ExportTask::block)
            .distinct()
            .limit(Math.max(1, source.getModelResultCount()))
            .toList();
  }

  private void writeCentroids(ResultWriter writer) {
    writingCount++;
    // The scope of a block is the attempt that has written it.
    centroids.writeCentroids(
        writer,
        listModelBlocks().stream()
            .findFirst()
            .map(block -> context.takeFinishedModel(block.getId().getScope()))
            .orElse(List.of()),
        hasCentroids -> {
          if (hasCentroids) {
            resultNames.add(CentroidBroadcast.ARRAY_NAME + ".npy");
          }
          onWritten();
        });
  }

  private void addDirectories(int directoryCount, boolean replacesOutput) {
    written.setDirectoryCount(written.getDirectoryCount() + directoryCount);
    written.setReplacesOutput(written.getReplacesOutput() || replacesOutput);
  }

  private void runNextTask(ResultWriter writer) {
    queue.requestTask(next ->
        next.ifPresentOrElse(
            task -> blocks.readParts(task.block(), parts -> writeParts(writer, task, parts)),
            this::onWritten));
  }

  private void writeParts(ResultWriter writer, ExportTask task, List<ResultPart> parts) {
    parts.forEach(part -> resultNames.add(part.name()));
    // The commit must not retain the decoded tables, since commits may queue behind a slow disk.
    List<ResultPart> arrays =
        parts.stream()
            .filter(part -> task.chunk() == 0 && part instanceof ResultPart.ArraySlice)
            .toList();
    if (output.isShared() && !arrays.isEmpty()) {
      written.addArrayTasks(task.index());
    }
    writeTables(
        writer,
        task,
        parts,
        List.of(top),
        tables -> {
          writingCount++;
          executor.runBlocking(
              () -> {
                writer.commitFiles(tables);
                writer.writeArrayParts(output.isShared() ? List.of() : arrays);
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
    if (!output.isShared()) {
      String host = assignment.getMembers(worker).getHost();
      partLines.addAll(Objects.requireNonNull(arrayWriter).formatPartLines(host));
    }
    if (worker == WorkerTree.ROOT && output.isShared()) {
      completeSharedOutput();
    } else if (worker == WorkerTree.ROOT) {
      startPublication();
    } else {
      ExportMessage message =
          written
              .addAllResultNames(resultNames)
              .addAllPartLines(partLines)
              .addAllObservedGenerations(observedGenerations)
              .build();
      takeTopRows(rows -> sendAfterRows(rows, tree.getParent(worker), message));
    }
  }

  /**
   * One process writes an array's file, since network file systems do not merge writes to a page.
   */
  private void completeSharedOutput() {
    if (written.getDirectoryCount() != 1) {
      throw new StaggerException(
          ErrorCode.PATH_NOT_VISIBLE,
          "the workers do not share %s; export to shared storage, or with the option on-workers"
              .formatted(assignment.getSpec().getExport().getLocation()));
    }
    new ArrayAssembler(
            executor,
            Objects.requireNonNull(arrayWriter),
            (task, onBlock) -> context.getBlocks().read(task.block(), onBlock),
            top)
        .writeLastArrays(
            written.getArrayTasksList().stream().map(tasks::get).toList(),
            () -> commitCheckpoint(createManifest(), this::publishOutput));
  }

  private void startPublication() {
    recordPaths =
        RecordPaths.selectPaths(
            assignment, written.getRealPathsByHostMap(), Set.copyOf(written.getMovedHostsList()));
    long pathHash = recordPaths.computePathHash();
    long hostCount =
        assignment.getMembersList().stream().map(WorkerInfo::getHost).distinct().count();
    boolean isShared = written.getDirectoryCount() == 1 && hostCount > 1;
    partHosts = isShared ? List.of() : OutputParts.listHosts(partLines);
    // After a checkpoint, the existing output may be one that this export has published.
    boolean replacesOutput =
        assignment.hasCheckpoint()
            ? assignment.getCheckpoint().getNeedsAllHosts()
            : (written.getReplacesOutput()
                || assignment.getOutputPathHashesList().contains(pathHash));
    observedGenerations.addAll(assignment.getCheckpoint().getObservedGenerationsList());
    boolean hasGeneration =
        assignment.getPublishedPathHashesList().contains(pathHash)
            || !observedGenerations.isEmpty();
    needsAllHosts = replacesOutput && !isShared && (assignment.hasCheckpoint() || !hasGeneration);
    if (needsAllHosts && assignment.getAbsentHostsCount() > 0) {
      throw new AbsentHostsException(
          "replacing %s needs every machine, unlike a new output path"
              .formatted(assignment.getSpec().getExport().getLocation()),
          assignment);
    }
    if (isShared) {
      executor.runBlocking(
          () -> {
            output.writeSingleHost(stagingLocation);
            return output;
          },
          _ -> registerAttempt());
    } else {
      registerAttempt();
    }
  }

  private void registerAttempt() {
    commitCheckpoint(createManifest(), this::prepareOutput);
  }

  private void commitRecord(long publishMillis) {
    commitCheckpoint(
        createManifest()
            .setSequence(1)
            .setConfirmsOutput(true)
            .setOutputRealPath(recordPaths.realPath())
            .putAllOutputRealPathsByHost(recordPaths.realPathsByHost())
            .addAllOutputPartHosts(partHosts)
            .setOutputPublishMillis(publishMillis)
            .addAllOutputResultNames(resultNames),
        this::publishOutput);
  }

  private void commitCheckpoint(Manifest.Builder manifest, Runnable onCommitted) {
    if (!output.isShared()) {
      manifest
          .setNeedsAllHosts(needsAllHosts)
          .setChecksOutputOrder(true)
          .addAllObservedGenerations(observedGenerations);
    }
    context.commit(
        CommitKind.COMMIT_KIND_CHECKPOINT,
        manifest.build(),
        isCommitted -> {
          if (isCommitted) {
            onCommitted.run();
          } else {
            context.restartStage("a checkpoint of the publication was rejected");
          }
        });
  }

  private void takeTopRows(Consumer<Optional<TopRun>> onRows) {
    if (top.isEnabled()) {
      executor.runBlocking(() -> Optional.of(top.takeRows()), onRows);
    } else {
      onRows.accept(Optional.empty());
    }
  }

  private void sendAfterRows(Optional<TopRun> topRows, int receiver, ExportMessage message) {
    Runnable send = () -> channel.send(receiver, message);
    topRows.ifPresentOrElse(
        rows -> topTransfer.sendRows(rows, receiver, WorkerTree.ROOT, send), send);
  }

  private void prepareOutput() {
    takeTopRows(this::prepareWithTopRows);
  }

  private void prepareWithTopRows(Optional<TopRun> topRows) {
    ResultWriter writer = Objects.requireNonNull(arrayWriter);
    boolean writesTopRows = isCreator;
    Set<String> names = Set.copyOf(resultNames);
    List<String> parts = List.copyOf(partLines);
    startStep(
        ExportMessage.newBuilder().setKind(ExportMessage.Kind.KIND_PREPARE).addAllPartLines(parts),
        topRows);
    executor.runBlocking(
        () -> {
          if (writesTopRows) {
            topRows.ifPresent(writer::writeTopRows);
          }
          output.prepareStaging(names, parts);
          return output;
        },
        _ -> onPrepared());
  }

  private void onPrepared() {
    if (--pendingCount > 0) {
      return;
    }
    if (worker == WorkerTree.ROOT) {
      executor.runBlocking(
          () -> OutputGenerations.readChangeMillis(Path.of(stagingLocation)), this::commitRecord);
    } else {
      sendMessage(tree.getParent(worker), ExportMessage.Kind.KIND_PREPARED);
    }
  }

  private void publishOutput() {
    Set<String> names = Set.copyOf(resultNames);
    startStep(
        ExportMessage.newBuilder().setKind(ExportMessage.Kind.KIND_PUBLISH), Optional.empty());
    executor.runBlocking(
        () -> {
          output.publishStaging(names);
          return output;
        },
        _ -> onPublished());
  }

  private void onPublished() {
    if (--pendingCount > 0) {
      return;
    }
    if (worker != WorkerTree.ROOT) {
      sendMessage(tree.getParent(worker), ExportMessage.Kind.KIND_PUBLISHED);
    } else if (output.isShared()) {
      commitResult();
    } else {
      commitCheckpoint(
          createManifest().setSequence(2).setIsOutputRenamed(true), this::deleteReplacedOutput);
    }
  }

  private void deleteReplacedOutput() {
    startStep(
        ExportMessage.newBuilder().setKind(ExportMessage.Kind.KIND_CLEAN_UP), Optional.empty());
    executor.runBlocking(
        () -> {
          output.deleteReplacedOutput();
          return output;
        },
        _ -> onCleanedUp());
  }

  private void onCleanedUp() {
    if (--pendingCount > 0) {
      return;
    }
    if (worker == WorkerTree.ROOT) {
      commitResult();
    } else {
      sendMessage(tree.getParent(worker), ExportMessage.Kind.KIND_CLEANED_UP);
    }
  }

  private void commitResult() {
    context.commit(CommitKind.COMMIT_KIND_FINAL, createManifest().setSequence(3).build(), _ -> {});
  }

  private void startStep(ExportMessage.Builder request, Optional<TopRun> topRows) {
    ExportMessage message = request.addAllResultNames(resultNames).build();
    int[] children = tree.listChildren(worker);
    pendingCount = children.length + 1;
    for (int child : children) {
      sendAfterRows(topRows, child, message);
    }
  }

  private void sendMessage(int receiver, ExportMessage.Kind kind) {
    channel.send(receiver, ExportMessage.newBuilder().setKind(kind).build());
  }

  private Manifest.Builder createManifest() {
    if (output.isShared()) {
      return Manifest.newBuilder();
    }
    return Manifest.newBuilder()
        .setOutputPathHash(recordPaths.computePathHash())
        .setHasOutputGeneration(true);
  }
}
