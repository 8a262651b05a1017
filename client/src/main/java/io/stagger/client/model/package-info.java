/** The JSON documents of the HTTP API, shared by the client and the coordinator. */
package io.stagger.client.model;
