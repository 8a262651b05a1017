package io.stagger.formats.npy;

import io.stagger.api.result.ElementType;
import io.stagger.api.result.ResultValues;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.file.OpenSplit;
import io.stagger.formats.location.FileAccess;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;

/** A whole row-major array of less than 2 GiB in its own element type, such as a job's result. */
public record NpyArray(long[] shape, ResultValues values) {
  public static NpyArray read(Path path) throws IOException {
    InputFile file =
        FileAccess.createUnrestricted().listFiles(path.toRealPath().toString()).getFirst();
    try (OpenSplit content = OpenSplit.openReader(FileSplit.of(file), split -> split)) {
      NpyHeader header = NpyHeader.read(content);
      for (ElementType type : ElementType.values()) {
        if (NpyHeader.getTypeCode(type).equals(header.typeCode())
            && header.byteOrder().equals(ByteOrder.LITTLE_ENDIAN)
            && !header.isFortranOrder()
            && !content.isCompressed()) {
          byte[] bytes = new byte[Math.toIntExact(file.size() - header.dataStart())];
          content.read(header.dataStart(), ByteBuffer.wrap(bytes));
          return new NpyArray(header.shape(), new ResultValues(type, MemorySegment.ofArray(bytes)));
        }
      }
      throw content.createError(
          "expected an uncompressed, little-endian, row-major array of 32-bit or 64-bit elements");
    }
  }

  public void write(Path path) throws IOException {
    try (OutputStream output = Files.newOutputStream(path)) {
      output.write(NpyHeader.encode(values.type(), shape));
      output.write(values.content().toArray(ValueLayout.JAVA_BYTE));
    }
  }
}
