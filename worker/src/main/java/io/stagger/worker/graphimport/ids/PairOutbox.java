package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.ColumnWriter;
import io.stagger.worker.graphimport.exchange.Packet;
import java.util.ArrayList;
import java.util.List;

/** Collects (row, value) pairs for each lane, in packets that {@link SparseRows} decodes. */
public final class PairOutbox {
  private static final int MIN_PACKET_PAIR_COUNT = 256;
  private static final int BUFFERED_PAIR_COUNT = 1 << 16;

  private final ColumnWriter writer = new ColumnWriter();
  private final int capacity;
  private final int[] rows;
  private final int[] values;
  private final int[] counts;
  private final List<Packet> packets = new ArrayList<>();

  public PairOutbox(int laneCount) {
    // An odd multiple of the cache line keeps the lanes' buffers in different cache sets.
    capacity = (Math.max(MIN_PACKET_PAIR_COUNT, BUFFERED_PAIR_COUNT / laneCount) & -32) - 16;
    rows = new int[laneCount * capacity];
    values = new int[laneCount * capacity];
    counts = new int[laneCount];
  }

  public void addPair(int lane, int row, int value) {
    int position = lane * capacity + counts[lane];
    rows[position] = row;
    values[position] = value;
    if (++counts[lane] == capacity) {
      encodePacket(lane);
    }
  }

  public List<Packet> encodePackets() {
    for (int lane = 0; lane < counts.length; lane++) {
      if (counts[lane] > 0) {
        encodePacket(lane);
      }
    }
    return packets;
  }

  private void encodePacket(int lane) {
    int from = lane * capacity;
    int to = from + counts[lane];

    packets.add(
        new Packet(
            lane,
            writer
                .writePackedInts(rows, from, to)
                .writePackedInts(values, from, to)
                .drainBuffer()));
    counts[lane] = 0;
  }
}
