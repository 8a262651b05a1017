/**
 * The data plane of fixed-point jobs: vertex state, sweeps, index maps and encodings. It has no
 * messaging, threads or clocks, and uses only the API and the dataset package.
 *
 * <p>A {@link Unit} sweeps its near edges, and publishes its far rows to an {@link Outbox}. That
 * combines the rows of several units, and encodes one {@link Section} for each destination unit. A
 * {@link Relay} combines the sections of several outboxes. A section addresses vertices by their
 * <em>position</em> in the static {@link TargetList} of its <em>source</em>, which is a number that
 * the caller chooses.
 *
 * <p>Methods that call the job, or that take time in proportion to vertices or rows, belong on a
 * compute thread. journal/unit-sweeps.md has the measurements.
 */
package io.stagger.worker.fixedpoint.unit;
