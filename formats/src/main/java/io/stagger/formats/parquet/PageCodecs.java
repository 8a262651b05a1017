package io.stagger.formats.parquet;

import com.github.luben.zstd.Zstd;
import io.airlift.compress.Decompressor;
import io.airlift.compress.lz4.Lz4Decompressor;
import io.airlift.compress.snappy.SnappyDecompressor;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;

/** Decompresses pages. The default factory of parquet-java needs Hadoop for gzip. */
final class PageCodecs implements CompressionCodecFactory {
  @Override
  public BytesInputCompressor getCompressor(CompressionCodecName codec) {
    throw new UnsupportedOperationException("PageCodecs only decompresses");
  }

  @Override
  public BytesInputDecompressor getDecompressor(CompressionCodecName codec) {
    return new PageDecompressor(codec);
  }

  @Override
  public void release() {}

  private record PageDecompressor(CompressionCodecName codec) implements BytesInputDecompressor {
    @Override
    public BytesInput decompress(BytesInput page, int decompressedSize) throws IOException {
      if (codec == CompressionCodecName.UNCOMPRESSED) {
        return page;
      }
      byte[] bytes = decompressedSize == 0 ? new byte[0] : decompressPage(page, decompressedSize);
      if (bytes.length != decompressedSize) {
        throw new IOException(
            "a page has %d bytes, not %d".formatted(bytes.length, decompressedSize));
      }
      return BytesInput.from(bytes);
    }

    @Override
    public void decompress(
        ByteBuffer input, int compressedSize, ByteBuffer output, int decompressedSize)
        throws IOException {
      BytesInput page = BytesInput.from(input.slice(input.position(), compressedSize));
      output.put(decompress(page, decompressedSize).toInputStream().readAllBytes());
    }

    private byte[] decompressPage(BytesInput page, int size) throws IOException {
      if (codec == CompressionCodecName.GZIP) {
        try (InputStream stream = new GZIPInputStream(page.toInputStream(), 64 * 1024)) {
          // Reading past the content makes the stream verify its checksum.
          return stream.readNBytes(size + 1);
        }
      }
      byte[] compressed = new byte[Math.toIntExact(page.size())];
      page.toInputStream().readNBytes(compressed, 0, compressed.length);
      return switch (codec) {
        case SNAPPY -> decompressBlock(new SnappyDecompressor(), compressed, size);
        case LZ4_RAW -> decompressBlock(new Lz4Decompressor(), compressed, size);
        case ZSTD -> Zstd.decompress(compressed, size);
        default ->
            throw new IOException(
                "the codec is %s, but must be SNAPPY, ZSTD, GZIP or LZ4_RAW".formatted(codec));
      };
    }

    private static byte[] decompressBlock(Decompressor decompressor, byte[] compressed, int size) {
      byte[] bytes = new byte[size];
      int length = decompressor.decompress(compressed, 0, compressed.length, bytes, 0, size);
      return length == size ? bytes : Arrays.copyOf(bytes, length);
    }

    @Override
    public void release() {}
  }
}
