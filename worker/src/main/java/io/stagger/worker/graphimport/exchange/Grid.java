package io.stagger.worker.graphimport.exchange;

import java.util.stream.IntStream;

/**
 * Two-hop routes: along the sender's row to a relay, then along the relay's column. Where the last
 * row has no member in a column, the row before it relays. One column means direct links.
 */
record Grid(int memberCount, int columnCount) {
  int getColumn(int member) {
    return member % columnCount;
  }

  int getRow(int member) {
    return member / columnCount;
  }

  int getRelay(int sender, int column) {
    int relay = getRow(sender) * columnCount + column;
    return relay < memberCount ? relay : relay - columnCount;
  }

  /** Returns the relay of {@code sender} for each column. */
  int[] listRelays(int sender) {
    return IntStream.range(0, columnCount).map(column -> getRelay(sender, column)).toArray();
  }

  /** Returns the members in the column of {@code member}, by row. */
  int[] listColumnMembers(int member) {
    return IntStream.iterate(getColumn(member), m -> m < memberCount, m -> m + columnCount)
        .toArray();
  }

  /** Returns the number of members that route through {@code relay}, itself included. */
  int countRowSenders(int relay) {
    int senderCount = 0;
    for (int sender = 0; sender < memberCount; sender++) {
      senderCount += getRelay(sender, getColumn(relay)) == relay ? 1 : 0;
    }
    return senderCount;
  }
}
