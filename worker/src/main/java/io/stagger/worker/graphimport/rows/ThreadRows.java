package io.stagger.worker.graphimport.rows;

import io.stagger.formats.IdSigns;
import io.stagger.worker.graphimport.ids.IdSegment;
import java.util.List;

/**
 * The rows that one thread holds.
 *
 * @param ids this thread's segment of the id table
 * @param chunksByInput the rows of each input, as indexes into the whole table
 * @param idSigns the signs of the integer ids that this thread has parsed
 * @param badRowCount the number of rows that all threads have skipped
 */
public record ThreadRows(
    IdSegment ids, List<List<RowChunk>> chunksByInput, IdSigns idSigns, long badRowCount) {}
