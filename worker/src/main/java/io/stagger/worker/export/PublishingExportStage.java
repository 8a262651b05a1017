package io.stagger.worker.export;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.api.result.ResultPart;
import io.stagger.formats.output.ReplacementPolicy;
import io.stagger.formats.output.ResultWriter;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.worker.export.proto.ExportMessage;
import io.stagger.worker.input.WorkerTree;
import io.stagger.worker.stage.AbsentHostsException;
import io.stagger.worker.stage.StageContext;
import io.stagger.worker.stage.WorkQueue;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/**
 * Writes and publishes a result with no client. Each part is written by a worker that holds it, to
 * its own disk or to a location that all workers share. The second holder of a block steals the
 * parts that the first has not started.
 *
 * <p>No worker publishes its {@link WorkerOutput} until all have written their parts and the root
 * has committed a checkpoint. That checkpoint lets a later attempt replace what this one has
 * published. Every machine keeps its earlier output until a second checkpoint confirms that all
 * have published, and restores it if the export ends before that. If a machine that cannot restore
 * it is down, the leader instead restarts a failed attempt without the machine that has failed.
 *
 * <p>A host without a worker keeps its part of an earlier output, and deletes it when it returns
 * and learns of the newer generation. It cannot do so for an output without a generation, so
 * replacing one of those needs every host, unless the hosts share one directory.
 */
final class PublishingExportStage extends ResultStage {
  private static final Duration RECORD_RETRY_DELAY = Duration.ofSeconds(1);

  private static final String CENTROIDS = "centroids";

  private final WorkerOutput output;

  private final WorkerTree tree;

  private final WorkQueue<ExportTask> queue;
  private long pathHash;
  private String stagingLocation = "";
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

  /** This worker and the children that have not published, or later not ended the publication. */
  private int publishingCount;

  /** Why a machine could not publish; empty if none is known. */
  private String publishFailure = "";

