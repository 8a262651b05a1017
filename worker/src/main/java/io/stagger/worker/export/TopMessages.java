package io.stagger.worker.export;

import com.google.protobuf.ByteString;
import io.stagger.formats.output.TopRows;
import io.stagger.worker.export.proto.ExportMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Converts between {@link TopRows.Row}s and messages of {@code KIND_TOP_ROWS}. */
final class TopMessages {
  private static final int TARGET_MESSAGE_BYTES = 256 * 1024;

  private TopMessages() {}

  /** Returns no message for no rows. */
  static List<ExportMessage> encodeRows(List<TopRows.Row> rows, int collector) {
    List<ExportMessage> messages = new ArrayList<>();
    for (int index = 0; index < rows.size(); ) {
      ExportMessage.Builder message =
          ExportMessage.newBuilder()
              .setKind(ExportMessage.Kind.KIND_TOP_ROWS)
              .setCollector(collector);
      for (int byteCount = 0; byteCount < TARGET_MESSAGE_BYTES && index < rows.size(); index++) {
        TopRows.Row row = rows.get(index);
        message.addTopValues(row.value()).addTopLines(ByteString.copyFrom(row.line()));
        byteCount += Double.BYTES + row.line().length;
      }
      messages.add(message.build());
    }
    return messages;
  }

  static List<TopRows.Row> decodeRows(ExportMessage message) {
    return IntStream.range(0, message.getTopValuesCount())
        .mapToObj(index ->
            new TopRows.Row(message.getTopValues(index), message.getTopLines(index).toByteArray()))
        .toList();
  }
}
