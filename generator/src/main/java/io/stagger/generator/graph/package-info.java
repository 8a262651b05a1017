/** Seeded generator of web graphs as edge lists. Uses only the API's exception type. */
package io.stagger.generator.graph;
