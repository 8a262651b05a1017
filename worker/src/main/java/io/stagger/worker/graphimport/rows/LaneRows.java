package io.stagger.worker.graphimport.rows;

import io.stagger.formats.IdSigns;
import io.stagger.worker.graphimport.ids.IdSegment;
import java.util.List;

/**
 * The rows that one lane holds.
 *
 * @param ids this lane's segment of the id table
 * @param chunksByInput the rows of each input, as indexes into the whole table
 * @param idSigns the signs of the integer ids that this lane has parsed
 * @param badRowCount the number of rows that all lanes have skipped
 */
public record LaneRows(
    IdSegment ids, List<List<RowChunk>> chunksByInput, IdSigns idSigns, long badRowCount) {}
