package io.stagger.worker.stage;

import io.stagger.formats.output.OutputGenerations;
import io.stagger.formats.output.OutputGenerations.Generation;
import io.stagger.transport.proto.MissedPublication;
import io.stagger.transport.proto.StageAssignment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** The exports that ran without the host of member {@code worker}, on hosts that may be absent. */
public record MissedPublications(StageAssignment assignment, int worker) {
  /**
   * Finds the publication that has replaced {@code generation} of the directory {@code output}. A
   * copy has none, nor has a directory on a host of the publication: a user has restored those.
   */
  public Optional<MissedPublication> findReplacement(Path output, Generation generation)
      throws IOException {
    if (generation.isCopy() || assignment.getMissedPublicationsCount() == 0) {
      return Optional.empty();
    }
    long pathHash = OutputGenerations.computePathHash(output.toString());
    String host = assignment.getMembers(worker).getHost();
    return assignment.getMissedPublicationsList().stream()
        .filter(publication ->
            publication.getPathHash() == pathHash
                && publication.getGeneration() > generation.number()
                && publication.getStaleHostsList().contains(host))
        .findFirst();
  }
}
