/** The interface between a worker and the stages that it runs. Knows no particular stage. */
package io.stagger.worker.stage;
