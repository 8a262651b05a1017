package io.stagger.formats;

/**
 * A defect of one row, which {@code --max-bad-rows} may skip. It never leaves a reader, and has no
 * stack trace or location, since finding a line's number reads the file again.
 */
public final class BadRowException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public BadRowException(String problem) {
    super(problem, null, false, false);
  }

  /** Returns the message for a row that exceeds the limit of {@code options}. */
  public String describeProblem(ReadOptions options) {
    return getMessage()
        + (options.maxBadRowCount() == 0
            ? ""
            : "; the input has more bad rows than --max-bad-rows " + options.maxBadRowCount());
  }
}
