/**
 * Measures waits for other workers and the rates of links, for the leader. Uses only the network.
 */
package io.stagger.worker.health;
