package io.stagger.worker.exact.map;

/** What a slice's next task starts from, which determines its cost. */
enum MapKind {
  /** The cache of the previous round, or nothing in a round of absolute sums. */
  MAP("map"),
  /** The state that another worker encoded after the previous round. */
  RESTORE("restore"),
  /** Neither, so it maps the previous model first. */
  REBUILD("rebuild");

  final String taskName;

  MapKind(String taskName) {
    this.taskName = taskName;
  }
}
