/** The Java client of the HTTP API. Uses {@code api} and {@code formats}. */
package io.stagger.client;
