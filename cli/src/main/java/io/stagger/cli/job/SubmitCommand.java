package io.stagger.cli.job;

import io.stagger.api.Algorithm;
import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.api.fixedpoint.FixedPointAlgorithm;
import io.stagger.client.JobRequest;
import io.stagger.client.model.InputKind;
import io.stagger.formats.file.ByteSource;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.file.SourceInputStream;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.InputProtection;
import io.stagger.worker.node.ClassLoaderScope;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
      paramLabel = "FILE",
      description =
          "A jar that lists its algorithms in META-INF/services/io.stagger.api.Algorithm. Default: the built-in ones.")
  @Nullable Path jar;

  @Option(
      names = "--algorithm",
      paramLabel = "NAME",
      description = "The algorithm to run. Default: the jar's only one.")
  @Nullable String algorithmName;

  @Option(
      names = "--parameter",
      paramLabel = "NAME=VALUE",
      description = "A parameter of the algorithm. Repeatable.")
  Map<String, String> parameters = new TreeMap<>();

  @Option(
      names = "--attachment",
      paramLabel = "NAME=FILE",
      description = "A file or S3 object that every worker gets. Repeatable.")
  Map<String, String> attachments = new TreeMap<>();

  @Option(
      names = "--vertex-values",
      paramLabel = "NAME=PATH",
      description = "'id value' rows to join to the vertices. Repeatable.")
  Map<String, String> vertexValues = new TreeMap<>();

  @Override
  JobRequest describeAlgorithm(Map<String, String> inputOptions) throws IOException {
    JobRequest request =
        jar == null
            ? createAlgorithmRequest(SubmitCommand.class.getClassLoader(), inputOptions)
            : createJarRequest(jar, inputOptions);
    parameters.forEach(request::putParameter);
    vertexValues.forEach(
        (name, location) -> request.putVertexValues(name, sideOptions.createInput(name, location)));
    for (Map.Entry<String, String> attachment : attachments.entrySet()) {
      attachFile(request, attachment.getKey(), attachment.getValue());
    }
    return request;
  }

  private JobRequest attachFile(JobRequest request, String name, String location)
      throws IOException {
    return request
        .putAttachment(name, readAttachment(location))
        .putAttachmentSource(name, location);
  }

  private byte[] readAttachment(String location) throws IOException {
    if (outputOptions.location != null) {
      InputProtection.checkInputSurvives(location, false, outputOptions.getOutput().location());
    }
    if (!FileAccess.isS3Location(location)) {
      return Files.readAllBytes(Path.of(location));
    }
    InputFile object =
        FileAccess.createUnrestricted().listFiles(location).stream()
            .filter(file -> file.name().equals(location))
            .findFirst()
            .orElseThrow(() ->
                StaggerException.invalidInput(
                    "the attachment %s is no object".formatted(location)));
    try (ByteSource source = object.opener().open()) {
      source.declareSequentialRange(0, object.size());
      return new SourceInputStream(source).readAllBytes();
    }
  }

  private JobRequest createJarRequest(Path file, Map<String, String> inputOptions)
      throws IOException {
    try (var _ = new JarFile(file.toFile())) {
      // Opening it is the check.
    } catch (IOException e) {
      throw StaggerException.invalidInput(
          "--jar %s is not a readable jar: %s".formatted(file, e.getMessage()));
    }
    try (var loader = new URLClassLoader(new URL[] {file.toUri().toURL()});
        var _ = new ClassLoaderScope(loader)) {
      return attachFile(createAlgorithmRequest(loader, inputOptions), "jar", file.toString());
    } catch (ServiceConfigurationError | LinkageError e) {
      throw new StaggerException(
          ErrorCode.INVALID_INPUT,
          "cannot load %s: %s (cause: %s)".formatted(file, e, e.getCause()),
          e);
    }
  }

  private JobRequest createAlgorithmRequest(ClassLoader loader, Map<String, String> inputOptions) {
    Algorithm algorithm = findAlgorithm(loader);
    if (algorithm instanceof FixedPointAlgorithm) {
      return createGraphRequest(algorithm.getName(), inputOptions);
    }
    graphOptions.rejectForPoints();
    return JobRequest.forAlgorithm(algorithm.getName(), InputKind.POINTS);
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
                  Objects.toString(jar, "Stagger"),
                  Algorithm.class.getName()));
    }
    return matches.getFirst();
  }
}
