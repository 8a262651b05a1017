/**
 * The slots of an attempt, and the assignment of units to them. Coordinators and workers share it.
 */
@NullMarked
package io.stagger.transport.grid;

import org.jspecify.annotations.NullMarked;
