/** The {@code benchmark} command. May use every module, and is not shipped. */
package io.stagger.benchmarks;
