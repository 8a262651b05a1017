/**
 * Records what concurrent clients send to a real cluster and get back under faults, and checks that
 * history against docs/guarantees.md. It sees the cluster only through the public client.
 */
package io.stagger.testing.promises;
