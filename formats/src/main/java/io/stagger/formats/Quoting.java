package io.stagger.formats;

/** The meaning of double quotes in delimited text. */
public enum Quoting {
  /** Quotes enclose a field, inside which two quotes stand for one, as in RFC 4180. */
  DOUBLE,
  /**
   * Quotes enclose a field, inside which a backslash escapes a quote or a backslash, as in Spark.
   */
  BACKSLASH,
  /** A quote is an ordinary character. */
  NONE
}
