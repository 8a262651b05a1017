package io.stagger.benchmarks.nightly;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.cli.launcher.ShutdownHook;
import io.stagger.cli.launcher.TemporaryDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The standard output and the wall time of a process that has succeeded. */
public record TimedProcess(byte[] output, double seconds) {
  /** Runs a process. If it fails, the exception contains its standard error. */
  public static TimedProcess runProcess(ProcessBuilder builder)
      throws IOException, InterruptedException {
    try (var directory = new TemporaryDirectory("stagger-process-")) {
      Path errorFile = directory.getPath().resolve("stderr");
      long startNanos = System.nanoTime();
      Process process = builder.redirectError(errorFile.toFile()).start();
      try (var _ = new ShutdownHook(process::destroy)) {
        byte[] output = process.getInputStream().readAllBytes();
        if (process.waitFor() != 0) {
          throw new StaggerException(
              ErrorCode.JOB_FAILED, builder.command() + " failed:\n" + Files.readString(errorFile));
        }
        return new TimedProcess(output, (System.nanoTime() - startNanos) / 1e9);
      }
    }
  }
}
