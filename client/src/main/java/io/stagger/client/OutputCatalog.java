package io.stagger.client;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.model.OutputRecord;
import io.stagger.formats.location.FileAccess;
import java.util.Optional;

/** A reader's access to the cluster's records of the outputs on the workers. */
public interface OutputCatalog {
  /** For a command that reads only this machine's disk. */
  OutputCatalog EMPTY =
      new OutputCatalog() {
        @Override
        public Optional<OutputRecord> findEnclosingRecord(String location, boolean affectsResult) {
          return Optional.empty();
        }

        @Override
        public byte[] downloadArray(OutputRecord record, String arrayName) {
          throw new StaggerException(ErrorCode.NOT_FOUND, record.path() + " has no record");
        }

        @Override
        public boolean mayHaveFiles(String location) {
          return FileAccess.createUnrestricted().isForbidden(location);
        }

        @Override
        public boolean hasFiles(String location) {
          return mayHaveFiles(location);
        }

        @Override
        public boolean isUnrecordedOutput(String location) {
          return false;
        }
      };

  /**
   * Returns the record of the output that is or contains {@code location}. S3 has none.
   *
   * @param affectsResult whether to fail with {@code REFUSED} while restored metadata may lack a
   *     later record
   */
  Optional<OutputRecord> findEnclosingRecord(String location, boolean affectsResult);

  /**
   * Returns an array of a record that has centroids, as a {@code .npy} file. Fails with {@code
   * CONFLICT} if the record is no longer current, and with {@code NOT_FOUND} if it lacks the array.
   */
  byte[] downloadArray(OutputRecord record, String arrayName);

  /**
   * Returns false only if the workers that are up see no file at the path or glob {@code location}.
   */
  boolean mayHaveFiles(String location);

  /**
   * Like {@link #mayHaveFiles}, but waits for absent machines, and fails, instead of returning
   * false.
   */
  boolean hasFiles(String location);

  /**
   * Returns whether an earlier release has exported an output that is or contains {@code location},
   * and left no record.
   */
  boolean isUnrecordedOutput(String location);
}
