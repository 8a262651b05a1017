/** What all commands share: common options, output conventions, progress and exit codes. */
package io.stagger.cli.console;
