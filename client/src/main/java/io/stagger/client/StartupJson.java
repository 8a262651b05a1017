package io.stagger.client;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.jr.ob.JSON;
import com.fasterxml.jackson.jr.ob.JacksonJrExtension;
import com.fasterxml.jackson.jr.ob.api.ExtensionContext;
import com.fasterxml.jackson.jr.ob.api.ReaderWriterModifier;
import com.fasterxml.jackson.jr.ob.api.ValueWriter;
import com.fasterxml.jackson.jr.ob.impl.JSONWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Converts the documents that precede a job's start. In a new JVM, {@link
 * io.stagger.client.model.Json} takes a tenth of a second longer; see journal/client-start.md.
 */
final class StartupJson {
  /** The API names the enum constants of requests in lower case. */
  private static final class EnumWriter extends ReaderWriterModifier implements ValueWriter {
    @Override
    public @Nullable ValueWriter overrideStandardValueWriter(
        JSONWriter writer, Class<?> type, int typeId) {
      return type.isEnum() ? this : null;
    }

    @Override
    public void writeValue(JSONWriter writer, JsonGenerator generator, Object value)
        throws IOException {
      generator.writeString(value.toString().toLowerCase(Locale.ROOT));
    }

    @Override
    public Class<?> valueType() {
      return Enum.class;
    }
  }

  private static final JSON CODEC =
      JSON.builder()
          .register(
              new JacksonJrExtension() {
                @Override
                protected void register(ExtensionContext context) {
                  context.insertModifier(new EnumWriter());
                }
              })
          .build();

  private StartupJson() {}

  static byte[] formatRequest(Object request) {
    try {
      return CODEC.asBytes(request);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Parses a record that has no annotations, and ignores unknown fields. */
  static <T> T parseRecord(byte[] json, Class<T> type) throws IOException {
    T document = CODEC.beanFrom(type, json);
    if (document == null) {
      throw new IOException("expected a JSON object, but found null");
    }
    return document;
  }
}
