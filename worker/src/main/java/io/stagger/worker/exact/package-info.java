/**
 * The runtime of exact-round jobs. Start at {@link io.stagger.worker.exact.ExactRoundStage}. A
 * round passes from {@code map} through {@code reduce} to the next {@code state}, while {@code
 * commit} runs beside it. This package connects them. Uses the shared runtime, the exact-round
 * contract and the block formats, and knows no algorithm.
 */
package io.stagger.worker.exact;
