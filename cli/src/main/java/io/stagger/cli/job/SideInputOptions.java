package io.stagger.cli.job;

import io.stagger.api.StaggerException;
import io.stagger.client.JobInput;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.location.FileCount;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import picocli.CommandLine.Option;

/** Format options for the files other than {@code --input}. */
public final class SideInputOptions {
  private static final List<String> OPTION_NAMES =
      List.of(
          "column-names",
          "columns",
          "comments",
          "delimiter",
          "file-order",
          "header",
          "ignore-unmatched",
          "quotes",
          "trim");

  @Option(
      names = "--file-option",
      paramLabel = "FILE.OPTION=VALUE",
      description =
          "A format option for one other file, such as teleport.header=false or init.columns=x,y. Repeatable.")
  Map<String, String> values = new TreeMap<>();

  private final Set<String> validKeys = new TreeSet<>();

  /** Returns the options of the side input {@code name}. */
  public Map<String, String> getOptions(String name) {
    Map<String, String> options = new TreeMap<>();
    for (String option : OPTION_NAMES) {
      validKeys.add(name + "." + option);
      options.compute(option, (_, _) -> values.get(name + "." + option));
    }
    ReadOptions.parse(options);
    return options;
  }

  /** Returns the side input {@code name} with its options, which include its file count. */
  public JobInput createInput(String name, String location) {
    return createInput(name, location, getOptions(name));
  }

  /** Adds only the file count to {@code formatOptions}, for files whose format is known. */
  JobInput createInput(String name, String location, Map<String, String> formatOptions) {
    String key = name + "." + FileCount.OPTION;
    validKeys.add(key);
    Map<String, String> options = new TreeMap<>(formatOptions);
    options.compute(FileCount.OPTION, (_, _) -> values.get(key));
    FileCount.parse(options);
    return new JobInput(location, options);
  }

  /** Rejects an option that no call of {@link #getOptions} has returned. */
  public void checkAllUsed() {
    for (String key : values.keySet()) {
      if (!validKeys.contains(key)) {
        throw StaggerException.invalidInput(
            "--file-option has '%s', but this command's files take only %s"
                .formatted(key, validKeys));
      }
    }
  }
}
