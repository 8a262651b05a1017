package io.stagger.cli;

import io.stagger.cli.launcher.EcdsaProvider;
import java.nio.file.Path;

/**
 * Runs small jobs as {@link ClientMain} would, while this JVM records its classes. A JVM loads
 * every class of its cache at the start, so the client has a cache of its own.
 */
final class ClientTraining {
  private ClientTraining() {}

  /** Takes the directory of {@link StartupTraining} and the {@code --cluster} option. */
  public static void main(String[] arguments) {
    EcdsaProvider.installProvider();
    Path path = Path.of(arguments[0]);
    String outputOption = "--output=" + path.resolve("client-output");
    StartupTraining.runCommand(
        "pagerank",
        arguments[1],
        "--deadline=2m",
        "--input=" + path.resolve("small-graph"),
        outputOption);
    StartupTraining.runCommand(
        "kmeans",
        arguments[1],
        "--deadline=2m",
        "--input=" + path.resolve("points"),
        outputOption,
        "--overwrite",
        "--output-on-workers",
        "--k=2",
        "--max-rounds=1",
        "--json");
    StartupTraining.runCommand("job", "list", arguments[1]);
    System.exit(0);
  }
}
