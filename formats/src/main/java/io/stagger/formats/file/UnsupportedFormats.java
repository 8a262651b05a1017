package io.stagger.formats.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.regex.Pattern;

/** Names the format of a binary file that no reader accepts. Only error messages depend on it. */
public final class UnsupportedFormats {
  private static final int HEAD_BYTES = 512;
  private static final String EXTRACT = "extract its files";
  private static final String RECOMPRESS = "decompress it, or recompress it with gzip or zstd";
  private static final String CONVERT = "convert it to Parquet, .npy or delimited text";

  /** {@code signature} matches the start of the content, or else the end of the name. */
  private record Format(String name, String signature, boolean isSuffix, String remedy) {}

  private static final List<Format> FORMATS =
      List.of(
          new Format(
              "a zip archive, such as .npz, .pt or .xlsx",
              "PK(\3\4|\5\6)",
              false,
              "extract its files, or " + CONVERT),
          new Format("a tar archive", ".{257}ustar", false, EXTRACT),
          new Format("a 7z archive", "7z\\xBC\\xAF", false, EXTRACT),
          new Format("a RAR archive", "Rar!\\x1A", false, EXTRACT),
          new Format("compressed with xz", "\\xFD7zXZ", false, RECOMPRESS),
          new Format("compressed with LZ4", "\\x04\"M\\x18", false, RECOMPRESS),
          new Format("compressed with LZO", "\\x89LZO", false, RECOMPRESS),
          new Format("in Snappy's framing format", "\\xFF.{3}sNaPpY", false, RECOMPRESS),
          new Format(
              "compressed twice", "\\x1F\\x8B\\x08|\\(\\xB5/\\xFD", false, "decompress it once"),
          new Format("in the ORC format", "ORC.{0,3}[\\x00-\\x08\\x0A]", false, CONVERT),
          new Format("in the Avro format", "Obj\1", false, CONVERT),
          new Format("in the HDF5 format", "\\x89HDF", false, CONVERT),
          new Format("a Hadoop SequenceFile", "SEQ[\4-\6]", false, CONVERT),
          new Format("a SQLite database", "SQLite format 3", false, CONVERT),
          new Format("a Python pickle", "\\x80[\2-\5]", false, CONVERT),
          new Format("in the safetensors format", ".{4}\\x00{4}\\{\"", false, CONVERT),
          new Format("in version 1 of Feather", "FEA1", false, CONVERT),
          new Format("in the GGUF format", "GGUF[\1-\3]", false, CONVERT),
          new Format("a MATLAB file", "MATLAB \\d", false, CONVERT),
          new Format("an R data file", "(RDX\\d\n)?X\n\\x00", false, CONVERT),
          new Format("compressed with LZ4", ".lz4", true, RECOMPRESS),
          new Format("compressed with LZMA", ".lzma", true, RECOMPRESS),
          new Format("in the TFRecord format", ".tfrecord", true, CONVERT),
          new Format(
              "in WebGraph's format",
              ".graph",
              true,
              "write its arcs as text with WebGraph's ArcListASCIIGraph"));

  private UnsupportedFormats() {}

  /** Throws if {@code file}, which is not text, has a known format. */
  public static void checkFormat(OpenSplit file) {
    ByteBuffer bytes = ByteBuffer.allocate(HEAD_BYTES);
    file.read(0, bytes);
    String head = ISO_8859_1.decode(bytes.flip()).toString();
    for (Format format : FORMATS) {
      if (format.isSuffix
          ? file.getContentName().endsWith(format.signature)
          : Pattern.compile(format.signature, Pattern.DOTALL).matcher(head).lookingAt()) {
        throw file.createError(
            "the file is %s, which is not supported; %s".formatted(format.name, format.remedy));
      }
    }
  }
}
