/** The directives that start steps, the reports that end them, and the root's decisions. */
package io.stagger.worker.fixedpoint.control;
