package io.stagger.cli.job;

import io.stagger.cli.console.NamedOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How to read {@code --input}. Whatever is not stated is detected. */
public final class InputFormatOptions extends NamedOptions {
  @Option(
      names = "--ids",
      paramLabel = "integer|string",
      description = "The type of vertex ids. Default: detected.")
  @Nullable String idType;

  @Option(
      names = "--header",
      arity = "0..1",
      paramLabel = "true|false",
      description = "Whether text files start with a header. Default: detected.")
  @Nullable Boolean hasHeader;

  @Option(
      names = "--column-names",
      paramLabel = "NAMES",
      description =
          "The names of all columns of text files without a header. A first row with these names is a header.")
  @Nullable String columnNames;

  @Option(
      names = "--delimiter",
      paramLabel = "NAME",
      description = "tab, space, comma, semicolon, pipe or ctrl-a. Default: detected.")
  @Nullable String delimiter;

  @Option(
      names = "--quotes",
      paramLabel = "double|backslash|none",
      description =
          "How a quoted field escapes a quote, or none if quotes are ordinary characters.")
  @Nullable String quoting;

  @Option(
      names = "--comments",
      arity = "1",
      paramLabel = "true|false",
      description = "Whether a line that starts with # is a comment. Default: detected.")
  @Nullable Boolean hasComments;

  @Option(
      names = "--trim",
      arity = "1",
      paramLabel = "true|false",
      description = "Whether to drop the blanks around string ids. Default: if all have the same.")
  @Nullable Boolean trimsIds;

  @Option(
      names = "--max-bad-rows",
      paramLabel = "N",
      description = "Skip and count up to N malformed rows. Default: 0.")
  @Nullable Long maxBadRowCount;

  @Option(names = "--allow-rounding", description = "Accept coordinates that float32 distorts.")
  @Nullable Boolean allowsRounding;

  @Option(
      names = "--columns",
      paramLabel = "LIST",
      description = "The columns to read, by name or 1-based index, such as src,dst.")
  @Nullable String columns;

  @Option(
      names = "--id-column",
      paramLabel = "NAME",
      description = "The column that identifies a point. Results then list each point's id.")
  @Nullable String idColumn;

  @Option(
      names = "--file-count",
      paramLabel = "N|any",
      description =
          "The number of files on all machines together, or any. Shards without a manifest need it.")
  @Nullable String fileCount;

  @Option(
      names = "--file-order",
      paramLabel = "name|numeric",
      description = "The order of several files of points. Needed if part-10 is beside part-2.")
  @Nullable String fileOrder;

  @Option(
      names = "--target-separator",
      paramLabel = "NAME",
      description =
          "space, comma, semicolon, pipe or ctrl-b: the target field lists several targets.")
  @Nullable String targetSeparator;

  @Option(
      names = "--adjacency-list",
      description = "Each line of text is a source and all of its targets.")
  @Nullable Boolean hasAdjacencyLists;

  @Option(names = "--weighted", description = "The third column of an edge is its weight.")
  @Nullable Boolean weighted;
}
