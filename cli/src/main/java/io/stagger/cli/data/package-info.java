/** The commands that need no cluster: they generate or list inputs, and verify results. */
package io.stagger.cli.data;
