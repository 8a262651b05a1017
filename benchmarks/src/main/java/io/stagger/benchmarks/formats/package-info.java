/** Times each file format on one thread. Uses the formats module. */
package io.stagger.benchmarks.formats;
