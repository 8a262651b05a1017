/**
 * What all state machines of one member share: options, the slice layout, messaging, task
 * submission and the health of peers. Uses no other exact-round package.
 */
package io.stagger.worker.exact.member;
