package io.stagger.benchmarks.scale;

/** The conditions under which a measured job runs. */
enum Scenario {
  DEFAULT,
  /** Workers are killed during iteration, once the job is accepted. */
  KILL
}
