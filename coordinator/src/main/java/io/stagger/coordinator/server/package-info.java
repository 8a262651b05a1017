/** The coordinator process: wires the core to Ratis, the network and the HTTP API. */
package io.stagger.coordinator.server;
