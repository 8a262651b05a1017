package io.stagger.worker.fixedpoint.exchange;

/**
 * The lossy passes with which versions are encoded. A count of 0 means lossless.
 *
 * @param firstPassCount for a stream's first version, which has whole values and not changes
 */
public record Precision(int firstPassCount, int passCount) {
  public static final Precision LOSSLESS = new Precision(0, 0);
}
