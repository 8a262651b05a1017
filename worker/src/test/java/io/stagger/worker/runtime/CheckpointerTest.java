package io.stagger.worker.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.worker.node.StageHarness;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.StageContext;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CheckpointerTest {
  private final List<BlockRef> blocks = new ArrayList<>();

  /** Worker 0 writes three blocks at once, and one more after them. */
  private final class WritingStage extends RuntimeStage {
    WritingStage(StageContext context) {
      super(context);
    }

    @Override
    public void start() {
      for (int index = 0; index < 3 && context.getWorkerIndex() == 0; index++) {
        writeBlock();
      }
    }

    private void writeBlock() {
      checkpointer.writeBlock(
          0,
          () -> MemorySegment.ofArray(new byte[1]),
          block -> {
            blocks.add(block);
            if (blocks.size() == 3) {
              writeBlock();
            }
          });
    }

    @Override
    protected void applyPlacement(Placement previous, Placement current) {}
  }

  @Test
  void onlyConcurrentWritesGoToDifferentReplicas() {
    StageHarness harness = new StageHarness(1, 9);
    harness.setTaskDuration(_ -> Duration.ofNanos(1000));
    harness.setAlgorithm(() -> "test");

    harness.startAttempt(
        StageAssignment.newBuilder().setKind(StageKind.STAGE_KIND_ITERATE), WritingStage::new);
    harness.runUntil(() -> blocks.size() == 4);

    blocks.sort((left, right) -> left.getId().getIndex() - right.getId().getIndex());
    List<Long> replicas = blocks.stream().map(block -> block.getHolders(1)).toList();
    assertThat(replicas.subList(0, 3)).doesNotHaveDuplicates();
    assertThat(replicas.getLast()).isEqualTo(replicas.getFirst());
  }
}
