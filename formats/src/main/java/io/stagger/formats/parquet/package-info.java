/** Reads Parquet columns with parquet-java, without Hadoop. Uses the file package. */
package io.stagger.formats.parquet;
