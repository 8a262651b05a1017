/**
 * The bytes of a listed file: splits, decompression and format detection. Knows no store or format.
 */
package io.stagger.formats.file;
