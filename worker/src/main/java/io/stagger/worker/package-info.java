/** The worker: its stages, and the node that runs them. Uses storage, formats and the API. */
package io.stagger.worker;
