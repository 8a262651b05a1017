/** The blocks on one disk: their file format, inventory and scrubbing. Uses {@code disk}. */
package io.stagger.storage.local;
