package io.stagger.client;

import io.stagger.api.StaggerException;
import java.util.Map;

/**
 * Input files of a job.
 *
 * @param location a file, directory, glob or {@code s3://} URI. A relative path is resolved against
 *     the client's working directory.
 * @param options reader and importer options, by command-line name without the dashes
 */
public record JobInput(String location, Map<String, String> options) {
  public JobInput {
    if (location.isEmpty()) {
      throw StaggerException.invalidInput("the location of an input must not be empty");
    }
    options = Map.copyOf(options);
  }

  public static JobInput of(String location) {
    return new JobInput(location, Map.of());
  }
}
