package io.stagger.coordinator.core;

import java.time.Duration;

/**
 * The leader's policy.
 *
 * @param failureTimeout the silence after which a worker is declared down
 * @param maxRunningJobs the number of jobs that run at once; exports are not counted
 */
public record CoordinatorSettings(Duration failureTimeout, int maxRunningJobs) {
  public static final CoordinatorSettings DEFAULT =
      new CoordinatorSettings(Duration.ofSeconds(10), 4);
}
