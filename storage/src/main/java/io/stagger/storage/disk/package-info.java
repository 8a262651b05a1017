/** Blocking file access with explicit durability. Uses no other storage package. */
package io.stagger.storage.disk;
