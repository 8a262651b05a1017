/** Times and verifies the nightly run on local clusters. */
package io.stagger.benchmarks.nightly;
