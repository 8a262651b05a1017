package io.stagger.formats.output;

import io.stagger.api.StaggerException;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.store.StagingArea;
import io.stagger.formats.store.TargetState;
import java.io.File;
import java.io.IOException;

/**
 * Keeps a download or a shared export from replacing one machine's directory of an output on the
 * workers. The cluster would still name that output, and the other machines would keep their parts.
 */
public record GenerationGuard(String location) implements StagingArea.TargetCheck {
  /** Checks the directory before the export starts. */
  public void checkDirectory() {
    if (isLocal() && new File(location, OutputGenerations.FILE_NAME).exists()) {
      throw createError();
    }
  }

  @Override
  public void checkTarget(TargetState target) throws IOException {
    if (isLocal() && target.readFile(OutputGenerations.FILE_NAME).isPresent()) {
      throw createError();
    }
  }

  private boolean isLocal() {
    return !FileAccess.isS3Location(location);
  }

  private StaggerException createError() {
    return StaggerException.invalidInput(
        "the output %s already exists, and its %s marks an output on the workers; replace it with --output-on-workers, or first delete it with 'stagger output delete' (if it is a copy, remove the directory)"
            .formatted(location, OutputGenerations.FILE_NAME));
  }
}
