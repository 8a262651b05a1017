/**
 * The exact-round contract, for algorithms whose every round needs exact sums over all points.
 * Start at {@link io.stagger.api.exact.ExactRoundJob}. Uses the points and result packages.
 */
package io.stagger.api.exact;
