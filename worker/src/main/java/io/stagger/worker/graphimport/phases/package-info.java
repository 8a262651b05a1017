/**
 * The phases that turn parsed rows into graph blocks. journal/import-phases.md has the roofline and
 * the measurements.
 *
 * <p>A <em>range</em> is an interval of the id order that one task can hold. The phases are:
 *
 * <ol>
 *   <li>{@code parse}: encodes each split as pages. Its sample determines the ranges.
 *   <li>{@code route}: assigns the pages to the ranges of their sources, unless they are sorted, or
 *       uniform hashes, for which {@code parse} has done so.
 *   <li>Only without locality in the id order: the phases of {@link
 *       io.stagger.worker.graphimport.ordering}, which move each source to another range.
 *   <li>{@code collect}: numbers a range's ids, and requests each of them from its range.
 *   <li>{@code index}: numbers the ids of a range, and answers the requests.
 *   <li>{@code resolve}: turns the answers into global indexes, and cuts the vertices into small
 *       slices.
 *   <li>{@code build}: encodes consecutive slices and their edges as one unit.
 * </ol>
 */
package io.stagger.worker.graphimport.phases;
