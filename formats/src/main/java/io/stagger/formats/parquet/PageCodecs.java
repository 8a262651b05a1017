package io.stagger.formats.parquet;

import com.github.luben.zstd.Zstd;
import io.airlift.compress.lz4.Lz4Decompressor;
import io.airlift.compress.snappy.SnappyDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;

/** Decompresses pages. The codecs of parquet-java need Hadoop for gzip. */
final class PageCodecs {
  private PageCodecs() {}

  /** Returns the {@code size} bytes that {@code page} holds from {@code start} on. */
  static byte[] decompressPage(CompressionCodecName codec, byte[] page, int start, int size)
      throws IOException {
    byte[] bytes = new byte[size];
    int length = page.length - start;
    long actualSize =
        size == 0
            ? 0
            : switch (codec) {
              case SNAPPY ->
                  new SnappyDecompressor().decompress(page, start, length, bytes, 0, size);
              case LZ4_RAW -> new Lz4Decompressor().decompress(page, start, length, bytes, 0, size);
              case ZSTD -> Zstd.decompressByteArray(bytes, 0, size, page, start, length);
              case GZIP -> inflatePage(new ByteArrayInputStream(page, start, length), bytes);
              default ->
                  throw new IOException(
                      "the codec is %s, but must be SNAPPY, ZSTD, GZIP or LZ4_RAW"
                          .formatted(codec));
            };
    if (actualSize != size) {
      throw new IOException("a page has %d bytes, not %d".formatted(actualSize, size));
    }
    return bytes;
  }

  private static long inflatePage(InputStream page, byte[] target) throws IOException {
    try (InputStream stream = new GZIPInputStream(page, 64 * 1024)) {
      // Reading past the content makes the stream verify its checksum.
      return stream.readNBytes(target, 0, target.length) + stream.skip(1);
    }
  }
}
