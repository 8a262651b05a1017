package io.stagger.cli;

import io.stagger.cli.job.PageRankCommand;
import io.stagger.cli.launcher.ClassPreloading;
import io.stagger.cli.launcher.EcdsaProvider;
import picocli.CommandLine;

/** The main class of the commands that are only clients of a running cluster. */
final class ClientMain {
  private ClientMain() {}

  public static void main(String[] arguments) throws InterruptedException {
    ClassPreloading.preloadCommand();
    ClassPreloading.startTask(() -> new CommandLine(new PageRankCommand()).parseArgs());
    EcdsaProvider.installProvider();
    ClassPreloading.preloadHandshake();
    Main.runAndExit(arguments);
  }
}
