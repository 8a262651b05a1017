/** Writes results into a staging directory, and publishes that directory whole. */
package io.stagger.formats.output;
