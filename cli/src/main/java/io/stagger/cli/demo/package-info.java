/** The {@code demo} command. */
package io.stagger.cli.demo;
