package io.stagger.worker.graphimport.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.worker.graphimport.proto.ExchangeHeader;
import io.stagger.worker.node.StageHarness;
import io.stagger.worker.runtime.RuntimeStage;
import io.stagger.worker.runtime.proto.Envelope;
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
  private static final int LARGE_PACKET_BYTES = 300_000;

  private final Map<ExchangeHeader.Hop, Long> bytesByHop = new EnumMap<>(ExchangeHeader.Hop.class);
  private final SortedMap<Integer, List<Packet>> packetsByLane = new TreeMap<>();

  @ParameterizedTest
  @CsvSource({"9, 1, 1", "11, 2, 1", "23, 1, 3"})
  void sendsLargePacketsPastRelays(int memberCount, int threadCount, int membersPerDomain) {
    int laneCount = memberCount * threadCount;
    StageHarness harness =
        new StageHarness(memberCount, memberCount, threadCount, membersPerDomain);
    harness.startAttempt(
        StageAssignment.newBuilder().setKind(StageKind.STAGE_KIND_IMPORT), CountingStage::new);

    harness.runUntil(() -> packetsByLane.size() == laneCount);

    packetsByLane.forEach((target, packets) ->
        assertThat(packets)
            .isEqualTo(
                IntStream.range(0, laneCount)
                    .mapToObj(
                        source -> new Packet(source, createContent(source, target, laneCount)))
                    .toList()));
    assertThat(bytesByHop).containsKey(ExchangeHeader.Hop.HOP_DIRECT);
    assertThat(bytesByHop.values().stream().mapToLong(Long::longValue).sum())
        .isLessThan((laneCount + 1L) * LARGE_PACKET_BYTES);
  }

  private static ByteBuffer createContent(int source, int target, int laneCount) {
    byte[] bytes =
        new byte[target == (source + laneCount / 2) % laneCount ? LARGE_PACKET_BYTES : 9];
    new SplittableRandom((long) source * laneCount + target).nextBytes(bytes);
    return ByteBuffer.wrap(bytes);
  }

  private final class AllToAllStage extends RuntimeStage {
    private final LaneGroup group;

    AllToAllStage(StageContext context) {
      super(context);
      group = new LaneGroup(context, topology, messenger, executor);
    }

    @Override
    public void start() {
      int laneCount = group.getLaneCount();
      for (Lane lane : group.getLocalLanes()) {
        List<Packet> packets =
            IntStream.range(0, laneCount)
                .mapToObj(
                    target -> new Packet(target, createContent(lane.getIndex(), target, laneCount)))
                .toList();
        lane.failJobOnError(
            lane.allToAll(packets)
                .thenAccept(received -> packetsByLane.put(lane.getIndex(), received)));
      }
    }
  }

  private final class CountingStage implements Stage {
    private final Stage stage;

    CountingStage(StageContext context) {
      stage = new AllToAllStage(context);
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
      stage.onMessage(sender, header, payload);
    }
  }
}
