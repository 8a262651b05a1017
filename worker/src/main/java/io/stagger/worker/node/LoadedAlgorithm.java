package io.stagger.worker.node;

import io.stagger.api.Algorithm;
import io.stagger.api.JobParameters;
import io.stagger.transport.Attachments;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.JobSpec;
import io.stagger.worker.stage.StageContext;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A job's algorithm and its parameters, whose attachments are in memory. */
record LoadedAlgorithm(Algorithm algorithm, JobParameters parameters) {
  private static final int ATTACHMENT_SLOT_COUNT = 4;

  /** Reads the job's attachments, and then loads its algorithm, which may be in one of them. */
  static void loadAlgorithm(
      StageContext context, AttemptHost host, Consumer<LoadedAlgorithm> onLoaded) {
    JobSpec spec = context.getAssignment().getSpec();
    readAttachments(
        context,
        attachments -> {
          keepAttachments(context);
          JobParameters parameters = new JobParameters(spec.getParametersMap(), attachments);
          context.runBlocking(
              () -> {
                Algorithm algorithm = host.loadAlgorithm(spec.getAlgorithm(), parameters);
                try (var _ = new ClassLoaderScope(algorithm.getClass().getClassLoader())) {
                  AlgorithmLoader.checkInputKind(algorithm, spec);
                  AlgorithmLoader.checkArgumentNames(algorithm, spec);
                }
                return new LoadedAlgorithm(algorithm, AlgorithmLoader.omitJar(parameters));
              },
              onLoaded);
        });
  }

  /**
   * Nothing can recompute an attachment, so a few slots add copies that outlast a burst of losses.
   */
  private static void keepAttachments(StageContext context) {
    int stride = Math.ceilDiv(context.getPlacement().getSlotCount(), ATTACHMENT_SLOT_COUNT);
    if (context.getWorkerIndex() % stride == 0) {
      Attachments.listBlocks(context.getAssignment().getSpec()).values().stream()
          .flatMap(List::stream)
          .forEach(block -> context.getBlocks().fetchBlock(block, () -> {}));
    }
  }

  private static void readAttachments(
      StageContext context, Consumer<Map<String, ByteBuffer>> onContents) {
    Map<String, List<BlockRef>> blocksByName =
        Attachments.listBlocks(context.getAssignment().getSpec());
    Map<String, ByteBuffer> contents = new HashMap<>();
    if (blocksByName.isEmpty()) {
      onContents.accept(contents);
    }
    blocksByName.forEach((name, blocks) ->
        AttachmentReader.readAttachment(
            context.getBlocks(),
            blocks,
            context.getWorkerIndex(),
            content -> {
              contents.put(name, content);
              if (contents.size() == blocksByName.size()) {
                onContents.accept(contents);
              }
            }));
  }
}
