package io.stagger.testing.simulator;

import io.stagger.testing.simulator.SimulatedClient.Round;
import io.stagger.transport.proto.JobSpec;

/** A small job, with the checks that its rounds must pass. */
interface Workload {
  JobSpec.Builder createSpec();

  /** Checks that a committed round is whole and is not a mix of rounds (P3). */
  void checkCommittedRound(Round round);

  /** Checks a final result against the synchronous reference (P2). */
  void checkFinalResult(Round round);
}
