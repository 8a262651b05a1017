package io.stagger.worker.graphimport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.formats.IdSigns;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.ResourceEstimate;
import io.stagger.worker.graphimport.ids.IdDictionary;
import io.stagger.worker.graphimport.rows.CancellableReader;
import io.stagger.worker.graphimport.rows.RowLoader;
import io.stagger.worker.graphimport.rows.ThreadRows;
import io.stagger.worker.input.InputListing;
import io.stagger.worker.input.StageInput;
import io.stagger.worker.input.proto.InputMessage;
import io.stagger.worker.runtime.RuntimeStage;
import io.stagger.worker.runtime.proto.Envelope;
import io.stagger.worker.runtime.shuffle.Shuffle;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import io.stagger.worker.stage.StageContext;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A stage that lists its input files and then runs the same program on every thread. */
abstract class ShuffleStage extends RuntimeStage {
  private final Shuffle threads;
  private final StageInput input;

  ShuffleStage(StageContext context, List<InputSpec> inputs) {
    super(context);
    threads = new Shuffle(context, topology, messenger, executor);
    input =
        new StageInput(
            context,
            inputs,
            message ->
                Envelope.newBuilder()
                    .setChannel(Envelope.Channel.INPUT)
                    .setBody(message.toByteString())
                    .build());
  }

  abstract ResourceEstimate estimateResources(InputListing listing);

  abstract CompletableFuture<?> runThread(ShuffleThread thread, InputListing listing);

  @Override
  public final void start() {
    input.start(
        this::estimateResources,
        listing -> {
          for (ShuffleThread thread : threads.getLocalThreads()) {
            thread.failJobOnError(runThread(thread, listing));
          }
        });
    messenger.setReceiver(Envelope.Channel.INPUT, InputMessage.parser(), input::onMessage);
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

  /** Merges the signs of all threads, which must not conflict. This is a collective operation. */
  static CompletableFuture<IdSigns> mergeSigns(ShuffleThread thread, IdSigns signs) {
    return thread
        .allGather(ByteBuffer.wrap(signs.name().getBytes(UTF_8)))
        .thenApply(packets ->
            packets.stream()
                .map(packet ->
                    IdSigns.valueOf(UTF_8.decode(packet.content().duplicate()).toString()))
                .reduce(IdSigns.NONE, IdSigns::merge));
  }
}
