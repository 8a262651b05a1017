package io.stagger.cli.console;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.model.ErrorDetail;
import io.stagger.client.model.ErrorResponse;
import io.stagger.client.model.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Parses arguments, runs a command, and turns its failure into a message and an exit code. */
public final class CommandRunner {
  private CommandRunner() {}

  /** Applies the parsing conventions to {@code parser} and to the subcommands that it has now. */
  public static CommandLine configureParser(CommandLine parser) {
    return parser
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(28)
        // command.options excludes picocli's own converters of java.time.
        .registerConverter(Duration.class, TextFormat::parseDuration)
        .registerConverter(LocalDate.class, LocalDate::parse);
  }

  /**
   * Rejects two values for one name in a {@code NAME=VALUE} option: picocli keeps only the last.
   */
  public static ParseResult checkUniqueNames(ParseResult result) {
    for (OptionSpec option : result.matchedOptionsSet()) {
      if (!option.typeInfo().isMap()) {
        continue;
      }
      Map<String, String> entriesByName = new HashMap<>();
      for (String entry : option.originalStringValues()) {
        String earlier = entriesByName.put(entry.split("=", 2)[0], entry);
        if (earlier != null && !earlier.equals(entry)) {
          throw new ParameterException(
              result.commandSpec().commandLine(),
              "%s takes one value for each name, but has both '%s' and '%s'"
                  .formatted(option.longestName(), earlier, entry));
        }
      }
    }
    result.subcommands().forEach(CommandRunner::checkUniqueNames);
    return result;
  }

  public static int runCommand(CommandLine parser, String... arguments) {
    boolean json = Arrays.asList(arguments).contains("--json");
    int exitCode =
        configureParser(parser)
            .setExecutionStrategy(
                result -> new CommandLine.RunLast().execute(checkUniqueNames(result)))
            .setParameterExceptionHandler((exception, _) -> reportError(exception, json))
            .setExecutionExceptionHandler((exception, command, _) ->
                reportError(
                    exception, command.getCommand() instanceof BaseCommand base ? base.json : json))
            .execute(arguments);
    if (exitCode == ExitCodes.SUCCESS && System.out.checkError()) {
      System.err.println("stagger: cannot write to standard output");
      return ExitCodes.FAILED;
    }
    return exitCode;
  }

  private static int reportError(Exception exception, boolean json) {
    ErrorDetail error = describeError(exception);
    System.err.println("stagger: " + TextFormat.escapeControls(error.message()));
    if (exception instanceof ParameterException usage) {
      CommandLine command = usage.getCommandLine();
      if (UnmatchedArgumentException.printSuggestions(usage, System.err)
          || command.getCommand() instanceof BaseCommand) {
        System.err.printf("See '%s --help'.%n", command.getCommandSpec().qualifiedName());
      } else {
        command.usage(System.err);
      }
    }
    if (error.stackTrace() != null) {
      System.err.print(error.stackTrace());
    }
    if (json) {
      System.out.println(Json.formatIndented(new ErrorResponse(error)));
    }
    return ExitCodes.getExitCode(error.code());
  }

  private static ErrorDetail describeError(Throwable exception) {
    return switch (exception) {
      case StaggerException known -> ErrorDetail.of(known);
      case ExecutionException _ -> describeError(Objects.requireNonNull(exception.getCause()));
      case ParameterException _ ->
          new ErrorDetail(ErrorCode.INVALID_INPUT, String.valueOf(exception.getMessage()), null);
      case NoSuchFileException missing ->
          new ErrorDetail(ErrorCode.INVALID_INPUT, missing.getFile() + " does not exist", null);
      case IOException _, UncheckedIOException _ ->
          new ErrorDetail(ErrorCode.INVALID_INPUT, exception.toString(), null);
      default -> {
        StringWriter stackTrace = new StringWriter();
        exception.printStackTrace(new PrintWriter(stackTrace));
        yield new ErrorDetail(
            ErrorCode.JOB_FAILED, "internal error: " + exception, stackTrace.toString());
      }
    };
  }
}
