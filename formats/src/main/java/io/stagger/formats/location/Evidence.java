package io.stagger.formats.location;

import java.util.Locale;

/** Why a job takes a listing for its whole input. */
public enum Evidence {
  /** S3, an upload, one named file, a shared directory, or the disk of a local cluster. */
  AUTHORITATIVE,
  /** A {@code _MANIFEST} in the input's root directory. */
  MANIFEST,
  /** All {@link ShardManifests} of the input's root directory. */
  SHARD_MANIFESTS,
  /** One complete {@code -of-N} sequence in the named directory. */
  SHARD_NAMES,
  /** The list of parts of one output on the workers. */
  OUTPUT_PARTS,
  /** The row count in the {@code job.json} of an output without that list. */
  OUTPUT_ROWS,
  /** An exact {@link FileCount}. */
  FILE_COUNT,
  /** None: the user has opted out with {@code --file-count any}. */
  ANY,
  /** None: missing files cannot change the job's result. */
  EXEMPT;

  /** The field of {@code job.json} with the label of each input's evidence. */
  public static final String FIELD_NAME = "inputEvidence";

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
