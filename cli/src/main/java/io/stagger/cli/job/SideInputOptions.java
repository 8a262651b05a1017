package io.stagger.cli.job;

import io.stagger.api.StaggerException;
import io.stagger.client.JobInput;
import io.stagger.formats.ReadOptions;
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

  JobInput createInput(String name, String location) {
    return new JobInput(location, getOptions(name));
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
