package io.stagger.generator;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.apache.commons.compress.compressors.gzip.GzipCompressorOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipParameters;

/**
 * The compression of part files. Each chunk is one zstd frame or gzip member, so chunks are
 * compressed in parallel, and a standard decoder reads the file as one stream.
 */
public enum PartCompression {
  NONE(""),
  ZSTD(".zst"),
  GZIP(".gz");

  private static final int LEVEL = 1;

  private final String suffix;

  PartCompression(String suffix) {
    this.suffix = suffix;
  }

  /** Returns files that decompress to the bytes of {@code parts}. */
  public PartFiles compressParts(PartFiles parts) {
    return new PartFiles(
        parts.extension() + suffix,
        parts.rowCount(),
        parts.chunkRowCount(),
        rowCount -> compressBytes(parts.headerEncoder().apply(rowCount)),
        (firstRow, endRow) -> compressBytes(parts.chunkEncoder().encodeRows(firstRow, endRow)));
  }

  private byte[] compressBytes(byte[] bytes) {
    return switch (this) {
      case NONE -> bytes;
      case ZSTD -> Zstd.compress(bytes, LEVEL);
      case GZIP -> createGzipMember(bytes);
    };
  }

  private static byte[] createGzipMember(byte[] bytes) {
    var parameters = new GzipParameters();
    parameters.setCompressionLevel(LEVEL);
    parameters.setBufferSize(1 << 16);
    var member = new ByteArrayOutputStream();
    try (OutputStream output = new GzipCompressorOutputStream(member, parameters)) {
      output.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return member.toByteArray();
  }
}
