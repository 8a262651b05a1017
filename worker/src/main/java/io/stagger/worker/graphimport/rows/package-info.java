/** Reads input splits into chunks of rows whose ids are indexes into a thread's sorted ids. */
package io.stagger.worker.graphimport.rows;
