package io.stagger.cli.data;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** The value {@code I/N} of {@code --shard}: one of N producers of an input. */
record Shard(int index, int count) {
  static final class Converter implements ITypeConverter<Shard> {
    private static final Pattern SYNTAX = Pattern.compile("(\\d{1,9})/(\\d{1,9})");

    @Override
    public Shard convert(String text) {
      Matcher matcher = SYNTAX.matcher(text);
      if (matcher.matches()) {
        var shard =
            new Shard(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
        if (shard.index() < shard.count()) {
          return shard;
        }
      }
      throw new TypeConversionException(
          "'%s' must be I/N with I from 0 to N - 1, such as 0/4".formatted(text));
    }
  }

  @Override
  public String toString() {
    return index + "/" + count;
  }
}
