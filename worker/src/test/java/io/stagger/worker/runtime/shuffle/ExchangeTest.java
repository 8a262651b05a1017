package io.stagger.worker.runtime.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.worker.node.StageHarness;
import io.stagger.worker.runtime.RuntimeStage;
import io.stagger.worker.runtime.proto.Envelope;
import io.stagger.worker.runtime.proto.ExchangeHeader;
import io.stagger.worker.stage.Stage;
import io.stagger.worker.stage.StageContext;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExchangeTest {
  private int largePacketBytes = 1_200_000;
  private int slowWorker = -1;
  private long slowWorkerBytes;

  private final Map<ExchangeHeader.Hop, Long> bytesByHop = new EnumMap<>(ExchangeHeader.Hop.class);
  private final SortedMap<Integer, List<Packet>> packetsByThread = new TreeMap<>();

  @ParameterizedTest
  @CsvSource({"9, 1, 1", "11, 2, 1", "23, 1, 3"})
  void sendsLargePacketsPastRelays(int workerCount, int threadsPerWorker, int workersPerDomain) {
    exchangePackets(workerCount, threadsPerWorker, workersPerDomain);

    assertThat(bytesByHop).containsKey(ExchangeHeader.Hop.HOP_DIRECT);
    assertThat(bytesByHop.values().stream().mapToLong(Long::longValue).sum())
        .isLessThan((workerCount * (long) threadsPerWorker + 1) * largePacketBytes);
  }

  @ParameterizedTest
  @CsvSource({"9, 4", "11, 1", "23, 7"})
  void routesMediumPacketsAroundSlowRelay(int workerCount, int slowRelay) {
    largePacketBytes = 40_000;
    slowWorker = slowRelay;

    exchangePackets(workerCount, 1, 1);

    assertThat(bytesByHop).containsKey(ExchangeHeader.Hop.HOP_DIRECT);
    assertThat(slowWorkerBytes).isBetween(40_000L, 42_000L);
  }

  /** Each thread sends a large packet to one other, and a small one to the rest. */
  private void exchangePackets(int workerCount, int threadsPerWorker, int workersPerDomain) {
    int threadCount = workerCount * threadsPerWorker;
    StageHarness harness =
        new StageHarness(workerCount, workerCount, threadsPerWorker, workersPerDomain);
    harness.startAttempt(
        StageAssignment.newBuilder().setKind(StageKind.STAGE_KIND_IMPORT), CountingStage::new);

    harness.runUntil(() -> packetsByThread.size() == threadCount);

    packetsByThread.forEach((target, packets) ->
        assertThat(packets)
            .isEqualTo(
                IntStream.range(0, threadCount)
                    .mapToObj(
                        source -> new Packet(source, createContent(source, target, threadCount)))
                    .toList()));
  }

  private ByteBuffer createContent(int source, int target, int threadCount) {
    byte[] bytes =
        new byte[target == (source + threadCount / 2) % threadCount ? largePacketBytes : 9];
    new SplittableRandom((long) source * threadCount + target).nextBytes(bytes);
    return ByteBuffer.wrap(bytes);
  }

  private final class AllToAllStage extends RuntimeStage {
    private final Shuffle shuffle;

    AllToAllStage(StageContext context) {
      super(context);
      shuffle = new Shuffle(topology, messenger, executor, context, true);
    }

    @Override
    public void start() {
      int threadCount = shuffle.getThreadCount();
      for (ShuffleThread thread : shuffle.getLocalThreads()) {
        List<Packet> packets =
            IntStream.range(0, threadCount)
                .mapToObj(target ->
                    new Packet(target, createContent(thread.getIndex(), target, threadCount)))
                .toList();
        thread.shareSpeed(shuffle.getWorkerIndex() == slowWorker ? 1 : 3, 1_000_000_000);
        thread.failJobOnError(
            thread
                .awaitSpeeds()
                .thenCompose(_ -> thread.allToAll(packets))
                .thenAccept(received -> packetsByThread.put(thread.getIndex(), received)));
      }
    }
  }

  private final class CountingStage implements Stage {
    private final Stage stage;
    private final int worker;

    CountingStage(StageContext context) {
      stage = new AllToAllStage(context);
      worker = context.getWorkerIndex();
    }

    @Override
    public void start() {
      stage.start();
    }

    @Override
    public void onMessage(int sender, byte[] header, ByteBuffer payload)
        throws InvalidProtocolBufferException {
      ExchangeHeader parsed = ExchangeHeader.parseFrom(Envelope.parseFrom(header).getBody());
      bytesByHop.merge(parsed.getHop(), (long) payload.remaining(), Long::sum);
      slowWorkerBytes += worker == slowWorker ? payload.remaining() : 0;
      stage.onMessage(sender, header, payload);
    }
  }
}
