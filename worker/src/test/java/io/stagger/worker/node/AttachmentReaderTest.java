package io.stagger.worker.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.Attachments;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.worker.stage.Stage;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AttachmentReaderTest {
  @Test
  void everyWorkerGetsTheBlocksOfAnAttachmentInOrder() {
    StageHarness harness = new StageHarness(1, 4);
    byte[] content = new byte[1000];
    new Random(1).nextBytes(content);
    List<BlockRef> blocks = new ArrayList<>();
    for (int from = 0; from < content.length; from += 90) {
      byte[] range = Arrays.copyOfRange(content, from, Math.min(content.length, from + 90));
      blocks.add(harness.storeBlock(MemorySegment.ofArray(range), from % 4, (from + 1) % 4));
    }
    JobSpec.Builder spec = JobSpec.newBuilder();
    Attachments.putBlocks(spec, "init", blocks);
    List<ByteBuffer> received = new ArrayList<>();
    harness.setAlgorithm(() -> "test");

    harness.startAttempt(
        StageAssignment.newBuilder().setKind(StageKind.STAGE_KIND_ITERATE).setSpec(spec),
        context ->
            new Stage() {
              @Override
              public void start() {
                received.add(context.getParameters().findAttachment("init").orElseThrow());
              }

              @Override
              public void onMessage(int sender, byte[] header, ByteBuffer payload) {}
            });
    harness.runUntil(() -> received.size() == 4);

    assertThat(received).containsOnly(ByteBuffer.wrap(content));
  }
}
