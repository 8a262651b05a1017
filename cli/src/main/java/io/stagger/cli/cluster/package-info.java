/** The commands that create, run and administer a cluster. */
package io.stagger.cli.cluster;
