package io.stagger.worker.graphimport.ids;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stagger.api.graph.VertexIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdDictionaryTest {
  @ParameterizedTest
  @CsvSource({
    "0, 0, 3",
    "-5000, 5000, 20000",
    "-9000, -5000, 20000",
    "-9223372036854775807, 9223372036854775807, 1",
    "-9223372036854775807, 9223372036854775807, 20000",
    "0, 5000, 20000",
    "4294960000, 4294970000, 20000",
    "9223372036854770000, 9223372036854775807, 20000",
    "0, 4294967295, 20000",
    "0, 9223372036854775807, 1",
    "0, 9223372036854775807, 20000"
  })
  void indexesNumericIdsInAscendingOrder(long minId, long maxId, int count) {
    SplittableRandom random = new SplittableRandom(count);
    long[] uniform = random.longs(count, minId - 1, maxId).map(id -> id + 1).toArray();
    long[] skewed =
        LongStream.of(uniform).map(id -> minId + ((id - minId) >>> random.nextInt(63))).toArray();
    List<long[]> columns =
        List.of(new long[] {minId}, uniform, skewed, uniform, new long[] {maxId});
    IdDictionary dictionary = IdDictionary.create(false);
    List<int[]> indexes = new ArrayList<>();
    columns.forEach(column -> indexes.add(dictionary.addIds(new VertexIds.Numeric(column))));

    long[] sorted = ((VertexIds.Numeric) dictionary.sortIds()).values();

    assertThat(sorted)
        .isEqualTo(columns.stream().flatMapToLong(LongStream::of).sorted().distinct().toArray());
    for (int i = 0; i < columns.size(); i++) {
      assertThat(Arrays.stream(indexes.get(i)).mapToLong(index -> sorted[index]).toArray())
          .isEqualTo(columns.get(i));
    }
  }

  @Test
  void keepsTextIdsWithEqualHashCodesDistinct() {
    List<String> ids = findCollidingIds();
    IdDictionary dictionary = IdDictionary.create(true);
    int[] first = dictionary.addIds(createIds(ids.get(0)));
    int[] second = dictionary.addIds(createIds(ids.get(1)));

    VertexIds sorted = dictionary.sortIds();

    assertThat(List.of(sorted.formatId(first[0]), sorted.formatId(second[0]))).isEqualTo(ids);
  }

  @Test
  void sortsTextIdsWithSharedPrefixesAndZeroBytes() {
    SplittableRandom random = new SplittableRandom(2);
    List<String> ids = new ArrayList<>(List.of(""));
    while (ids.size() < 5000) {
      String suffix =
          Character.toString("\0ab".charAt(random.nextInt(3))).repeat(random.nextInt(7));
      ids.add(ids.get(random.nextInt(ids.size())) + suffix);
    }
    IdDictionary dictionary = IdDictionary.create(true);
    ids.forEach(id -> dictionary.addIds(createIds(id)));

    VertexIds sorted = dictionary.sortIds();

    assertThat(IntStream.range(0, sorted.getCount()).mapToObj(sorted::formatId).toList())
        .isEqualTo(ids.stream().distinct().sorted().toList());
  }

  private static VertexIds createIds(String id) {
    return new VertexIds.Text(id.getBytes(UTF_8), new int[] {0, id.length()});
  }

  private static List<String> findCollidingIds() {
    SplittableRandom random = new SplittableRandom(1);
    Map<Long, String> idsByHash = new HashMap<>();
    while (true) {
      String id = Long.toString(random.nextLong(), 36);
      CRC32C checksum = new CRC32C();
      checksum.update(id.getBytes(UTF_8));
      String other = idsByHash.put(checksum.getValue(), id);
      if (other != null) {
        return List.of(other, id);
      }
    }
  }
}
