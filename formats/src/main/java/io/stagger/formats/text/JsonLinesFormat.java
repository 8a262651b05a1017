package io.stagger.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.row.RowFormat;
import io.stagger.formats.row.RowSource;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.regex.Pattern;

/** One JSON object a line. */
public final class JsonLinesFormat extends RowFormat {
  private static final List<String> SUFFIXES = List.of(".jsonl", ".ndjson", ".json");

  /** An object; or an array of objects or a comment, which only this format can report as such. */
  private static final Pattern JSON_START =
      Pattern.compile("\uFEFF?\\s*(\\{|\\[\\s*(\\{|\\z)|```|//)");

  /** Lines that are JSON arrays of numbers or strings are delimited text. */
  @Override
  public boolean matchesFile(String fileName, ByteBuffer head) {
    return SUFFIXES.stream().anyMatch(fileName::endsWith)
        && JSON_START.matcher(UTF_8.decode(head.duplicate().clear())).lookingAt();
  }

  @Override
  protected RowSource openRows(OpenSplit split) {
    return new JsonLinesSource(split);
  }
}
