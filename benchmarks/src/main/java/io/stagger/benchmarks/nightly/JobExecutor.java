package io.stagger.benchmarks.nightly;

import java.nio.file.Path;
import java.util.SequencedMap;

/** Runs the jobs of one nightly. */
public interface JobExecutor extends AutoCloseable {
  /** Runs one job for each input, and writes to {@code outputDirectory/ALGORITHM}. */
  SequencedMap<String, TimedJob> runNightly(
      SequencedMap<String, Path> inputs, Configuration configuration, Path outputDirectory)
      throws Exception;

  @Override
  default void close() {}
}
