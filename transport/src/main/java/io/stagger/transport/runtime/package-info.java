/** The clock and the threads of a node, as interfaces that a simulator can replace. */
package io.stagger.transport.runtime;
