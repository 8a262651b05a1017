/**
 * Streams of versioned contributions between members: combining, encoding and the staleness rule.
 * Uses the kernel package and sends nothing itself.
 */
package io.stagger.worker.fixedpoint.exchange;
