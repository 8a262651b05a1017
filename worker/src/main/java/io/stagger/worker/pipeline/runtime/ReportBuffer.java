package io.stagger.worker.pipeline.runtime;

import io.stagger.transport.runtime.Cancellable;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.pipeline.proto.MessageBatch;
import io.stagger.worker.pipeline.proto.PipelineMessage;
import java.time.Duration;
import java.util.function.Consumer;

/** Combines a busy worker's messages to the scheduler, which bounds their rate at any size. */
final class ReportBuffer {
  private static final Duration DELAY_PER_WORKER = Duration.ofNanos(500_000);

  private final EventLoop loop;
  private final Duration delay;
  private final Consumer<PipelineMessage.Builder> sender;
  private final MessageBatch.Builder batch = MessageBatch.newBuilder();
  private Cancellable timer = () -> {};

  ReportBuffer(EventLoop loop, int workerCount, Consumer<PipelineMessage.Builder> sender) {
    this.loop = loop;
    this.sender = sender;
    delay = computeDelay(workerCount);
  }

  static Duration computeDelay(int workerCount) {
    return DELAY_PER_WORKER.multipliedBy(workerCount);
  }

  void addMessage(PipelineMessage.Builder message) {
    if (batch.addMessages(message).getMessagesCount() == 1) {
      timer = loop.schedule(delay, this::flushMessages);
    }
  }

  void flushMessages() {
    if (batch.getMessagesCount() > 0) {
      sender.accept(PipelineMessage.newBuilder().setBatch(batch));
      discardMessages();
    }
  }

  void discardMessages() {
    timer.cancel();
    batch.clear();
  }
}
