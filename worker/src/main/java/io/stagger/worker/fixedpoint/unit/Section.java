package io.stagger.worker.fixedpoint.unit;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Values for some vertices of one unit. {@link SectionCodec} describes its bytes. */
public final class Section extends Payload {
  /** The source of a section whose positions are local indexes, and so need no target list. */
  public static final int EXPLICIT = -1;

  /** Makes the rounding of totals independent of the order in which they arrive. */
  static final Comparator<Section> COMBINATION_ORDER =
      Comparator.comparingInt(Section::getSource).thenComparing(Section::getBytes, Arrays::compare);

  Section(int unit, int source, byte[] bytes) {
    super(unit, source, bytes);
  }

  public static ByteBuffer encodeFrame(List<Section> sections) {
    return encodePayloads(sections);
  }

  public static List<Section> decodeFrame(ByteBuffer frame) {
    return decodePayloads(frame, Section::new);
  }

  public boolean isTotals() {
    return SectionCodec.isTotals(SectionCodec.readKind(getBytes()));
  }

  Rounding getRounding() {
    return SectionCodec.readRounding(getBytes());
  }

  /** Returns whether the section has changes of slow vertices, which a sparse task takes. */
  public boolean isUrgent() {
    return SectionCodec.readKind(getBytes()) == SectionCodec.URGENT_CHANGES;
  }

  /** Returns about the L1 norm of changes, or about the count of minima. */
  public double getChange() {
    return SectionCodec.readNorm(getBytes());
  }
}
