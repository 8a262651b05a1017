package io.stagger.benchmarks.nightly;

import java.nio.file.Path;
import java.util.Map;

/** Verifies the outputs of one nightly. */
interface NightChecker {
  /** Throws unless {@code outputDirectory/ALGORITHM} holds the right answer for each job. */
  void checkResults(Map<String, Path> inputs, Path outputDirectory, Map<String, TimedJob> jobs)
      throws Exception;
}
