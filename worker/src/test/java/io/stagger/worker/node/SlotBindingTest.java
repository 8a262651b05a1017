package io.stagger.worker.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.Stage;
import io.stagger.worker.stage.StageContext;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The services that an attempt gives a stage whose slots lose and gain workers. */
class SlotBindingTest {
  private static final int SLOT_COUNT = 4;

  private final List<ChattyStage> stages = new ArrayList<>();

  /** Sends numbered messages to every slot, and checks each against the sender's binding. */
  private static final class ChattyStage implements Stage {
    private final StageContext context;
    private final Map<Integer, Integer> sentCounts = new HashMap<>();
    private final Map<Integer, Integer> receivedCounts = new HashMap<>();

    ChattyStage(StageContext context) {
      this.context = context;
    }

    @Override
    public void start() {
      Placement placement = context.getPlacement();
      for (int slot = 0; slot < SLOT_COUNT; slot++) {
        context.send(
            slot,
            BlockId.newBuilder()
                .setWriter(placement.getBlockWriter(context.getWorkerIndex()))
                .setIndex(sentCounts.merge(placement.getBlockWriter(slot), 1, Integer::sum))
                .build());
      }
      context.getEventLoop().schedule(Duration.ofMillis(1), this::start);
    }

    @Override
    public void onMessage(int sender, byte[] header, ByteBuffer payload)
        throws InvalidProtocolBufferException {
      BlockId message = BlockId.parseFrom(header);
      assertThat(context.getPlacement().isLive(sender)).isTrue();
      assertThat(message.getWriter()).isEqualTo(context.getPlacement().getBlockWriter(sender));
      assertThat(message.getIndex())
          .isEqualTo(receivedCounts.merge(message.getWriter(), 1, Integer::sum));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void eachPairOfBindingsHasItsOwnOrderedLink(long seed) {
    StageHarness harness = startAttempt(seed);
    for (int slot : new int[] {1, 1, 2, 1}) {
      // The lost process keeps sending.
      harness.declareLost(slot);
      harness.bindWorker(slot);
      runFor(harness, Duration.ofMillis(30));
    }
    runFor(harness, Duration.ofSeconds(2));

    assertThat(stages.stream().map(stage -> stage.context.getBlocks().createBlockId(0).getWriter()))
        .hasSize(SLOT_COUNT + 4)
        .doesNotHaveDuplicates();
    assertThat(stages.getLast().receivedCounts).containsOnlyKeys(0, 3, 6, 7);
    assertThat(stages.getLast().receivedCounts.values()).allMatch(count -> count > 1_000);
  }

  @Test
  void aJoinerFetchesItsBlockAndIsNotTheDefaultOwner() {
    StageHarness harness = startAttempt(1);
    harness.killWorker(0);
    harness.bindWorker(0);
    runFor(harness, Duration.ofMillis(30));
    StageContext joiner = stages.getLast().context;
    BlockRef block = joiner.getAssignment().getSource().getEntries(0).getBlock();
    List<Boolean> wasLocal = new ArrayList<>(List.of(joiner.getBlocks().isLocal(block.getId())));

    joiner
        .getBlocks()
        .fetchBlock(block, () -> wasLocal.add(joiner.getBlocks().isLocal(block.getId())));
    harness.runUntil(() -> wasLocal.size() == 2);

    assertThat(wasLocal).containsExactly(false, true);
    assertThat(joiner.getPlacement().getHomeSlot(0)).isZero();
    assertThat(joiner.getPlacement().getOwner(0)).isEqualTo(1);
  }

  private StageHarness startAttempt(long seed) {
    StageHarness harness = new StageHarness(seed, SLOT_COUNT);
    harness.useGrid(SLOT_COUNT);
    Manifest.Builder source = Manifest.newBuilder().setPartitionCount(1);
    source
        .addEntriesBuilder()
        .addPartitions(0)
        .setBlock(harness.storeBlock(MemorySegment.ofArray(new byte[8]), 0, 1));
    harness.startAttempt(
        StageAssignment.newBuilder().setKind(StageKind.STAGE_KIND_JOIN).setSource(source),
        context -> {
          stages.add(new ChattyStage(context));
          return stages.getLast();
        });
    runFor(harness, Duration.ofMillis(30));
    return harness;
  }

  private static void runFor(StageHarness harness, Duration duration) {
    harness.getSimulator().runFor(duration);
    harness.runUntil(() -> true);
  }
}
