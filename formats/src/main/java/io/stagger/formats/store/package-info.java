/** The interface of a file store, and the local file system as one. Uses the file package. */
package io.stagger.formats.store;
