/** Arrow IPC streams and files, which include version 2 of Feather. */
package io.stagger.formats.arrow;
