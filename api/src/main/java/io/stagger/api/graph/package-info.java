/** The partitions of an imported graph and their stored form. Uses only the root API package. */
package io.stagger.api.graph;
