package io.stagger.worker.fixedpoint.exchange;

import static java.util.Objects.requireNonNull;

import io.stagger.api.graph.ColumnReader;
import io.stagger.worker.fixedpoint.kernel.Contributions;
import io.stagger.worker.fixedpoint.kernel.Kernel;
import io.stagger.worker.fixedpoint.proto.Section;
import io.stagger.worker.fixedpoint.proto.Versions;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The receiving side of the streams to one node. The event loop adds versions and takes them round
 * by round, and one task at a time decodes them.
 */
public final class Inbox {
  /** One version of a stream. */
  public record Version(int sender, Section section, ByteBuffer payload, Versions header) {}

  private final class InboundStream implements Contributions {
    final int[] targets;
    final double[] values;

    InboundStream(int[] targets) {
      this.targets = targets;
      values = new double[targets.length];
    }

    @Override
    public int[] getTargets() {
      return targets;
    }

    @Override
    public void scatterRange(int from, int to, int[] slots, int slotBase, double[] output) {
      kernel.scatterValues(values, from, to, slots, slotBase, output);
    }
  }

  private final Kernel kernel;
  private final Map<Integer, List<Version>> versionsByRound = new HashMap<>();
  private int coveredCount;
  private Map<Long, InboundStream> streams = new TreeMap<>();

  public Inbox(Kernel kernel) {
    this.kernel = kernel;
  }

  /** Adds a version of the current step. Round 0 is its exchange. */
  public void addVersion(int round, Version version) {
    listVersions(round).add(version);
    coveredCount += round == 0 ? version.section().getCoveredCount() : 0;
  }

  /** Returns the number of partitions whose contributions to the exchange wait here. */
  public int getCoveredCount() {
    return coveredCount;
  }

  public List<Version> listVersions(int round) {
    return versionsByRound.computeIfAbsent(round, _ -> new ArrayList<>());
  }

  /** Returns the aggregates of the covered partitions, in parts. */
  public Stream<double[]> streamAggregates() {
    return listVersions(0).stream()
        .map(version -> new DoubleArrayList(version.header().getAggregatesList()).toDoubleArray());
  }

  /** Removes the versions of {@code round}, and returns the action that decodes them. */
  public Runnable takeVersions(int round) {
    List<Version> versions = listVersions(round);
    versionsByRound.remove(round);
    coveredCount = 0;
    return () -> {
      // An exchange has a version of every stream that still exists.
      Map<Long, InboundStream> current = round == 0 ? new TreeMap<>() : streams;
      for (Version version : versions) {
        long key = (long) version.section().getOrigin() << Integer.SIZE | version.sender();
        current.put(key, decodeVersion(version, streams.get(key)));
      }
      streams = current;
    };
  }

  private InboundStream decodeVersion(Version version, @Nullable InboundStream previous) {
    int targetBytes = version.section().getTargetBytes();
    InboundStream stream =
        targetBytes == 0
            ? requireNonNull(previous)
            : new InboundStream(new ColumnReader(version.payload()).readInts());
    VersionCodec.decodeVersion(
        version.payload().position(targetBytes), version.section().getPassCount(), stream.values);
    Section section = version.section();
    if (section.getPassCount() == 0
        && section.getChecksum()
            != VersionCodec.computeChecksum(stream.values, stream.values.length)) {
      throw new IllegalStateException(
          "the lossless version from worker %d to node %d has a wrong checksum"
              .formatted(version.sender(), section.getDestination()));
    }
    return stream;
  }

  public List<Contributions> listStreams() {
    return List.copyOf(streams.values());
  }

  /** Combines every stream into {@code output}, whose index 0 is {@code firstVertex}. */
  public void combineStreams(int firstVertex, double[] output) {
    for (InboundStream stream : streams.values()) {
      stream.scatterRange(
          stream.countTargetsBelow(firstVertex),
          stream.countTargetsBelow(firstVertex + output.length),
          stream.targets,
          firstVertex,
          output);
    }
  }
}
