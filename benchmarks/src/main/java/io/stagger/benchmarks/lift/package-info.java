/** Checks PageRank results of lifted graphs, part by part. Joins the generator to the reference. */
package io.stagger.benchmarks.lift;
