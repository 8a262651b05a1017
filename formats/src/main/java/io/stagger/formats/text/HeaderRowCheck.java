package io.stagger.formats.text;

import io.stagger.formats.BadRowException;
import io.stagger.formats.FileHead;
import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.RowText;
import io.stagger.formats.edge.RowShape;
import java.util.List;

/** Rejects a row whose string ids are the names of the columns. */
public final class HeaderRowCheck {
  private static final HeaderNames SHORT_NAMES = new HeaderNames(List.of("src", "dst"));
  private static final HeaderNames LONG_NAMES = new HeaderNames(List.of("source", "target"));

  private final HeaderNames declaredNames;
  private final boolean checksUsualNames;
  private final boolean hasHeaderLine;

  /** {@code idColumns} are indexes into the columns of {@code head}. */
  public HeaderRowCheck(
      FileHead head, int[] idColumns, RowShape shape, IdType idType, ReadOptions options) {
    // Any other row with names fails as a malformed number.
    boolean hasOnlyText = idType == IdType.STRING && !shape.hasValue();
    declaredNames =
        new HeaderNames(hasOnlyText ? HeaderNames.listNames(head, idColumns) : List.of());
    hasHeaderLine = head.delimiter() != null;
    checksUsualNames = hasOnlyText && options.checksTextIds();
  }

  /** Checks the fields of {@code row} at {@code idFields}. */
  public void checkRow(RowText row, int[] idFields) {
    if (hasHeaderLine) {
      declaredNames.checkNotRepeated(row, idFields);
    }
    if (checksUsualNames
        && (SHORT_NAMES.matchesRow(row, idFields)
            || LONG_NAMES.matchesRow(row, idFields)
            || (!hasHeaderLine && declaredNames.matchesRow(row, idFields)))) {
      throw new BadRowException(
          "the row looks like a header; %s, or pass --ids string if it is an edge"
              .formatted(hasHeaderLine ? "move it to the first line" : "remove it"));
    }
  }
}
