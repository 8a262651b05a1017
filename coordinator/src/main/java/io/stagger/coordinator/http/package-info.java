/** The HTTP API, the dashboard and the metrics. Uses the core only through its service. */
package io.stagger.coordinator.http;
