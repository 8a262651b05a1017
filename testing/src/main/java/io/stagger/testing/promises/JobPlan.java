package io.stagger.testing.promises;

import io.stagger.client.model.Sync;
import java.util.List;

/** What a client submits under one idempotency key. */
public record JobPlan(String key, Workload workload, Sync sync, Source source) {
  /** How the input reaches the workers. */
  public enum Source {
    /** Workers read the files. The client uploads them if the workers cannot. */
    FILES,
    UPLOAD,
    DATASET,
    /** Each worker has some of the files on a disk of its own. */
    SHARDS,
    /** The input is on S3, and results are exported there. */
    S3;

    static final List<Source> WITHOUT_S3 = List.of(FILES, UPLOAD, DATASET);
  }
}
