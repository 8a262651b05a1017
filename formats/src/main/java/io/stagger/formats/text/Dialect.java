package io.stagger.formats.text;

import io.stagger.formats.Delimiter;
import io.stagger.formats.Quoting;

/**
 * The syntax of the rows of a text file.
 *
 * @param hasBrackets whether a row is a tuple such as {@code ('a', 2)}, as Spark's saveAsTextFile
 *     writes it
 */
record Dialect(Delimiter delimiter, Quoting quoting, boolean hasBrackets) {}
