package io.stagger.worker.input;

import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.ResourceEstimate;
import io.stagger.worker.input.proto.InputMessage;
import io.stagger.worker.runtime.RuntimeStage;
import io.stagger.worker.runtime.proto.Envelope;
import io.stagger.worker.stage.StageContext;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** A stage that lists and reads input files. */
public abstract class InputStage extends RuntimeStage {
  protected final StageInput input;

  protected InputStage(StageContext context, List<InputSpec> specs) {
    super(context);
    var rules =
        new ListingRules(
            context.getAssignment(), List.copyOf(specs), new Hosts(context.getAssignment()));
    int worker = topology.getLocalWorker();
    var resolver =
        new SplitResolver(
            context.getEventLoop(),
            context,
            context.getFiles(),
            context.getBlocks(),
            rules.specs(),
            topology.getWorker(worker).getMemoryBytes(),
            context.getAssignment().getSpec().getIgnoresChangeTimes());
    input =
        new StageInput(
            worker,
            context.getGroups(),
            messenger.getChannel(Envelope.Channel.INPUT),
            executor,
            context,
            rules,
            resolver,
            new HostLister(worker, executor, context.getFiles(), rules, resolver));
  }

  /**
   * Starts the listing. Every worker must call it.
   *
   * @param estimator a pure function, which may run on any thread
   */
  protected final void listInputs(
      Function<InputListing, ResourceEstimate> estimator, Consumer<InputListing> onListed) {
    input.start(
        estimator, onListed, context.getPlacement().getBindingEpoch(context.getWorkerIndex()) > 0);
    messenger.setReceiver(Envelope.Channel.INPUT, InputMessage.parser(), input::onMessage);
  }
}
