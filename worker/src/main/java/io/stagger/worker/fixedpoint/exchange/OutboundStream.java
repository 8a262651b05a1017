package io.stagger.worker.fixedpoint.exchange;

import io.stagger.api.graph.ColumnWriter;
import io.stagger.worker.fixedpoint.codec.VersionEncoder;
import io.stagger.worker.fixedpoint.kernel.Contributions;
import io.stagger.worker.fixedpoint.kernel.Kernel;
import io.stagger.worker.fixedpoint.proto.StreamVersion;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The sender's end of a stream. It outlasts views. Every encoded message changes the state that
 * both ends share, so it stays in the outbox until it is sent, even if its batch was cancelled.
 */
final class OutboundStream {
  private final Kernel kernel;
  private final List<StreamMessage> outbox = new ArrayList<>();
  private Map<SectionKey, OutboundSection> sections = Map.of();
  private long targetCount;

  OutboundStream(Kernel kernel) {
    this.kernel = kernel;
  }

  /**
   * Starts a view, in which the stream carries what {@code sourceGroups} contribute to {@code
   * ranges}.
   */
  long encodeLayout(List<VertexRange> ranges, List<List<Contributions>> sourceGroups) {
    outbox.replaceAll(message ->
        new StreamMessage(
            message.header().toBuilder().setObsolete(true).build(), message.payload()));
    Map<SectionKey, OutboundSection> nextSections = new LinkedHashMap<>();
    List<SectionKey> keys = listKeys(ranges, sourceGroups);
    ColumnWriter writer = new ColumnWriter().writeInt(keys.size());
    long work = 0;
    targetCount = 0;
    for (SectionKey key : keys) {
      OutboundSection section = sections.get(key);
      if (section == null) {
        Contributions sent = key.selectEntries(sections, OutboundSection::getSent);
        section = new OutboundSection(kernel, key.range(), sent);
      }
      writer.writeInt(key.sourceGroup()).writeInt(key.range().first()).writeInt(key.range().end());
      work += section.writeLayout(sourceGroups.get(key.sourceGroup()), writer);
      targetCount += section.getTargetCount();
      nextSections.put(key, section);
    }
    sections = nextSections;
    addMessage(StreamVersion.newBuilder().setRound(StreamMessage.LAYOUT_ROUND), writer.toBuffer());
    return work;
  }

  private static List<SectionKey> listKeys(
      List<VertexRange> ranges, List<List<Contributions>> sourceGroups) {
    return IntStream.range(0, sourceGroups.size())
        .filter(group -> !sourceGroups.get(group).isEmpty())
        .boxed()
        .flatMap(group -> ranges.stream().map(range -> new SectionKey(group, range)))
        .toList();
  }

  /** Different threads may encode different parts of a version at once. */
  long encodeVersion(int round, double step, int part, int partCount) {
    VersionEncoder encoder = new VersionEncoder(step);
    long work = 0;
    for (OutboundSection section : StreamMessage.selectPart(sections.values(), part, partCount)) {
      work += section.writeVersion(encoder, step);
    }
    addMessage(
        StreamVersion.newBuilder().setRound(round).setPart(part).setPartCount(partCount),
        encoder.toBuffer());
    return work;
  }

  long encodeFrozen(List<List<Contributions>> sourceGroups) {
    VersionEncoder encoder = new VersionEncoder(0);
    long work = 0;
    for (Map.Entry<SectionKey, OutboundSection> entry : sections.entrySet()) {
      work += entry.getValue().writeFrozen(sourceGroups.get(entry.getKey().sourceGroup()), encoder);
    }
    addMessage(StreamVersion.newBuilder().setFrozen(true), encoder.toBuffer());
    return work;
  }

  private synchronized void addMessage(StreamVersion.Builder header, ByteBuffer payload) {
    outbox.add(new StreamMessage(header.build(), payload));
  }

  long getTargetCount() {
    return targetCount;
  }

  /** Call on the event loop, while no batch runs. */
  void drainOutbox(Consumer<StreamMessage> sender) {
    outbox.forEach(sender);
    outbox.clear();
  }
}
