package io.stagger.worker.fixedpoint.kernel;

import java.util.Arrays;

/**
 * What a sparse round of a partition computes: its hot bands, and every band that reads them.
 *
 * @param localReaders the other local bands that have a source in {@code bands}
 * @param remoteReaders the output bands that have a source in {@code bands}
 */
record HotRegion(BandSet bands, BandSet localReaders, BandSet remoteReaders) {
  /** Scans all edges, unless {@code hot} is empty. */
  static HotRegion findReaders(BandSet hot, BandSet allLocal, BandSet allRemote) {
    boolean anyHot = hot.bands().length > 0;
    byte[] marks = new byte[2 * Integer.highestOneBit(hot.matrix().paddingSource)];
    hot.forEachRow(row -> marks[row] = 1);
    return new HotRegion(
        hot,
        allLocal.filterBands(band ->
            anyHot
                && allLocal.matrix().hasMarkedSource(band, marks)
                && Arrays.binarySearch(hot.bands(), band) < 0),
        allRemote.filterBands(band -> anyHot && allRemote.matrix().hasMarkedSource(band, marks)));
  }
}
