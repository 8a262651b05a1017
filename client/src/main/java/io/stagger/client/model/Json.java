package io.stagger.client.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/** Converts records to and from JSON. Null fields are omitted; an absent list or map is empty. */
public final class Json {
  private static final JsonSetter.Value EMPTY_IF_ABSENT =
      JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY, Nulls.FAIL);
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .defaultPropertyInclusion(JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, null))
          .withConfigOverride(Map.class, type -> type.setSetterInfo(EMPTY_IF_ABSENT))
          .withConfigOverride(List.class, type -> type.setSetterInfo(EMPTY_IF_ABSENT))
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private Json() {}

  public static String format(Object document) {
    return formatWith(MAPPER.writer(), document);
  }

  public static String formatIndented(Object document) {
    return formatWith(MAPPER.writerWithDefaultPrettyPrinter(), document);
  }

  /** Parses a document and ignores unknown fields, which a later version may have added. */
  public static <T> T parse(byte[] json, Class<T> type) throws IOException {
    return MAPPER
        .readerFor(type)
        .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .readValue(json);
  }

  /** Parses a document that a user wrote, in which an unknown field is an error. */
  public static <T> T parseStrictly(byte[] json, Class<T> type) throws IOException {
    T document = MAPPER.readValue(json, type);
    if (document == null) {
      throw new IOException("expected a JSON object, but found null");
    }
    return document;
  }

  /** Builds the codecs of {@code types} ahead of their first use. */
  public static void preloadCodecs(Class<?>... types) {
    for (Class<?> type : types) {
      MAPPER.readerFor(type);
      MAPPER.writerFor(type);
    }
  }

  private static String formatWith(ObjectWriter writer, Object document) {
    try {
      return writer.writeValueAsString(document);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
