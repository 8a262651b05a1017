/** Latest-value streams of combined contributions, and their routes. Uses the kernel package. */
package io.stagger.worker.fixedpoint.exchange;
