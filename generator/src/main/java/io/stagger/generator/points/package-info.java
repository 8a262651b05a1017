/** Seeded generation of point datasets. Uses the formats module. */
package io.stagger.generator.points;
