package io.stagger.worker.fixedpoint.exchange;

import io.stagger.api.graph.ColumnReader;
import io.stagger.worker.fixedpoint.codec.VersionDecoder;
import io.stagger.worker.fixedpoint.kernel.Contributions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The receiver's end of a stream. It outlasts views, and decodes every message in order, also those
 * of earlier views. The event loop adds messages, and one compute thread at a time decodes them.
 */
final class StreamDecoder {
  private static final int WORK_PER_BYTE = 10;

  private final List<StreamMessage> addedMessages = new ArrayList<>();
  private final Queue<StreamMessage> messages = new ConcurrentLinkedQueue<>();
  private Map<SectionKey, Contributions> sections = Map.of();
  private List<Contributions> frozenVectors = List.of();
  private double step;

  void addMessage(StreamMessage message) {
    addedMessages.add(message);
  }

  /**
   * Lets {@link #decodeMessages} see the messages added so far. Otherwise a batch that outlasts its
   * view could decode a later layout without its values, and a sweep would read 0 for them.
   */
  void releaseMessages() {
    messages.addAll(addedMessages);
    addedMessages.clear();
  }

  long decodeMessages() {
    long work = 0;
    for (StreamMessage message; (message = messages.poll()) != null; ) {
      int byteCount = message.payload().remaining();
      if (message.header().getRound() == StreamMessage.LAYOUT_ROUND) {
        decodeLayout(new ColumnReader(message.payload()));
      } else if (message.header().getFrozen()) {
        decodeFrozen(new VersionDecoder(message.payload()));
      } else {
        VersionDecoder decoder = new VersionDecoder(message.payload());
        StreamMessage.selectPart(
                sections.values(), message.header().getPart(), message.header().getPartCount())
            .forEach(decoder::readVector);
        step = decoder.getStep();
        work += (long) WORK_PER_BYTE * byteCount;
      }
    }
    return work;
  }

  private void decodeLayout(ColumnReader reader) {
    Map<SectionKey, Contributions> nextSections = new LinkedHashMap<>();
    for (int remaining = reader.readInt(); remaining > 0; remaining--) {
      SectionKey key =
          new SectionKey(reader.readInt(), new VertexRange(reader.readInt(), reader.readInt()));
      Contributions kept = reader.readBoolean() ? selectSection(key) : Contributions.createEmpty();
      nextSections.put(key, kept.addTargets(reader.readInts()));
    }
    sections = nextSections;
  }

  private Contributions selectSection(SectionKey key) {
    Contributions section = sections.get(key);
    return section != null ? section : key.selectEntries(sections, vector -> vector);
  }

  private void decodeFrozen(VersionDecoder decoder) {
    frozenVectors = new ArrayList<>();
    for (Contributions section : sections.values()) {
      Contributions frozen = new Contributions(section.getTargets(), section.getValues().clone());
      decoder.readVector(frozen);
      decoder.verifyChecksum(frozen.getValues());
      frozenVectors.add(frozen);
    }
  }

  /** Returns the vectors of the last layout. Later versions update them in place. */
  Collection<Contributions> getVectors() {
    return sections.values();
  }

  /** Returns the vectors of the last frozen message, and releases them. */
  List<Contributions> takeFrozenVectors() {
    List<Contributions> taken = frozenVectors;
    frozenVectors = List.of();
    return taken;
  }

  /** Returns the quantization step of the last version. */
  double getStep() {
    return step;
  }
}
