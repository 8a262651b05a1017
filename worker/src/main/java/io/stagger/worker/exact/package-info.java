/**
 * The runtime of exact-round jobs: task scheduling, exact reduces, speculation, reassignment,
 * recovery and commits. Start at {@link io.stagger.worker.exact.ExactRoundStage}. Uses the stage
 * interface, the exact-round contract and the block formats, and knows no algorithm.
 */
package io.stagger.worker.exact;
