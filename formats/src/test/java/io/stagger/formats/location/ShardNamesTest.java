package io.stagger.formats.location;

import static io.stagger.formats.location.ShardNames.describeMissingShards;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardNamesTest {
  @ParameterizedTest
  @CsvSource({
    "/in, /in/part-00000-of-00002.csv /in/other.csv",
    "/in, /in/edges-000000000001.csv.gz",
    "/in, /in/a-01-of-02-9f.csv",
    "/in, /in/a-0-of-2",
    "/in, /in/a-2-of-2",
    "s3://b/in/, s3://b/in/day=1/0-of-2 s3://b/in/day=1/1-of-2 s3://b/in/day=2/1-of-2"
  })
  void refusesADirectoryThatLacksAStatedShard(String location, String names) {
    assertThat(describeMissingShards(location, List.of(names.split(" ", -1))).orElseThrow())
        .contains("state 2 shards, but only 1 exist");
  }

  @ParameterizedTest
  @CsvSource({
    "/in, /in/train-00001-of-00002-9f.parquet /in/train-00002-of-00002-c4.parquet",
    "/in, /in/part-00000 /in/part-00007",
    "/in, /in/000000000000.csv /in/000000000001.csv",
    "/run-1-of-3, /run-1-of-3/edges.csv",
    "/in/*, /in/part-0-of-2",
    "/in/part-0-of-2, /in/part-0-of-2"
  })
  void acceptsCompleteUncountedAndSelectedShards(String location, String names) {
    assertThat(describeMissingShards(location, List.of(names.split(" ", -1)))).isEmpty();
  }
}
