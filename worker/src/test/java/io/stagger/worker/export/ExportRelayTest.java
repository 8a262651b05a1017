package io.stagger.worker.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.result.ResultCodec;
import io.stagger.api.result.ResultPart;
import io.stagger.api.result.ResultValues;
import io.stagger.formats.npy.NpyArray;
import io.stagger.formats.output.StagedOutput;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.ExportSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.worker.node.StageHarness;
import io.stagger.worker.stage.Stage;
import io.stagger.worker.stage.StageBlocks;
import io.stagger.worker.stage.StageContext;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Exports an array on a cluster that is large enough to relay its blocks. */
class ExportRelayTest {
  private static final int GROUP_SIZE = 12;
  private static final int WORKER_COUNT = GROUP_SIZE * GROUP_SIZE;
  private static final int ROWS_PER_BLOCK = 50;

  /** The last block has the remaining rows, which take three fragments. */
  private static final int ROW_COUNT = 600_000;

  @TempDir Path directory;
  private final StageHarness harness = new StageHarness(5, WORKER_COUNT);
  private final List<BitSet> peersByWorker =
      Stream.generate(BitSet::new).limit(WORKER_COUNT).toList();

  @Test
  void peerCountIsBoundedByTheGroupSize() throws IOException {
    assertExportWithBoundedPeers(() -> {});
  }

  @ParameterizedTest
  @ValueSource(ints = {0, GROUP_SIZE - 1, GROUP_SIZE, GROUP_SIZE + 1, WORKER_COUNT - 1})
  void finishesWhileACollectorRelayOrHolderIsSilent(int silentWorker) throws IOException {
    assertExportWithBoundedPeers(() -> harness.getProcess(silentWorker).kill());
  }

  @Test
  void reassemblesFragmentsUnderLossAndDuplication() throws IOException {
    harness.getNetwork().setDuplicationProbability(0.2);
    assertExportWithBoundedPeers(() -> harness.getNetwork().setLossProbability(0.2));
  }

  private void assertExportWithBoundedPeers(Runnable injectFault) throws IOException {
    Path target = directory.resolve("out");
    try (StagedOutput output = StagedOutput.create(target.toString(), false)) {
      ExportSpec.Builder spec = ExportSpec.newBuilder().setLocation(output.getStagingLocation());
      harness.startAttempt(
          StageAssignment.newBuilder()
              .setKind(StageKind.STAGE_KIND_EXPORT)
              .setSource(storeResult())
              .setSpec(JobSpec.newBuilder().setExport(spec)),
          this::createRecordingStage);
      injectFault.run();
      harness.awaitFinalCommit();
      output.publish(new byte[0]);
    }

    assertThat(NpyArray.read(target.resolve("assignments.npy")).values().toIntArray())
        .isEqualTo(IntStream.range(0, ROW_COUNT).toArray());
    // A collector's peers: one relay a group, its own group, and that group's second holders.
    assertThat(peersByWorker.stream().mapToInt(BitSet::cardinality).max().orElseThrow())
        .isBetween(GROUP_SIZE, 3 * GROUP_SIZE);
  }

  private Manifest storeResult() {
    Manifest.Builder result = Manifest.newBuilder();
    for (int worker = 0; worker < WORKER_COUNT; worker++) {
      int firstRow = worker * ROWS_PER_BLOCK;
      int endRow = worker == WORKER_COUNT - 1 ? ROW_COUNT : firstRow + ROWS_PER_BLOCK;
      ResultValues values = ResultValues.of(IntStream.range(firstRow, endRow).toArray());
      ResultPart slice = new ResultPart.ArraySlice("assignments", firstRow, 0, values);
      BlockRef block =
          harness.storeBlock(
              ResultCodec.encode(List.of(slice)), worker, (worker * 37 + 1) % WORKER_COUNT);
      result.addEntries(ManifestEntry.newBuilder().setRole(ResultCodec.ROLE).setBlock(block));
    }
    return result.build();
  }

  private Stage createRecordingStage(StageContext context) {
    StageBlocks blocks = createRecordingBlocks(context.getWorkerIndex(), context.getBlocks());
    return new ExportStage(
        createProxy(
            StageContext.class,
            (_, method, arguments) -> {
              if (method.getName().equals("send")) {
                recordConnection(context.getWorkerIndex(), (int) arguments[0]);
              }
              return method.getReturnType() == StageBlocks.class
                  ? blocks
                  : method.invoke(context, arguments);
            }),
        directory);
  }

  /** Counts every holder of a remote block as a peer, since a read may hedge. */
  private StageBlocks createRecordingBlocks(int worker, StageBlocks blocks) {
    return createProxy(
        StageBlocks.class,
        (_, method, arguments) -> {
          if (method.getName().equals("read")
              && arguments[0] instanceof BlockRef block
              && !blocks.isLocal(block.getId())) {
            for (int holder : blocks.listHolderWorkers(block)) {
              recordConnection(worker, holder);
            }
          }
          return method.invoke(blocks, arguments);
        });
  }

  private void recordConnection(int worker, int peer) {
    if (worker != peer) {
      peersByWorker.get(worker).set(peer);
      peersByWorker.get(peer).set(worker);
    }
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
