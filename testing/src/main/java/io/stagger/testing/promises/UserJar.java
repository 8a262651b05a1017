package io.stagger.testing.promises;

import io.stagger.api.Algorithm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.spi.ToolProvider;

/** A jar whose algorithms delegate to PageRank and k-means, and so have the same references. */
final class UserJar {
  /** Compiled at run time, because local workers inherit the class path of this process. */
  private static final String SOURCE =
      """
      import io.stagger.api.*;
      import io.stagger.api.exact.*;
      import io.stagger.api.fixedpoint.*;
      import io.stagger.api.graph.*;
      import io.stagger.api.points.*;

      public final class User {
        public static final class PageRank implements FixedPointAlgorithm {
          public String getName() { return "pagerank"; }
          public FixedPointJob createJob(JobParameters parameters, GraphSummary graph) {
            return new io.stagger.algorithms.graph.PageRank().createJob(parameters, graph);
          }
        }

        public static final class KMeans implements ExactRoundAlgorithm {
          public String getName() { return "kmeans"; }
          public ExactRoundJob<?> createJob(JobParameters parameters, PointDataset dataset) {
            return new io.stagger.algorithms.kmeans.KMeans().createJob(parameters, dataset);
          }
        }
      }
      """;

  private UserJar() {}

  /** Returns the content of the jar in {@code directory}, and builds it on first use. */
  static synchronized byte[] readJar(Path directory) throws IOException {
    Path jar = directory.resolve("user.jar");
    if (!Files.exists(jar)) {
      Path classes = directory.resolve("classes");
      Path services = Files.createDirectories(classes.resolve("META-INF/services"));
      Files.write(
          services.resolve(Algorithm.class.getName()), List.of("User$PageRank", "User$KMeans"));
      runTool("javac", "-d", classes, Files.writeString(directory.resolve("User.java"), SOURCE));
      runTool("jar", "cf", jar, "-C", classes, ".");
    }
    return Files.readAllBytes(jar);
  }

  private static void runTool(String name, Object... arguments) throws IOException {
    String[] words = Arrays.stream(arguments).map(Object::toString).toArray(String[]::new);
    int exitCode = ToolProvider.findFirst(name).orElseThrow().run(System.err, System.err, words);
    if (exitCode != 0) {
      throw new IOException("%s exited with code %d".formatted(name, exitCode));
    }
  }
}
