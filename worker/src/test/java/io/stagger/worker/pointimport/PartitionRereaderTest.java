package io.stagger.worker.pointimport;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.worker.node.StageHarness;
import io.stagger.worker.pointimport.proto.ImportedPartition;
import io.stagger.worker.pointimport.proto.PointImportMessage;
import io.stagger.worker.runtime.RuntimeStage;
import io.stagger.worker.runtime.proto.Envelope;
import io.stagger.worker.stage.Placement;
import io.stagger.worker.stage.StageContext;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Worker 0 needs a partition whose file only workers 2 and 4 have. */
class PartitionRereaderTest {
  private static final Set<Integer> READERS = Set.of(2, 4);
  private static final Duration READ_TIME = Duration.ofSeconds(1);

  private final StageHarness harness = new StageHarness(1, 6);

  /** The content of each reply, which is the index of its reader. */
  private final List<Integer> replies = new ArrayList<>();

  private final List<RereadingStage> stages = new ArrayList<>();

  PartitionRereaderTest() {
    harness.startAttempt(
        StageAssignment.newBuilder().setKind(StageKind.STAGE_KIND_IMPORT), RereadingStage::new);
    harness.getSimulator().runFor(READ_TIME.dividedBy(2));
  }

  @Test
  void aWorkerWithTheFileReadsThePartition() {
    harness.getSimulator().runFor(READ_TIME.multipliedBy(3));

    assertThat(replies).containsExactly(2);
  }

  @Test
  void anotherWorkerReplacesAReaderThatIsDeclaredLost() {
    harness.declareLost(2);
    harness.getSimulator().runFor(READ_TIME.multipliedBy(3));

    assertThat(replies).containsExactly(4);
  }

  @Test
  void eachThreadHasOnePartitionThatIsNotAccepted() {
    RereadingStage stage = stages.getFirst();
    for (int index = 1; index < 40; index++) {
      stage.requestPartition(index);
    }
    harness.getSimulator().runFor(READ_TIME.multipliedBy(3));
    assertThat(replies).hasSize(stage.getThreadCount());

    stage.rereader.releasePermit();
    harness.getSimulator().runFor(READ_TIME.multipliedBy(3));
    assertThat(replies).hasSize(stage.getThreadCount() + 1);
  }

  private final class RereadingStage extends RuntimeStage implements PartitionRereader.Source {
    private final PartitionRereader rereader;

    RereadingStage(StageContext context) {
      super(context);
      rereader =
          new PartitionRereader(
              topology, messenger.getChannel(Envelope.Channel.CONTROL), context, this);
    }

    @Override
    public void start() {
      messenger.setReceiver(
          Envelope.Channel.CONTROL, PointImportMessage.parser(), rereader::handleMessage);
      if (topology.getLocalWorker() == 0) {
        stages.add(this);
        requestPartition(0);
      }
    }

    void requestPartition(int index) {
      ImportedPartition.Builder partition = ImportedPartition.newBuilder();
      partition.getBlockBuilder().getIdBuilder().setIndex(index);
      rereader.requestPartition(
          partition.build(), content -> replies.add((int) content.get(ValueLayout.JAVA_BYTE, 0)));
    }

    int getThreadCount() {
      return topology.getWorker(0).getThreadCount();
    }

    @Override
    protected void onWorkersLost(Placement previous, Placement current) {
      rereader.repeatRequestsToLostReaders();
    }

    @Override
    public boolean canRead(int worker, ImportedPartition partition) {
      return READERS.contains(worker);
    }

    @Override
    public void rereadPartition(ImportedPartition partition, Consumer<MemorySegment> onContent) {
      var content = MemorySegment.ofArray(new byte[] {(byte) topology.getLocalWorker()});
      context.getEventLoop().schedule(READ_TIME, () -> onContent.accept(content));
    }
  }
}
