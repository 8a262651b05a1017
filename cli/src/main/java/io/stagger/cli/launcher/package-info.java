/** Cluster directories, and the node processes of one machine. */
package io.stagger.cli.launcher;
