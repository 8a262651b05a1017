/** A cluster of real processes, and the faults that can hit its processes, links and disks. */
package io.stagger.testing.process;
