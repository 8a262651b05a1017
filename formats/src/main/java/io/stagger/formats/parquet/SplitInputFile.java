package io.stagger.formats.parquet;

import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.file.SourceInputStream;
import org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.parquet.io.InputFile;
import org.apache.parquet.io.SeekableInputStream;

/** Presents an open file to parquet-java. */
record SplitInputFile(OpenSplit split) implements InputFile {
  @Override
  public long getLength() {
    return split.getStoredSize();
  }

  @Override
  public SeekableInputStream newStream() {
    SourceInputStream stream = new SourceInputStream(split);
    return new DelegatingSeekableInputStream(stream) {
      @Override
      public long getPos() {
        return stream.getPosition();
      }

      @Override
      public void seek(long position) {
        stream.setPosition(position);
      }
    };
  }

  @Override
  public String toString() {
    return split.getName();
  }
}
