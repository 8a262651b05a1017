package io.stagger.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;

/** A built-in job whose input and options follow from a seed. Paths in commands start with @. */
interface RandomJob {
  /** Writes the inputs to {@code directory}, and returns the command that submits the job. */
  String writeInputs(Path directory) throws IOException;

  /** Returns further options of {@code job result}, each after a space. */
  default String getResultOptions() {
    return "";
  }

  /** Compares the output {@code result} in {@code directory} with a reference. */
  void verifyResult(Path directory) throws IOException;

  static <T> T chooseOne(RandomGenerator random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
