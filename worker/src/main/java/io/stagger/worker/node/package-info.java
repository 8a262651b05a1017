/** A worker's link to the leader, and the context in which it runs stages. Knows no stage. */
package io.stagger.worker.node;
