/**
 * Finds the workers, hosts and failure domains that cannot reach each other, and records them in
 * the metadata. It uses the term and the workers' sessions, and knows no job.
 */
package io.stagger.coordinator.core.cuts;
