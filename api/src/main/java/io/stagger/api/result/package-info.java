/** The parts of a job's result, and their block format. Uses the root and graph packages. */
package io.stagger.api.result;
