/** What the components of a leader share: its term, and the log. Uses only {@code metadata}. */
package io.stagger.coordinator.core.term;
