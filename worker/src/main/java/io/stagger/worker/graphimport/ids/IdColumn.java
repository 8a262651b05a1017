package io.stagger.worker.graphimport.ids;

/**
 * 64-bit ids in two halves. Indexing overwrites the low halves with the indexes.
 *
 * @param highHalves empty if all high halves are zero
 */
record IdColumn(int[] lowHalves, int[] highHalves) {
  long getId(int index) {
    long highHalf = highHalves.length == 0 ? 0 : highHalves[index];
    return (highHalf << Integer.SIZE) | (lowHalves[index] & 0xFFFF_FFFFL);
  }
}
