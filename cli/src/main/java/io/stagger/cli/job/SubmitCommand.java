package io.stagger.cli.job;

import io.stagger.api.Algorithm;
import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.api.fixedpoint.FixedPointAlgorithm;
import io.stagger.client.JobInput;
import io.stagger.client.JobRequest;
import io.stagger.client.model.InputKind;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.TreeMap;
import java.util.jar.JarFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code stagger submit}. */
@Command(
    name = "submit",
    description = "Run your own algorithm from a jar.",
    footer = {
      "%nExample:",
      "  stagger submit --local --jar katz.jar --parameter alpha=0.01 --input edges.tsv --output result"
    })
public final class SubmitCommand extends GraphCommand {
  @Option(
      names = "--jar",
      required = true,
      paramLabel = "FILE",
      description =
          "A jar that lists its algorithms in META-INF/services/io.stagger.api.Algorithm.")
  Path jar = Path.of("");

  @Option(
      names = "--algorithm",
      paramLabel = "NAME",
      description = "Which of the jar's algorithms to run. Default: its only one.")
  @Nullable String algorithmName;

  @Option(
      names = "--parameter",
      paramLabel = "NAME=VALUE",
      description = "A parameter of the algorithm. Repeatable.")
  Map<String, String> parameters = new TreeMap<>();

  @Option(
      names = "--attachment",
      paramLabel = "NAME=FILE",
      description = "A small file that every worker gets. Repeatable.")
  Map<String, Path> attachments = new TreeMap<>();

  @Option(
      names = "--vertex-values",
      paramLabel = "NAME=PATH",
      description = "'id value' rows to join to the vertices. Repeatable.")
  Map<String, String> vertexValues = new TreeMap<>();

  @Override
  JobRequest describeAlgorithm(Map<String, String> inputOptions) throws IOException {
    try (var _ = new JarFile(jar.toFile())) {
      // Opening it is the check.
    } catch (IOException e) {
      throw StaggerException.invalidInput(
          "--jar %s is not a readable jar: %s".formatted(jar, e.getMessage()));
    }
    byte[] content = Files.readAllBytes(jar);
    JobRequest request;
    try (var loader = new URLClassLoader(new URL[] {jar.toUri().toURL()})) {
      Algorithm algorithm = findAlgorithm(loader);
      request =
          algorithm instanceof FixedPointAlgorithm
              ? createGraphRequest(algorithm.getName(), inputOptions)
              : JobRequest.forAlgorithm(algorithm.getName(), InputKind.POINTS);
    } catch (ServiceConfigurationError | LinkageError e) {
      throw new StaggerException(
          ErrorCode.INVALID_INPUT,
          "cannot load %s: %s (cause: %s)".formatted(jar, e, e.getCause()),
          e);
    }
    parameters.forEach(request::putParameter);
    vertexValues.forEach((name, location) -> request.putVertexValues(name, JobInput.of(location)));
    for (Map.Entry<String, Path> attachment : attachments.entrySet()) {
      request.putAttachment(attachment.getKey(), Files.readAllBytes(attachment.getValue()));
    }
    return request.putAttachment("jar", content);
  }

  private Algorithm findAlgorithm(ClassLoader loader) {
    List<Algorithm> algorithms =
        ServiceLoader.load(Algorithm.class, loader).stream()
            .filter(provider -> loader.equals(provider.type().getClassLoader()))
            .map(ServiceLoader.Provider::get)
            .toList();
    List<Algorithm> matches =
        algorithms.stream()
            .filter(algorithm -> algorithmName == null || algorithm.getName().equals(algorithmName))
            .toList();
    if (matches.size() != 1) {
      throw StaggerException.invalidInput(
          "--algorithm must name one of %s, which %s lists in META-INF/services/%s"
              .formatted(
                  algorithms.stream().map(Algorithm::getName).toList(),
                  jar,
                  Algorithm.class.getName()));
    }
    return matches.getFirst();
  }
}
