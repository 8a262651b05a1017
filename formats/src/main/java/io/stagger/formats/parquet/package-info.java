/**
 * Parquet as a format of edges and points. Uses the file, edge and point packages, and parquet-java
 * without Hadoop.
 */
package io.stagger.formats.parquet;
