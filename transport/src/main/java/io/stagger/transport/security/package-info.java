/** The credentials of a cluster's nodes and clients. Uses only {@code api}. */
package io.stagger.transport.security;
