/** Runs a worker on real threads, sockets and files. Uses {@code node}, storage and transport. */
package io.stagger.worker.server;
