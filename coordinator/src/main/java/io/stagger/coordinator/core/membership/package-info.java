/** Which workers answer, join and leave, and what they are told. Uses {@code term}. */
package io.stagger.coordinator.core.membership;
