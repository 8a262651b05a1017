package io.stagger.cli.console;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Spec;

/** A mixin whose options are passed on by name, without the dashes. */
public abstract class NamedOptions {
  @Spec CommandSpec spec = CommandSpec.create();

  /** Returns the options that have a value. A list has one element a line. */
  public final Map<String, String> toMap() {
    Map<String, String> values = new TreeMap<>();
    for (OptionSpec option : spec.options()) {
      Object value = option.getValue();
      if (value instanceof List<?> elements) {
        value = elements.stream().map(String::valueOf).collect(Collectors.joining("\n"));
      }
      if (value != null) {
        values.put(option.longestName().substring(2), value.toString());
      }
    }
    return values;
  }
}
