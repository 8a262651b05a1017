/** The entry point of the {@code stagger} command. May use every shipped module. */
package io.stagger.cli;
