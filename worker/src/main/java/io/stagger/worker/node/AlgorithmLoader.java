package io.stagger.worker.node;

import io.stagger.api.Algorithm;
import io.stagger.api.ArgumentNames;
import io.stagger.api.ErrorCode;
import io.stagger.api.JobParameters;
import io.stagger.api.StaggerException;
import io.stagger.api.exact.ExactRoundAlgorithm;
import io.stagger.api.fixedpoint.FixedPointAlgorithm;
import io.stagger.api.fixedpoint.LargeGraphAlgorithm;
import io.stagger.api.fixedpoint.LargeGraphSummary;
import io.stagger.formats.ReadOptions;
import io.stagger.transport.Attachments;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.JobSpec;
import io.stagger.worker.stage.TuningSwitches;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.Set;

/** Finds a job's algorithm, among the built-in ones or in the job's own jar. */
final class AlgorithmLoader {
  private static final String JAR_ATTACHMENT = "jar";

  private AlgorithmLoader() {}

  static void checkInputKind(Algorithm algorithm, JobSpec spec) {
    boolean isGraph = spec.getDatasetKind() == DatasetKind.DATASET_KIND_GRAPH;
    boolean isPoints = spec.getDatasetKind() == DatasetKind.DATASET_KIND_POINTS;
    if ((isGraph && !(algorithm instanceof FixedPointAlgorithm))
        || (isPoints && !(algorithm instanceof ExactRoundAlgorithm))) {
      throw StaggerException.invalidInput(
          "'kind' must be '%s' for algorithm '%s'"
              .formatted(isGraph ? "points" : "graph", algorithm.getName()));
    }
  }

  static void checkArgumentNames(Algorithm algorithm, JobSpec spec) {
    Set<String> attachments = new HashSet<>(spec.getAttachmentsMap().keySet());
    attachments.remove(JAR_ATTACHMENT);
    var submitted =
        new ArgumentNames(
            spec.getParametersMap().keySet(), attachments, spec.getVertexValuesMap().keySet());
    algorithm.findArgumentNames().ifPresent(known -> known.checkSubmission(submitted));
  }

  /**
   * Rejects the arguments of a built-in graph algorithm that are wrong whatever the files hold, so
   * that the job fails before its import and is never accepted. A jar's code runs only in the
   * iteration.
   */
  static void checkBuiltInGraphJob(JobSpec spec) {
    if (spec.getDatasetKind() != DatasetKind.DATASET_KIND_GRAPH
        || spec.getAlgorithm().isEmpty()
        || spec.getListingOnly()
        || Attachments.listBlocks(spec).containsKey(JAR_ATTACHMENT)) {
      return;
    }
    var parameters = new JobParameters(spec.getParametersMap(), Map.of());
    Algorithm algorithm = loadAlgorithm(spec.getAlgorithm(), parameters);
    checkInputKind(algorithm, spec);
    checkArgumentNames(algorithm, spec);
    if (algorithm instanceof LargeGraphAlgorithm graphAlgorithm) {
      TuningSwitches.checkIterationSwitches(spec);
      ReadOptions options = ReadOptions.parse(spec.getInput().getOptionsMap());
      var placeholder =
          new LargeGraphSummary(
              1, 1, /* textIds= */ false, options.weighted(), options.undirected(), Map.of());
      var _ = graphAlgorithm.createJob(parameters, placeholder);
    }
  }

  static Algorithm loadAlgorithm(String name, JobParameters parameters) {
    ClassLoader loader =
        parameters
            .findAttachment(JAR_ATTACHMENT)
            .map(AlgorithmLoader::createJarLoader)
            .orElseGet(Algorithm.class::getClassLoader);
    try (var _ = new ClassLoaderScope(loader)) {
      return findAlgorithm(name, listAlgorithms(loader));
    }
  }

  private static Algorithm findAlgorithm(String name, List<Algorithm> available) {
    for (Algorithm algorithm : available) {
      if (algorithm.getName().equals(name)) {
        return algorithm;
      }
    }
    throw StaggerException.invalidInput(
        "unknown algorithm '%s'; META-INF/services/%s provides %s"
            .formatted(
                name,
                Algorithm.class.getName(),
                available.stream().map(Algorithm::getName).toList()));
  }

  /** Omits the jar, since a job's thread-local value can keep its parameters reachable. */
  static JobParameters omitJar(JobParameters parameters) {
    var attachments = new HashMap<>(parameters.attachments());
    attachments.remove(JAR_ATTACHMENT);
    return new JobParameters(parameters.values(), attachments);
  }

  private static ClassLoader createJarLoader(ByteBuffer jar) {
    byte[] content = new byte[jar.remaining()];
    jar.get(content);
    try {
      return new JarClassLoader(content);
    } catch (IOException e) {
      throw new StaggerException(
          ErrorCode.INVALID_INPUT,
          "cannot load the job's jar: " + Objects.requireNonNullElse(e.getCause(), e),
          e);
    }
  }

  private static List<Algorithm> listAlgorithms(ClassLoader loader) {
    return ServiceLoader.load(Algorithm.class, loader).stream()
        .filter(provider -> loader.equals(provider.type().getClassLoader()))
        .map(ServiceLoader.Provider::get)
        .toList();
  }
}
