/** The commands that need no cluster: they generate inputs and verify results. */
package io.stagger.cli.data;
