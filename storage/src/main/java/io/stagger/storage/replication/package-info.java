/** Chunked and hedged block transfers between nodes. Uses {@code local} and {@code disk}. */
package io.stagger.storage.replication;
