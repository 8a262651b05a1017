package io.stagger.cli.job;

import io.stagger.api.StaggerException;
import io.stagger.cli.console.TextFormat;
import io.stagger.client.FoundOutput;
import io.stagger.client.StaggerClient;
import io.stagger.formats.output.OutputLookup;
import java.util.List;
import java.util.Optional;

/** A command's access to {@link StaggerClient#findWorkerOutput}. */
@FunctionalInterface
interface OutputFinder {
  /** For a command that reads only this machine's disk. */
  OutputFinder NONE = (_, _) -> Optional.empty();

  Optional<FoundOutput> findOutput(List<String> locations, boolean readsCentroids);

  /** For a caller that can do without the output: finds none if the latest one is uncertain. */
  default Optional<FoundOutput> findOptionalOutput(List<String> locations) {
    try {
      return findOutput(locations, false);
    } catch (StaggerException e) {
      if (!String.valueOf(e.getMessage()).contains(OutputLookup.UNREPORTED_HOSTS_MESSAGE)) {
        throw e;
      }
      System.err.println("Warning: " + TextFormat.escapeControls(String.valueOf(e.getMessage())));
      return Optional.empty();
    }
  }
}
