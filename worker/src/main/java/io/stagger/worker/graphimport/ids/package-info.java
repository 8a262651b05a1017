/** Maps ids to dense indexes in ascending order: within one lane, and across all lanes. */
package io.stagger.worker.graphimport.ids;