  PublishingExportStage(StageContext context) {
    super(context);

    output =
        new WorkerOutput(
            context.getFiles(),
            context.getUnpublishedAttempts(),
            assignment,
            context.getWorkerIndex());

    tree = new WorkerTree(context.getGroups());

    queue = new TaskStealing(channel, worker).createQueue(tasks, executor.getThreadCount());
    writingCount = tree.listChildren(worker).length + executor.getThreadCount();
    publishingCount = tree.listChildren(worker).length + 1;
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
          pathHash = staging.pathHash();
          stagingLocation = staging.location();
          if (staging.earlierGeneration() > 0) {
            observedGenerations.add(staging.earlierGeneration());
          }
          written.addAllEarlierFiles(staging.earlierFiles());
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
        written.addAllEarlierFiles(message.getEarlierFilesList());
        addDirectories(message.getDirectoryCount(), message.getReplacesOutput());
        written.addAllArrayTasks(message.getArrayTasksList());
        onWritten();
      }
      case KIND_STEAL_REQUEST -> queue.onRequest(sender);
      case KIND_STEAL_GRANT ->
          queue.onGrant(sender, message.getGrantedTasksList().stream().map(tasks::get).toList());
      case KIND_DRAINED -> queue.onDrained(sender);
      case KIND_PUBLISH -> {
        partLines.addAll(message.getPartLinesList());
        resultNames.addAll(message.getResultNamesList());
        publishOutput();
      }
      case KIND_PUBLISHED -> onPublished(message.getFailure());
      case KIND_END_PUBLICATION -> endPublication(message.getFailure());
      case KIND_PUBLICATION_ENDED -> onPublicationEnded();
      default -> throw new IllegalStateException("unexpected kind " + message.getKind());
    }
  }

  /**
   * Gives this machine the whole array that a client reads for a warm start. The result of exact
   * rounds starts with the block of the model, and has no blocks of partitions.
   */
  private void writeCentroids(ResultWriter writer) {
    if (tasks.isEmpty()
        || assignment.getSource().getEntriesList().stream()
            .anyMatch(entry -> entry.getPartitionsCount() > 0)) {
      return;
    }
    writingCount++;
    blocks.readParts(
        tasks.getFirst().block(),
        parts -> {
          List<ResultPart> centroids =
              parts.stream()
                  .filter(part ->
                      part instanceof ResultPart.ArraySlice && part.name().equals(CENTROIDS))
                  .toList();
          centroids.forEach(_ -> resultNames.add(CENTROIDS + ".npy"));
          executor.runBlocking(
              () -> {
                writer.writeArraySlices(centroids);
                writer.finish();
                return writer;
              },
              _ -> onWritten());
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
      commitPublication();
    } else {
      channel.send(
          tree.getParent(worker),
          written
              .addAllResultNames(resultNames)
              .addAllPartLines(partLines)
              .addAllObservedGenerations(observedGenerations)
              .build());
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
            (task, onBlock) -> context.getBlocks().read(task.block(), onBlock))
        .writeLastArrays(
            written.getArrayTasksList().stream().map(tasks::get).toList(), this::commitAndPublish);
  }

  private void commitPublication() {
    // Each machine repeats this check when it publishes.
    if (!output.reportsFailuresLocally()) {
      ReplacementPolicy.checkNoAddedFiles(
          assignment.getSpec().getExport().getLocation(),
          written.getEarlierFilesList(),
          resultNames);
    }
    long hostCount =
        assignment.getMembersList().stream().map(WorkerInfo::getHost).distinct().count();
    boolean isShared = written.getDirectoryCount() == 1 && hostCount > 1;
    // After a checkpoint, the existing output may be one that this export has published.
    boolean replacesOutput =
        assignment.hasCheckpoint()
            ? assignment.getCheckpoint().getNeedsAllHosts()
            : (written.getReplacesOutput()
                || assignment.getOutputPathHashesList().contains(pathHash));
    needsAllHosts =
        replacesOutput && !isShared && !assignment.getPublishedPathHashesList().contains(pathHash);
    if (needsAllHosts && assignment.getAbsentHostsCount() > 0) {
      throw new AbsentHostsException(
          "replacing %s needs every machine, unlike a new output path"
              .formatted(assignment.getSpec().getExport().getLocation()),
          assignment);
    }
    observedGenerations.addAll(assignment.getCheckpoint().getObservedGenerationsList());
    if (isShared) {
      executor.runBlocking(
          () -> {
            output.writeSingleHost(stagingLocation);
            return output;
          },
          _ -> commitAndPublish());
    } else {
      commitAndPublish();
    }
  }

  private void commitAndPublish() {
    commitCheckpoint(createManifest(), this::publishOutput);
  }

  private void confirmPublication(long publishMillis) {
    commitCheckpoint(
        createManifest()
            .setSequence(1)
            .setConfirmsOutput(true)
            .setOutputPublishMillis(publishMillis)
            .addAllOutputResultNames(resultNames),
        () -> endPublication(""));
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

  private void publishOutput() {
    for (int child : tree.listChildren(worker)) {
      channel.send(
          child,
          ExportMessage.newBuilder()
              .setKind(ExportMessage.Kind.KIND_PUBLISH)
              .addAllPartLines(partLines)
              .addAllResultNames(resultNames)
              .build());
    }
    Set<String> names = Set.copyOf(resultNames);
    List<String> parts = List.copyOf(partLines);
    publishAndRecord(() -> output.publishStaging(names, parts));
  }

  /** {@code publish} returns the failure that other machines must learn, or "". */
  private void publishAndRecord(Callable<String> publish) {
    executor.runBlocking(
        () -> {
          String failure = publish.call();
          return output.tryRecordPublication() ? Optional.of(failure) : Optional.<String>empty();
        },
        failure ->
            failure.ifPresentOrElse(
                this::onPublished,
                () ->
                    context
                        .getEventLoop()
                        .schedule(RECORD_RETRY_DELAY, () -> publishAndRecord(() -> ""))));
  }

  private void onPublished(String failure) {
    if (publishFailure.isEmpty()) {
      publishFailure = failure;
    }
    if (--publishingCount > 0) {
      return;
    }
    if (worker != WorkerTree.ROOT) {
      sendOutcome(tree.getParent(worker), ExportMessage.Kind.KIND_PUBLISHED);
    } else if (publishFailure.isEmpty() && !output.isShared()) {
      executor.runBlocking(output::readPublishMillis, this::confirmPublication);
    } else {
      endPublication(publishFailure);
    }
  }

  private void endPublication(String failure) {
    publishFailure = failure;
    publishingCount = tree.listChildren(worker).length + 1;
    for (int child : tree.listChildren(worker)) {
      sendOutcome(child, ExportMessage.Kind.KIND_END_PUBLICATION);
    }
    executor.runBlocking(
        () -> {
          output.endPublication(failure.isEmpty());
          return output;
        },
        _ -> onPublicationEnded());
  }

  private void onPublicationEnded() {
    if (--publishingCount > 0) {
      return;
    }
    if (worker == WorkerTree.ROOT && !publishFailure.isEmpty()) {
      throw new StaggerException(ErrorCode.JOB_FAILED, publishFailure);
    } else if (worker == WorkerTree.ROOT) {
      context.commit(
          CommitKind.COMMIT_KIND_FINAL, createManifest().setSequence(2).build(), _ -> {});
    } else {
      sendMessage(tree.getParent(worker), ExportMessage.Kind.KIND_PUBLICATION_ENDED);
    }
  }

  private void sendOutcome(int receiver, ExportMessage.Kind kind) {
    channel.send(
        receiver, ExportMessage.newBuilder().setKind(kind).setFailure(publishFailure).build());
  }

  private void sendMessage(int receiver, ExportMessage.Kind kind) {
    channel.send(receiver, ExportMessage.newBuilder().setKind(kind).build());
  }

  private Manifest.Builder createManifest() {
    if (output.isShared()) {
      return Manifest.newBuilder();
    }
    return Manifest.newBuilder().setOutputPathHash(pathHash).setHasOutputGeneration(true);
  }
}
