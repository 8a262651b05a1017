package io.stagger.worker.runtime.shuffle;

/** The next hop of a route, on this worker or another. */
interface FragmentSink {
  void addFragment(Fragment fragment);

  /** Signals that one sender has no more fragments. */
  void close();
}
