/** Imports a point dataset, and defines its stored form. Uses the input and stage packages. */
package io.stagger.worker.pointimport;
