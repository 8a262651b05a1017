/** The production event loop and network, on Netty. Uses the other transport packages. */
package io.stagger.transport.netty;
