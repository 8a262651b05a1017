package io.stagger.coordinator.core;

import io.stagger.storage.BlockClient;
import java.time.Duration;

/**
 * The leader's policy.
 *
 * @param failureTimeout the silence after which a worker is declared down
 * @param maxRunningJobs the number of jobs that run at once; exports are not counted
 * @param copyCount the copies that repair gives every block: 2 or 3
 */
public record CoordinatorSettings(Duration failureTimeout, int maxRunningJobs, int copyCount) {
  public static final CoordinatorSettings DEFAULT =
      new CoordinatorSettings(Duration.ofSeconds(10), 4);

  public CoordinatorSettings(Duration failureTimeout, int maxRunningJobs) {
    this(failureTimeout, maxRunningJobs, BlockClient.DURABLE_COPY_COUNT);
  }

  public CoordinatorSettings withCopyCount(int count) {
    return new CoordinatorSettings(failureTimeout, maxRunningJobs, count);
  }
}
