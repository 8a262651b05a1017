/** The interfaces of the replicated block store. Uses only {@code transport} and {@code api}. */
package io.stagger.storage;
