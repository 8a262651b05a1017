/** Seeded generators of benchmark inputs, and the part files that they share. */
package io.stagger.generator;
