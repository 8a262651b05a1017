/** The commands that submit jobs, and that inspect jobs and datasets. */
package io.stagger.cli.job;
