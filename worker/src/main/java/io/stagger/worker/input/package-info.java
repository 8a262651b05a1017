/**
 * Lists a stage's input on all hosts and divides it among the workers. Uses the stage package and
 * the formats module.
 */
package io.stagger.worker.input;
