package io.stagger.worker.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.worker.stage.Stage;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Worker {@link #SENDER} sends one message to worker 1, whose stage has not started yet. */
class SlowAlgorithmLoadTest {
  private static final int HOLDER = 2;

  /** Of five slots, the even ones keep copies of an attachment. */
  private static final List<Integer> COPY_HOLDERS = List.of(0, HOLDER, 4);

  private static final int SENDER = 3;

  private final StageHarness harness = new StageHarness(1, 5);
  private final List<Integer> receivers = new ArrayList<>();
  private int deliveredCount;

  @Test
  void workerThatLoadsItsAlgorithmIsReachable() {
    harness.getProcess(1).setSlowdown(1e6);
    startAttempt();
    harness.getSimulator().runFor(Duration.ofMinutes(1));

    assertThat(harness.takeReport(SENDER).getUnreachableMembersList()).isEmpty();
    assertThat(receivers).isEmpty();
    assertThat(deliveredCount).isZero();

    harness.getSimulator().runUntil(() -> deliveredCount == 1, Duration.ofHours(1));
    harness.getSimulator().runFor(Duration.ofSeconds(5));
    assertThat(receivers).containsExactly(1);
  }

  @Test
  void workerThatCannotReadAnAttachmentIsUnreachable() {
    harness.getProcess(1).pause();
    startAttempt();
    harness.getSimulator().runFor(Duration.ofSeconds(1));
    COPY_HOLDERS.forEach(holder -> harness.getProcess(holder).pause());
    harness.getProcess(1).resume();
    harness.getSimulator().runFor(Duration.ofMinutes(1));

    assertThat(harness.takeReport(SENDER).getUnreachableMembersList())
        .containsExactly(harness.getWorker(1).getIncarnation());
  }

  private void startAttempt() {
    harness.setAlgorithm(() -> "test");
    var attachment = harness.storeBlock(MemorySegment.ofArray(new byte[1]), HOLDER);
    harness.startAttempt(
        StageAssignment.newBuilder()
            .setKind(StageKind.STAGE_KIND_ITERATE)
            .setSpec(JobSpec.newBuilder().putAttachments("model", attachment)),
        context ->
            new Stage() {
              @Override
              public void start() {
                if (context.getWorkerIndex() == SENDER) {
                  context.send(
                      1,
                      Empty.getDefaultInstance(),
                      ByteBuffer.allocate(0),
                      () -> deliveredCount++);
                }
              }

              @Override
              public void onMessage(int sender, byte[] header, ByteBuffer payload) {
                receivers.add(context.getWorkerIndex());
              }
            });
  }
}
