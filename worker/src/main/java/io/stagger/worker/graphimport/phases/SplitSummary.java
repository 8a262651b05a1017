package io.stagger.worker.graphimport.phases;

import static io.stagger.worker.graphimport.pieces.IntegerIdPool.INTEGERS;

import io.stagger.formats.IdSigns;
import io.stagger.worker.graphimport.pieces.IdPool;
import io.stagger.worker.graphimport.pieces.PieceReader;
import io.stagger.worker.graphimport.pieces.PieceWriter;
import java.util.List;

/**
 * What a parse task counted.
 *
 * @param rowCount the stored edges, and the rows with one id
 * @param edgeCount the stored edges
 * @param segmentCount the number of partitions that it wrote, each of which is one route task
 * @param segmentBounds the smallest and the largest source of each segment if all pages are sorted
 *     and have integer ids, and otherwise nothing
 * @param uniformSegmentCount the further segments that its {@link UniformRouter} wrote
 * @param uniformBitCount the width of their sources, or 0
 * @param sourceCount the sources of its sorted pages
 * @param pageTextBytes the length of the string ids, each counted once a page
 * @param rowTextBytes the length of the string ids, each counted in every row
 * @param sampledIds the source and the target of each sampled row. A row with one id repeats it.
 */
record SplitSummary(
    long rowCount,
    long edgeCount,
    int segmentCount,
    long[] segmentBounds,
    int uniformSegmentCount,
    int uniformBitCount,
    long sourceCount,
    long pageTextBytes,
    long rowTextBytes,
    IdSigns signs,
    long[] sampledIds) {
  private static final List<IdSigns> SIGNS = List.of(IdSigns.values());

  static SplitSummary decode(byte[] bytes, IdPool pool) {
    PieceReader reader = new PieceReader(bytes);
    return new SplitSummary(
        reader.readNumber(),
        reader.readNumber(),
        reader.readInt(),
        INTEGERS.readIdArray(reader),
        reader.readInt(),
        reader.readInt(),
        reader.readNumber(),
        reader.readNumber(),
        reader.readNumber(),
        SIGNS.get(reader.readInt()),
        pool.readIdArray(reader));
  }

  byte[] encode(IdPool pool) {
    PieceWriter writer =
        new PieceWriter().writeNumber(rowCount).writeNumber(edgeCount).writeNumber(segmentCount);
    INTEGERS.writeIdArray(segmentBounds, writer);
    writer
        .writeNumber(uniformSegmentCount)
        .writeNumber(uniformBitCount)
        .writeNumber(sourceCount)
        .writeNumber(pageTextBytes)
        .writeNumber(rowTextBytes)
        .writeNumber(SIGNS.indexOf(signs));
    pool.writeIdArray(sampledIds, writer);
    return writer.toByteArray();
  }

  int getSampleCount() {
    return sampledIds.length / 2;
  }
}
