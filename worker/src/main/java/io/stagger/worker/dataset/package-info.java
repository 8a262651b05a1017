/**
 * The stored form of a graph, for both import and iteration. Uses only the API.
 *
 * <p>Vertices have dense {@code long} <em>global indexes</em>. A <em>unit</em> is a range of them
 * with all their out-edges, in one block. A dataset names no worker, group or slot, so it runs on
 * any number of workers. journal/stored-graph.md has the measurements behind this layout.
 *
 * <p>An edge is <em>near</em> if its target is in the unit and its source minus its target fits in
 * an int16. Every other edge is <em>far</em>, even if its target is in the unit. A <em>row</em> is
 * the edges into one target. Each vertex has a near row, which may be empty, and each distinct
 * target of far edges has a far row. Duplicate edges and self-loops are kept.
 *
 * <p>Numbers are little-endian. A varint is an unsigned LEB128 number of at most 64 bits. The block
 * store supplies the checksum.
 *
 * <h2>Graph block 2</h2>
 *
 * <table>
 *   <caption>The header</caption>
 *   <tr><th>Offset<th>Type<th>Field
 *   <tr><td>0<td>int32<td>Format version, 2
 *   <tr><td>4<td>int32<td>1 if the edges have weights, otherwise 0
 *   <tr><td>8<td>int64<td>Global index of the first vertex
 *   <tr><td>16<td>int32<td>Vertex count, at least 1
 *   <tr><td>20<td>int32<td>Near edge count
 *   <tr><td>24<td>int32<td>Far edge count
 *   <tr><td>28<td>int32<td>Far row count
 *   <tr><td>32<td>int32<td>Byte count of the far targets
 *   <tr><td>36<td>int32<td>Byte count of the ids
 * </table>
 *
 * <p>These sections follow. Each starts at the next multiple of 8 bytes, and the ids end the block.
 *
 * <ol>
 *   <li>Near offsets, int32: the index of each near row's first edge, then the near edge count.
 *   <li>Near sources, int16: the source minus the target of each near edge. Four zeros follow, so
 *       that a kernel can load four sources from any offset.
 *   <li>Far sources, int32: the local index of each far edge's source, by ascending target. The
 *       sign bit marks the last edge of a row.
 *   <li>Weights, float64, if present: those of the near edges, then those of the far edges.
 *   <li>Out-degrees, int32: one for each vertex.
 *   <li>Far targets, varint: each far row's global index minus the previous one, or minus 0.
 *   <li>Ids, by local index. The first byte is 0 for signed ids, 1 for strings and 2 for unsigned
 *       ids. An integer is the zigzag varint of its difference to the previous one, or to 0.
 *       Strings start with a varint of their total UTF-8 length. Each then has varints for the
 *       lengths of the prefix that it shares with the previous one and of its suffix, and that
 *       suffix.
 * </ol>
 *
 * <h2>Graph metadata 2</h2>
 *
 * <p>An int32 version, 2; a byte with bit 0 for string ids, bit 1 for weights and bit 2 for an
 * undirected graph; and varints for the edge count, the unit count and each unit's vertex count.
 *
 * <h2>Version 1</h2>
 *
 * <p>The readers convert it. A partition becomes the unit with the same index, and every vertex
 * keeps its local and global index, so stored vertex values remain valid.
 */
package io.stagger.worker.dataset;
