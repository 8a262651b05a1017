/**
 * Runs the production coordinator, worker and storage classes as one cluster in seeded virtual
 * time. Only the consensus log, the network, the disks and the threads are models.
 */
package io.stagger.testing.simulator;
