package io.stagger.worker.graphimport.clustering;

import io.stagger.api.graph.ColumnReader;
import io.stagger.api.graph.ColumnWriter;
import io.stagger.worker.graphimport.ids.IdDirectory;
import io.stagger.worker.graphimport.ids.IndexArrays;
import io.stagger.worker.graphimport.ids.RangeLookup;
import io.stagger.worker.runtime.shuffle.Packet;
import io.stagger.worker.runtime.shuffle.ShuffleThread;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Carries labels along the edges of an {@link EdgeSample}, and keeps for each owned vertex the last
 * label of each neighbor. Both owners of an edge list it at the same position, so after the first
 * exchange only labels travel. Each exchange is one collective operation.
 */
final class NeighborLabels {
  /**
   * Receives a vertex's labels from out-neighbors before {@code middle}, and in-neighbors after.
   */
  @FunctionalInterface
  interface Visitor {
    void visitVertex(int vertex, int[] labels, int from, int middle, int to);
  }

  /** The ends of edges at the owned vertices, grouped by the owner of the other end. */
  private final class Endpoints {
    final int[] peerStarts = new int[thread.getShuffle().getThreadCount() + 1];
    int[] vertices = IntArrays.EMPTY_ARRAY;

    /** The index in {@link #labels} for the label of each edge's other end. */
    int[] slots = IntArrays.EMPTY_ARRAY;

    boolean hasEdges(int peer) {
      return peerStarts[peer] < peerStarts[peer + 1];
    }

    void writeLabels(int peer, int[] ownedLabels, ColumnWriter writer) {
      int[] values = new int[peerStarts[peer + 1] - peerStarts[peer]];
      IndexArrays.gatherRange(
          ownedLabels, vertices, peerStarts[peer], peerStarts[peer + 1], values);
      writer.writePackedInts(values, 0, values.length);
    }

    void readLabels(int peer, ColumnReader reader) {
      IndexArrays.storeValues(reader.readPackedInts(), slots, peerStarts[peer], labels);
    }
  }

  private final IdDirectory directory;
  private final ShuffleThread thread;
  private final Endpoints sources;
  private final Endpoints targets;

  /** The start of each owned vertex in {@link #labels}, followed by their count. */
  private final int[] offsets;

  private int[] middles = IntArrays.EMPTY_ARRAY;
  private int[] labels = IntArrays.EMPTY_ARRAY;

  NeighborLabels(IdDirectory directory) {
    this.directory = directory;
    thread = directory.thread();
    sources = new Endpoints();
    targets = new Endpoints();
    offsets = new int[directory.ownedIds().getCount() + 1];
  }

  /** Returns the number of sampled out-edges of the owned vertices. */
  int getEdgeCount() {
    return sources.vertices.length;
  }

  /**
   * The first exchange: sends each edge, and the label of its source, to the owner of its target.
   */
  CompletableFuture<NeighborLabels> sendEdges(EdgeSample sample, int[] ownedLabels) {
    return thread.computeAfter(
        thread.computeAllToAll("send labels", () -> encodeEdges(sample, ownedLabels)),
        "receive labels",
        this::decodeEdges);
  }

  /** Sends the label of each edge's target to its source. */
  CompletableFuture<NeighborLabels> sendToSources(int[] ownedLabels) {
    return exchangeLabels(ownedLabels, List.of(targets), List.of(sources));
  }

  CompletableFuture<NeighborLabels> sendBothWays(int[] ownedLabels) {
    return exchangeLabels(ownedLabels, List.of(targets, sources), List.of(sources, targets));
  }

  /** A label that has not been sent yet is {@link VoteCounter#NO_LABEL}. */
  void visitVertices(Visitor visitor) {
    for (int vertex = 0; vertex < offsets.length - 1; vertex++) {
      visitor.visitVertex(vertex, labels, offsets[vertex], middles[vertex], offsets[vertex + 1]);
    }
  }

