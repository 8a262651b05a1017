package io.stagger.cli;

import io.stagger.cli.launcher.ClassPreloading;
import java.nio.file.Path;

/** Runs both jobs with {@code --local}, while this JVM records its classes and method profiles. */
final class LocalTraining {
  private LocalTraining() {}

  /** Takes a directory that holds the inputs. */
  public static void main(String[] arguments) {
    ClassPreloading.preloadCommand();
    ClassPreloading.preloadCluster();
    StartupTraining.runJobs(Path.of(arguments[0]), "--local");
    System.exit(0);
  }
}
