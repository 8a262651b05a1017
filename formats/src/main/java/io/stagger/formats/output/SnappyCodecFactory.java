package io.stagger.formats.output;

import io.airlift.compress.snappy.SnappyCompressor;
import java.io.IOException;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;

/**
 * Compresses the pages of one Parquet file in Java. The codec of parquet-java extracts a native
 * library into the temporary directory, where it outlives a worker that halts or is killed.
 */
final class SnappyCodecFactory
    implements CompressionCodecFactory, CompressionCodecFactory.BytesInputCompressor {
  private final SnappyCompressor compressor = new SnappyCompressor();

  @Override
  public BytesInputCompressor getCompressor(CompressionCodecName codecName) {
    return this;
  }

  @Override
  public BytesInputDecompressor getDecompressor(CompressionCodecName codecName) {
    throw new UnsupportedOperationException("a Parquet writer decompresses no page");
  }

  @Override
  public BytesInput compress(BytesInput bytes) throws IOException {
    byte[] page = bytes.toInputStream().readAllBytes();
    byte[] target = new byte[compressor.maxCompressedLength(page.length)];
    return BytesInput.from(
        target, 0, compressor.compress(page, 0, page.length, target, 0, target.length));
  }

  @Override
  public CompressionCodecName getCodecName() {
    return CompressionCodecName.SNAPPY;
  }

  @Override
  public void release() {}
}
