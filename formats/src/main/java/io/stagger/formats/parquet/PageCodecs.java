package io.stagger.formats.parquet;

import com.github.luben.zstd.Zstd;
import io.airlift.compress.lz4.Lz4Decompressor;
import io.airlift.compress.snappy.SnappyDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.format.CompressionCodec;

/** Decompresses pages. The codecs of parquet-java need Hadoop for gzip. */
@SuppressWarnings("ByteBufferBackingArray") // ChunkPages wraps each page in a buffer.
final class PageCodecs {
  private PageCodecs() {}

  /** Fills the remaining bytes of {@code target} from those of {@code page}. Both wrap an array. */
  static void decompressPage(CompressionCodec codec, ByteBuffer page, ByteBuffer target)
      throws IOException {
    int start = page.position();
    int length = page.remaining();
    int offset = target.position();
    int size = target.remaining();
    long actualSize =
        size == 0
            ? 0
            : switch (codec) {
              case SNAPPY ->
                  new SnappyDecompressor()
                      .decompress(page.array(), start, length, target.array(), offset, size);
              case LZ4_RAW ->
                  new Lz4Decompressor()
                      .decompress(page.array(), start, length, target.array(), offset, size);
              case ZSTD ->
                  Zstd.decompressByteArray(
                      target.array(), offset, size, page.array(), start, length);
              case GZIP ->
                  inflatePage(new ByteArrayInputStream(page.array(), start, length), target);
              default ->
                  throw new IOException(
                      "the codec is %s, but must be SNAPPY, ZSTD, GZIP or LZ4_RAW"
                          .formatted(codec));
            };
    if (actualSize != size) {
      throw new IOException("a page has %d bytes, not %d".formatted(actualSize, size));
    }
  }

  private static long inflatePage(InputStream page, ByteBuffer target) throws IOException {
    try (InputStream stream = new GZIPInputStream(page, 64 * 1024)) {
      // Reading past the content makes the stream verify its checksum.
      return stream.readNBytes(target.array(), target.position(), target.remaining())
          + stream.skip(1);
    }
  }
}
