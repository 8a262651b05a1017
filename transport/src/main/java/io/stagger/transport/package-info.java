/** The message-passing interface between nodes. Uses only {@code api}. */
package io.stagger.transport;
