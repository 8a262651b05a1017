/**
 * Plain power iteration and the comparison of results. Shares only file readers with the engine.
 */
package io.stagger.reference.pagerank;
