package io.stagger.transport.grid;

/** The two slots of each unit. Callers must not modify the arrays. */
@SuppressWarnings("ArrayRecordComponent")
public record UnitSlots(int[] homes, int[] standbys) {}
