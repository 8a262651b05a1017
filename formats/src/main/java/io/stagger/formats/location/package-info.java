/**
 * Resolves a user's path, glob or URI to files, and refuses those of a transactional table. Uses
 * the stores.
 */
package io.stagger.formats.location;
