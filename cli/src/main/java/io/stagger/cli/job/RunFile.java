package io.stagger.cli.job;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import io.stagger.api.StaggerException;
import io.stagger.formats.location.FileAccess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/**
 * A TOML file of jobs, as command-line arguments. Top-level keys are options of {@code stagger
 * run}. Each table is a job, whose keys are the options of its command.
 *
 * @param jobs by table name in file order: the command, followed by its options
 */
record RunFile(List<String> runArguments, Map<String, List<String>> jobs) {
  /** The parameter label of an option whose value, or the value of whose entries, is a location. */
  private static final Pattern PATH_LABEL = Pattern.compile("(NAME=)?(PATH|FILE|DIR)");

  /** The options that take a comma-separated list, and cannot be repeated. */
  private static final Pattern COLUMN_LIST =
      Pattern.compile("(file-option=.*\\.)?(columns|column-names)=");

  /** {@code commandSpecs} returns the options of a job's command, or null for an unknown one. */
  static RunFile readFile(
      Path file,
      LocalDate date,
      CommandSpec runSpec,
      Function<String, @Nullable CommandSpec> commandSpecs)
      throws IOException {
    JsonNode root;
    try {
      root = new TomlMapper().readTree(Files.readString(file).replace("{date}", date.toString()));
    } catch (JacksonException e) {
      throw StaggerException.invalidInput(
          "%s, line %d: %s".formatted(file, e.getLocation().getLineNr(), e.getOriginalMessage()));
    }
    List<String> runArguments = new ArrayList<>();
    Map<String, List<String>> jobs = new LinkedHashMap<>();
    root.forEachEntry((name, table) -> {
      if (!table.isObject()) {
        addArguments(runArguments, name, "", table);
        return;
      }
      List<String> arguments = new ArrayList<>(List.of(table.path("command").asText(name)));
      table
          .propertyStream()
          .filter(entry -> !entry.getKey().equals("command"))
          .forEach(entry -> addArguments(arguments, entry.getKey(), "", entry.getValue()));
      CommandSpec spec = commandSpecs.apply(arguments.getFirst());
      arguments.replaceAll(
          argument -> replacePreviousDate(resolveArgument(file, spec, argument), date));
      jobs.put(name, arguments);
    });
    if (jobs.isEmpty()) {
      throw StaggerException.invalidInput(file + " has no job table, such as [pagerank]");
    }
    runArguments.replaceAll(
        argument -> replacePreviousDate(resolveArgument(file, runSpec, argument), date));
    return new RunFile(runArguments, jobs);
  }

  /** Returns whether {@code argument} is a warm start whose date is chosen when its job starts. */
  static boolean isDatedWarmStart(String argument) {
    return argument.startsWith("--warm-start=") && argument.contains(NightSearch.PREVIOUS_DATE);
  }

  private static String replacePreviousDate(String argument, LocalDate date) {
    return isDatedWarmStart(argument)
        ? argument
        : argument.replace(NightSearch.PREVIOUS_DATE, date.minusDays(1).toString());
  }

  /** Resolves the value of {@code argument} against {@code file} if its option takes a path. */
  private static String resolveArgument(Path file, @Nullable CommandSpec spec, String argument) {
    OptionSpec option = spec == null ? null : spec.optionsMap().get(argument.split("=", 2)[0]);
    if (option == null || !PATH_LABEL.matcher(option.paramLabel()).matches()) {
      return argument;
    }
    int partCount = option.typeInfo().isMap() ? 3 : 2;
    String[] parts = argument.split("=", partCount);
    if (parts.length == partCount && !FileAccess.isS3Location(parts[partCount - 1])) {
      parts[partCount - 1] = resolvePath(file, parts[partCount - 1]);
    }
    return String.join("=", parts);
  }

  private static String resolvePath(Path file, String text) {
    Path path = Path.of(FileAccess.resolveLocation(file.resolveSibling("."), text));
    try {
      // The parent of a symbolic link is that of its target, which normalize() ignores.
      Path realPath = FileAccess.resolveRealPath(path.toString());
      return realPath.equals(FileAccess.resolveRealPath(path.normalize().toString()))
          ? path.normalize().toString()
          : realPath.toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void addArguments(
      List<String> arguments, String key, String prefix, JsonNode value) {
    if (value.isObject()) {
      // TOML reads a dotted name, such as teleport.columns, as nested tables.
      value.forEachEntry((name, element) ->
          addArguments(arguments, key, prefix + name + (element.isObject() ? "." : "="), element));
    } else if (value.isArray() && COLUMN_LIST.matcher(key + "=" + prefix).matches()) {
      String names = value.valueStream().map(JsonNode::asText).collect(Collectors.joining(","));
      arguments.add("--" + key + "=" + prefix + names);
    } else if (value.isArray()) {
      value.forEach(element -> addArguments(arguments, key, prefix, element));
    } else {
      arguments.add("--" + key + "=" + prefix + value.asText());
    }
  }
}
