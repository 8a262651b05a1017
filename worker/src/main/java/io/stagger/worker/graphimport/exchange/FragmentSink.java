package io.stagger.worker.graphimport.exchange;

/** The next hop of a route, on this member or another. */
interface FragmentSink {
  void addFragment(Fragment fragment);

  /** Signals that one sender has no more fragments. */
  void close();
}
