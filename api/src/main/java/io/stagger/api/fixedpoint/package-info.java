/**
 * The contract of graph jobs that converge from any valid state under any bounded delay. Uses the
 * root, graph and result packages.
 */
package io.stagger.api.fixedpoint;
