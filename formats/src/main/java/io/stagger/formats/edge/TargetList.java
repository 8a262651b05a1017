package io.stagger.formats.edge;

import io.stagger.formats.Column;
import io.stagger.formats.FileHead;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.text.Numbers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the targets that {@code --target-separator} divides one field into. Each is the
 * target of one row. Blanks around a target and empty targets are dropped.
 */
public final class TargetList {
  private final byte separator;
  private byte[] bytes = new byte[0];
  private int position;
  private int listEnd;
  private int start;
  private int end;

  private TargetList(char separator) {
    this.separator = (byte) separator;
  }

  /** Returns null unless the rows are edges whose targets are lists. */
  public static @Nullable TargetList of(RowShape shape, ReadOptions options) {
    Character separator = options.targetSeparator();
    return separator == null || shape.getIdCount() < 2 ? null : new TargetList(separator);
  }

  /** Returns the kind of the targets in {@code fields}, as if each had a field of its own. */
  public static Column.Kind classifyTargets(List<String> fields, ReadOptions options) {
    return Numbers.classifyTexts(IdSample.splitTargets(fields, options));
  }

  /**
   * Returns {@code head} of a format with declared types, in which lists need a column of strings.
   * That column holds integers if the targets in the fields that {@code sampler} returns for it do.
   */
  public static FileHead resolveTargetKind(
      FileHead head, RowShape shape, ReadOptions options, IntFunction<List<String>> sampler) {
    if (of(shape, options) == null || head.isEmpty()) {
      return head;
    }
    int index = EdgeColumns.resolveSchema(head, shape, null, options).selection().get(1);
    List<Column> columns = new ArrayList<>(head.columns());
    Column target = columns.get(index);
    if (target.kind() == Column.Kind.TEXT
        && classifyTargets(sampler.apply(index), options) == Column.Kind.INTEGER) {
      columns.set(index, Column.of(target.name(), Column.Kind.INTEGER, target.role()));
    }
    return new FileHead(head.fileName(), head.evidence(), head.header(), columns);
  }

  /** Returns the option that divides {@code list} at its first separator. */
  public static String formatOption(String list) {
    String text = list.strip().replaceAll(" +([,;|])", "$1");
    return "--target-separator "
        + ReadOptions.TARGET_SEPARATORS.entrySet().stream()
            .filter(entry -> text.indexOf(entry.getValue()) >= 0)
            .min(Comparator.comparingInt(entry -> text.indexOf(entry.getValue())))
            .map(Map.Entry::getKey)
            .orElse("NAME");
  }

  /** Moves before the first target of a field. {@code fieldBytes} must not change until its end. */
  public void startField(byte[] fieldBytes, int fieldStart, int length) {
    bytes = fieldBytes;
    position = fieldStart;
    listEnd = fieldStart + length;
    skipSeparators();
  }

  public boolean hasNext() {
    return position < listEnd;
  }

  /** Makes the next target current. It must exist. */
  public void advance() {
    start = position;
    while (position < listEnd && bytes[position] != separator) {
      end = bytes[position] == ' ' ? end : position + 1;
      position++;
    }
    skipSeparators();
  }

  private void skipSeparators() {
    while (position < listEnd && (bytes[position] == separator || bytes[position] == ' ')) {
      position++;
    }
  }

  public byte[] getBytes() {
    return bytes;
  }

  public int getStart() {
    return start;
  }

  public int getLength() {
    return end - start;
  }
}
