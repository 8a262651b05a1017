/**
 * Anderson mixing and the gathered solve, which accelerate linear jobs. Uses the kernel package.
 */
package io.stagger.worker.fixedpoint.acceleration;
