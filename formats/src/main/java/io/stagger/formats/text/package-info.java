/** Lines, fields, numbers and headers of delimited text. Uses the file package. */
package io.stagger.formats.text;
