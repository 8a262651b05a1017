package io.stagger.generator.graph;

import java.util.HexFormat;

/** Converts between vertex numbers, which are in crawl order, and the ids in a shape's files. */
record VertexIds(GraphShape shape, long key) {
  private static final int HASHED_BIT_COUNT = 63;
  private static final int HOST_BIT_COUNT = 32;
  private static final int PAGE_BIT_COUNT = 48;
  private static final String URL_SUFFIX = ".html";

  long encodeInteger(long vertex) {
    return shape == GraphShape.HASHED ? Hashing.permuteBits(vertex, HASHED_BIT_COUNT, key) : vertex;
  }

  /** Returns a negative value if {@code id} is negative. */
  long decodeInteger(long id) {
    return shape == GraphShape.HASHED && id >= 0
        ? Hashing.restoreBits(id, HASHED_BIT_COUNT, key)
        : id;
  }

  StringBuilder appendUrl(StringBuilder text, long host, long vertex) {
    return text.append("https://www.")
        .append(Long.toHexString(Hashing.permuteBits(host, HOST_BIT_COUNT, key)))
        .append(".example/pages/")
        .append(Long.toHexString(Hashing.permuteBits(vertex, PAGE_BIT_COUNT, key)))
        .append(URL_SUFFIX);
  }

  /** Returns the only vertex that may have {@code url}, or -1. Reads only the last path segment. */
  long decodeUrl(String url) {
    int start = url.lastIndexOf('/') + 1;
    int end = url.length() - URL_SUFFIX.length();
    if (end <= start || end - start > PAGE_BIT_COUNT / 4) {
      return -1;
    }
    try {
      return Hashing.restoreBits(
          HexFormat.fromHexDigitsToLong(url, start, end), PAGE_BIT_COUNT, key);
    } catch (NumberFormatException _) {
      return -1;
    }
  }
}
