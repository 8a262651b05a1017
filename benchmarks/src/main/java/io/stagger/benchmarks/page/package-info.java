/** The sizes and the part-by-part checks that the workloads page and page-32 share. */
package io.stagger.benchmarks.page;
