package io.stagger.worker.fixedpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.graph.GraphBlockCodec;
import io.stagger.storage.BlockContent;
import io.stagger.transport.proto.BlockRef;
import io.stagger.worker.dataset.GraphBlockWriter;
import io.stagger.worker.dataset.Version1Converter;
import io.stagger.worker.stage.StageContext;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class DamagedBlockTest {
  private final List<MemorySegment> mappings = new ArrayList<>();
  private int detectedCount;

  @Test
  void damageBeforeAnIndexTaskRestartsTheStage() {
    FixedPointFixture fixture = new FixedPointFixture(1, 2);
    fixture.contextDecorator = context -> damageBeforeIndex(mapWritableCopies(context));
    fixture.startAttempt();

    assertThat(fixture.harness.awaitFailure().getMessage()).isEmpty();
    assertThat(detectedCount).isPositive();
  }

  private StageContext damageBeforeIndex(StageContext context) {
    return WorkerMemoryTest.intercept(
        StageContext.class,
        context,
        "compute",
        (arguments, call) -> {
          if (arguments[0].equals("index") && context.getWorkerIndex() == 0) {
            mappings.forEach(mapping -> mapping.fill((byte) -1));
          }
          return call.call();
        });
  }

  private StageContext mapWritableCopies(StageContext context) {
    return WorkerMemoryTest.interceptMappings(
        context,
        (arguments, call) -> {
          @SuppressWarnings("unchecked")
          Consumer<BlockContent> onContent = (Consumer<BlockContent>) arguments[1];
          if (context.getWorkerIndex() == 0) {
            Consumer<BlockContent> mapper = content -> onContent.accept(mapCopy(content, context));
            arguments[1] = mapper;
          }
          return call.call();
        });
  }

  /** The copy has the present format, so that the unit reads it in place. */
  private BlockContent mapCopy(BlockContent content, StageContext context) {
    MemorySegment mapping =
        GraphBlockWriter.encodeBlock(
            Version1Converter.listEdges(GraphBlockCodec.decodePartition(content.getSegment())),
            Arena.ofAuto());
    mappings.add(mapping);
    CRC32C checksum = new CRC32C();
    checksum.update(mapping.toArray(ValueLayout.JAVA_BYTE));
    return BlockContent.verifyMapping(
            mapping,
            BlockRef.newBuilder()
                .setLength(mapping.byteSize())
                .setCrc32C((int) checksum.getValue())
                .build(),
            () -> {
              detectedCount++;
              context.getBlocks().reportDamagedMapping();
            })
        .orElseThrow();
  }
}