  private List<Packet> encodeEdges(EdgeSample sample, int[] ownedLabels) {
    int[] sampledTargets = sample.listTargets();
    int[] owners = new RangeLookup(directory.firstIndexes()).findRanges(sampledTargets);
    IndexArrays.countIndexes(owners, sources.peerStarts);
    IndexArrays.convertCountsToOffsets(sources.peerStarts);
    int[] positions = IndexArrays.claimPositions(owners, owners.length, sources.peerStarts.clone());
    int[] sortedTargets = new int[positions.length];
    sources.vertices = new int[positions.length];
    IndexArrays.storeValues(sampledTargets, positions, 0, sortedTargets);
    IndexArrays.storeValues(sample.listSources(), positions, 0, sources.vertices);
    ColumnWriter writer = new ColumnWriter();
    List<Packet> packets = new ArrayList<>();
    for (int peer = 0; peer < sources.peerStarts.length - 1; peer++) {
      if (sources.hasEdges(peer)) {
        writer.writePackedInts(
            sortedTargets, sources.peerStarts[peer], sources.peerStarts[peer + 1]);
        sources.writeLabels(peer, ownedLabels, writer);
        packets.add(new Packet(peer, writer.drainBuffer()));
      }
    }
    return packets;
  }

  private NeighborLabels decodeEdges(List<Packet> packets) {
    List<ColumnReader> readers = new ArrayList<>();
    IntArrayList vertices = new IntArrayList(getEdgeCount());
    for (Packet packet : packets) {
      readers.add(new ColumnReader(packet.content()));
      int[] column = readers.getLast().readPackedInts();
      targets.peerStarts[packet.thread()] = column.length;
      vertices.addElements(vertices.size(), column);
    }
    IndexArrays.convertCountsToOffsets(targets.peerStarts);
    targets.vertices = vertices.toIntArray();
    IndexArrays.addOffset(targets.vertices, 0, vertices.size(), -directory.getFirstIndex());
    assignSlots();
    for (int i = 0; i < packets.size(); i++) {
      targets.readLabels(packets.get(i).thread(), readers.get(i));
    }
    return this;
  }

  private void assignSlots() {
    IndexArrays.countIndexes(sources.vertices, offsets);
    IndexArrays.countIndexes(targets.vertices, offsets);
    IndexArrays.convertCountsToOffsets(offsets);
    int[] cursors = offsets.clone();
    sources.slots =
        IndexArrays.claimPositions(sources.vertices.clone(), sources.vertices.length, cursors);
    middles = cursors.clone();
    targets.slots =
        IndexArrays.claimPositions(targets.vertices.clone(), targets.vertices.length, cursors);
    labels = new int[offsets[offsets.length - 1]];
    Arrays.fill(labels, VoteCounter.NO_LABEL);
  }

  private CompletableFuture<NeighborLabels> exchangeLabels(
      int[] ownedLabels, List<Endpoints> senders, List<Endpoints> receivers) {
    return thread.computeAfter(
        thread.computeAllToAll("send labels", () -> encodeLabels(ownedLabels, senders)),
        "receive labels",
        packets -> {
          for (Packet packet : packets) {
            ColumnReader reader = new ColumnReader(packet.content());
            receivers.forEach(endpoints -> endpoints.readLabels(packet.thread(), reader));
          }
          return this;
        });
  }

  private List<Packet> encodeLabels(int[] ownedLabels, List<Endpoints> senders) {
    ColumnWriter writer = new ColumnWriter();
    List<Packet> packets = new ArrayList<>();
    for (int peer = 0; peer < sources.peerStarts.length - 1; peer++) {
      if (sources.hasEdges(peer) || targets.hasEdges(peer)) {
        for (Endpoints endpoints : senders) {
          endpoints.writeLabels(peer, ownedLabels, writer);
        }
        packets.add(new Packet(peer, writer.drainBuffer()));
      }
    }
    return packets;
  }
}
