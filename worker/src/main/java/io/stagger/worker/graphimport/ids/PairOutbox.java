package io.stagger.worker.graphimport.ids;

import io.stagger.api.graph.ColumnWriter;
import io.stagger.worker.runtime.shuffle.Packet;
import java.util.ArrayList;
import java.util.List;

/** Collects (row, value) pairs for each thread, in packets that {@link SparseRows} decodes. */
public final class PairOutbox {
  private static final int MIN_PACKET_PAIR_COUNT = 256;
  private static final int BUFFERED_PAIR_COUNT = 1 << 16;

  private final ColumnWriter writer = new ColumnWriter();
  private final int capacity;
  private final int[] rows;
  private final int[] values;
  private final int[] counts;
  private final List<Packet> packets = new ArrayList<>();

  public PairOutbox(int threadCount) {
    // An odd multiple of the cache line keeps the threads' buffers in different cache sets.
    capacity = (Math.max(MIN_PACKET_PAIR_COUNT, BUFFERED_PAIR_COUNT / threadCount) & -32) - 16;
    rows = new int[threadCount * capacity];
    values = new int[threadCount * capacity];
    counts = new int[threadCount];
  }

  public void addPair(int thread, int row, int value) {
    int position = thread * capacity + counts[thread];
    rows[position] = row;
    values[position] = value;
    if (++counts[thread] == capacity) {
      encodePacket(thread);
    }
  }

  public List<Packet> encodePackets() {
    for (int thread = 0; thread < counts.length; thread++) {
      if (counts[thread] > 0) {
        encodePacket(thread);
      }
    }
    return packets;
  }

  private void encodePacket(int thread) {
    int from = thread * capacity;
    int to = from + counts[thread];

    packets.add(
        new Packet(
            thread,
            writer
                .writePackedInts(rows, from, to)
                .writePackedInts(values, from, to)
                .drainBuffer()));
    counts[thread] = 0;
  }
}
