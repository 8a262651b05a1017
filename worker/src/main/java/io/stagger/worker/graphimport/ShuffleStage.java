package io.stagger.worker.graphimport;

import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ResourceEstimate;
import io.stagger.worker.graphimport.ids.IdDictionary;
import io.stagger.worker.graphimport.rows.CancellableReader;
import io.stagger.worker.graphimport.rows.RowLoader;
import io.stagger.worker.graphimport.rows.ThreadRows;
import io.stagger.worker.input.InputListing;
import io.stagger.worker.input.InputStage;
import io.stagger.worker.runtime.shuffle.Shuffle;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import io.stagger.worker.stage.StageContext;
import io.stagger.worker.stage.TuningSwitches;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A stage that lists its input files and then runs the same program on every thread. */
abstract class ShuffleStage extends InputStage {
  private final Shuffle shuffle;

  ShuffleStage(StageContext context, List<InputSpec> inputs) {
    super(context, inputs);
    shuffle =
        new Shuffle(
            topology,
            messenger,
            executor,
            context,
            TuningSwitches.allowsReassignment(context.getAssignment().getSpec()));
  }

  abstract ResourceEstimate estimateResources(InputListing listing);

  abstract CompletableFuture<?> runThread(ShuffleThread thread, InputListing listing);

  @Override
  public final void start() {
    listInputs(
        this::estimateResources,
        listing -> {
          for (ShuffleThread thread : shuffle.getLocalThreads()) {
            thread.failJobOnError(runThread(thread, listing));
          }
        });
  }

  /** Parses the inputs, adding their ids to {@code dictionary}. This is a collective operation. */
  final CompletableFuture<ThreadRows> loadRows(
      ShuffleThread thread,
      InputListing listing,
      List<RowLoader.RowFormat> formats,
      IdDictionary dictionary) {
    CancellableReader reader = new CancellableReader();
    context.closeAfterAttempt(reader::cancel);
    return new RowLoader(thread, input, listing, formats, dictionary, reader).loadRows();
  }

  /** {@code template} gives a manifest's other fields from the merged metrics of all threads. */
  final ManifestCommitter createCommitter(
      ShuffleThread thread, Function<Map<String, Double>, Manifest> template) {
    return new ManifestCommitter(
        thread, topology, executor, context.getBlocks(), context.getJobCache(), context, template);
  }
}
