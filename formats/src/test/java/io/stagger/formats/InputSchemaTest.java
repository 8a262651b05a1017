package io.stagger.formats;

import static io.stagger.formats.TestFiles.createFile;
import static io.stagger.formats.TestFiles.readEdges;
import static io.stagger.formats.TestFiles.readPoints;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.formats.edge.EdgeColumns;
import io.stagger.formats.edge.EdgeReader;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.InputFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.aggregator.ArgumentsAccessor;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In each case, '~' ends a line and '&' starts the next file. */
class InputSchemaTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      value = {
        "EDGE => parent,child & parent,child~1,2 & parent,child => 1|2",
        "EDGE => parent,child & parent,child~a.io,b.io~b.io,c.io => a.io|b.io b.io|c.io => header=true",
        "EDGE => parent,child~1,2 & child,parent~4,3 => 1|2 3|4",
        "EDGE => src,dst~1,2 & target,source~4,3 => 1|2 3|4",
        "EDGE => # FromNodeId ToNodeId~1 2 & dst,src~4,3 => 1|2 3|4",
        "EDGE => # part 1~1 2 & # part 2~3 4 => 1|2 3|4",
        "EDGE => # payer payee~x y~y z & payee payer~x z => x|y y|z z|x",
        "EDGE => x,y\1y z~y z\1x => x,y|y z y z|x",
        "EDGE => src, dst~x, y~y, z => x|y y|z",
        "EDGE => src,dst~x , y ~y , z ~ => x|y y|z",
        "EDGE => src,dst~x ,y~ y,x => x |y  y|x => trim=false",
        "EDGE => src,dst~x ,y~ y,x => x|y y|x => trim=true",
        "EDGE => src,dst~x,y~y,x & src,dst~x ,y => x|y y|x x |y => trim=false",
        "EDGE => 2019\t2020~5\t6~6\t7 => 5|6 6|7 => header=true",
        "EDGE => 7 8~5 6~6 7 & 7 8~9 5 => 5|6 6|7 9|5 => header=true",
        "EDGE => 7 8~5 6 & 7 8~5 6 => 7|8 5|6 7|8 5|6",
        "EDGE => word,synonym~word,x & word,synonym~x,synonym => word|x x|synonym => header=true",
        "VERTEX_VALUE => article,2024~x,5~y,6 => x|5.0 y|6.0 => header=true",
        "POINT => 2019,2020~1.5,2.5 => [1.5, 2.5] => header=true",
        "POINT => .5,.5 & 9000000.1,.5~9000000.4,.6 => [0.5, 0.5] [9000000.0, 0.5] [9000000.0, 0.6] => allow-rounding=true",
        "POINT => x,n~.5,7~.5,9 & x,n~.5,3~.5,8~.5,1~.5,4 => [0.5] [0.5] [0.5] [0.5] [0.5] [0.5] => columns=x",
        "EDGE => linkTo,linkFrom~6,5 => 5|6",
        "EDGE => dstip,srcip~6,5 & targets,sources~7,6 => 5|6 6|7",
        "EDGE => node2,node1~6,5 => 5|6 => columns=node1,node2",
        "EDGE => node1,node2~5,6 & node2,node1~7,6 => 5|6 6|7",
        "EDGE => cited,citing~6,5 => 5|6 => columns=citing,cited",
        "WEIGHTED_EDGE => n,sender,receiver~2,5,6 => 5|6|2.0 => columns=2,3,1",
        "WEIGHTED_EDGE => u,v,w~5,6,2 & w,u,v~3,6,7 => 5|6|2.0 6|7|3.0",
        "WEIGHTED_EDGE => user_id,friend_id,n~5,6,2 => 5|6|2.0",
        "WEIGHTED_EDGE => sum(weight),u,v~2,5,6 => 5|6|2.0",
        "WEIGHTED_EDGE => w,u,v~2,5,6 => 5|6|2.0 => columns=u,v,w",
        "VERTEX_VALUE => index,id~0,8~1,9 => 8|1.0 9|1.0 => columns=id",
        "VERTEX_VALUE => 0\t1~12\t1~14\t1 => 0|1.0 12|1.0 14|1.0 => header=false",
        "EDGE => src,dst~x,\"a,\\\\b\" => x|a,\\b => quotes=backslash",
        "EDGE => end1,end2~5,6 => 5|6",
        "WEIGHTED_EDGE => edgeWeights,u,v~2,5,6 => 5|6|2.0",
        "EDGE => # Columns: target source~# ---~6 5 => 5|6",
        "EDGE => % dst src~6 5 => 5|6",
        "EDGE => payer,payee~-----,-----~x,y => x|y",
        "EDGE => sep=;~src;dst~x;y => x|y",
        "EDGE =>   src dst~0 x y~1 y z => x|y y|z",
        "EDGE => 3 4~1 2~2 3~3 1~1 3 => 1|2 2|3 3|1 1|3 => header=true",
        "EDGE => 1,2~x,y~y,z => x|y y|z => header=true",
        "EDGE => 0,link~x,y~y,z => x|y y|z => header=true",
        "EDGE => x,y|z~x,y|w => x,y|z x,y|w => delimiter=pipe",
        "EDGE => x,y~source,target~y,x => x|y source|target y|x => ids=string",
        "EDGE => src,dst~x,#N/A~y,x => x|#N/A y|x => ids=string",
        "EDGE => src,dst~x,<NA>~y,x => x|<NA> y|x => ids=string",
        "EDGE => src,dst~'x','y' => 'x'|'y' => ids=string",
        "EDGE => src\tdst~x\ty,z~y\tx,z => x|y,z y|x,z => ids=string",
        "EDGE => src,dst~x,y & a5b7 a.csv~c9d1 b.csv => x|y a5b7|a.csv c9d1|b.csv => ids=string",
        "EDGE => from,to~5,6~6,5~1e+05,5 => 5|6 6|5 100000|5 => ids=integer",
        "POINT => x,userid~5,70 => [5.0] => columns=x",
        "EDGE => dst,src~2,1 & 4,3 => 1|2 3|4",
        "EDGE => dst,src & 2,1~4,3 => 1|2 3|4 => column-names=dst,src",
        "EDGE => 2,1~4,3 & :END_ID,:START_ID => 1|2 3|4 => column-names=:END_ID,:START_ID",
        "EDGE => src,dst & 1,2~3,4 => 1|2 3|4",
        "EDGE => 1,2~2,3 & a,b~3,4 & b,a~6,5 => 1|2 2|3 3|4 5|6 => column-names=a,b",
        "EDGE => follower,followee~u,v & w,x~y,z => u|v w|x y|z => column-names=follower,followee",
        "EDGE => u,v~w,x & follower,followee~y,z => u|v w|x y|z => column-names=follower,followee",
        "EDGE => citing,cited~1,2 & Cited,Citing~4,3 => 1|2 3|4",
        "VERTEX => degree,id~100,11 => 11 => columns=id",
        "VERTEX_VALUE => clicks,page~15,12 => 12|15.0",
        "VERTEX_VALUE => article,boost~12,1.5 => 12|1.5",
        "VERTEX_VALUE => clicks,article~15,12 => 12|15.0 => columns=article,clicks",
        "VERTEX_VALUE => 15.0,12~20.0,14 => 12|15.0 14|20.0 => columns=2,1",
        "WEIGHTED_EDGE => boost,a,b~2.0,5,6 => 5|6|2.0 => columns=a,b,boost",
        "POINT => .5,1.5~2.5,3.5 & y,x~5.5,4.5 => [0.5, 1.5] [2.5, 3.5] [4.5, 5.5] => column-names=x,y",
        "EDGE => src,dst~x,y~y,z & src,dst~7,8 => x|y y|z 7|8",
        "EDGE => -5 3~3 -9223372036854775808~-1 -70 => -5|3 3|-9223372036854775808 -1|-70",
        "EDGE => 18446744073709551615 3~18446744073709551614 9223372036854775808 => 18446744073709551615|3 18446744073709551614|9223372036854775808",
        "EDGE => 18446744073709551616 3~3 4 => 18446744073709551616|3 3|4",
        "EDGE => x y~y z & Q42,a Q43~Q43 Q44,b => x|y y|z Q42,a|Q43 Q43|Q44,b",
        "EDGE => src,,dst~5,,6 => 5|6",
        "EDGE => x,y~\uFEFFy,z => x|y y|z",
        "EDGE => from to~to go~go from => from|to to|go go|from => header=false",
        "EDGE => 5\t6,7~6\t5,7 => 5|6,7 6|5,7 => ids=string",
        "EDGE => page,view_count~5,6 => 5|6 => columns=page,view_count",
        "POINT => 1,5,5~2,5,5~3,5,5~4,5,5~5,5,5~6,5,5~7,5,5~8,5,5 => [5.0] [5.0] [5.0] [5.0] [5.0] [5.0] [5.0] [5.0] => columns=2",
        "EDGE => 007,120~120,031 & 7,120 => 7|120 120|31 7|120 => ids=integer",
        "EDGE => 007,120~120,7 => 007|120 120|7 => ids=string",
        "EDGE => 007,120~120,031 & 120,1200 => 007|120 120|031 120|1200",
        "EDGE => 05 5~5 050 => 05|5 5|050",
        "EDGE => 5,6.0~6,7.0 => 5|6 6|7",
        "EDGE => (5,6)~(6,7) => 5|6 6|7",
        "EDGE => ('x', 'y,z')~(\"it's\", 'x') => x|y,z it's|x",
        "EDGE => 5 6 {}~6 7 {} => 5|6 6|7",
        "EDGE => % asym unweighted~% 2 3 3~5 6~6 7 => 5|6 6|7",
        "EDGE => %C3%A9 x~x y => %C3%A9|x x|y",
        "EDGE => # target source~6 5 => 5|6",
        "EDGE => Q42 Q517~Q3 Q99 => Q42|Q517 Q3|Q99",
        "EDGE => a.org b.com~c.com d.org => a.org|b.com c.com|d.org",
        "EDGE => \"from\" \"to\"~\"1\" \"x\" \"y\"~\"2\" \"y\" \"z\" => x|y y|z",
        "WEIGHTED_EDGE => %%MatrixMarket matrix coordinate real general~%note~7 7 1~5 6 0.5 => 5|6|0.5",
        "WEIGHTED_EDGE => weight,to,from~2,y,x => x|y|2.0",
        "EDGE => a,b~1,2 & c,d~3,4 => 1|2 3|4 => columns=1-2",
        "EDGE => a,b~1,2 & b,n,a~4,0,3 => 1|2 3|4 => columns=a,b",
        "EDGE => 0\t1~5\t6 & 0\t1~6\t7 => 5|6 6|7 => header=true",
        "EDGE => A17Z B23Y~5 6~6 7 => A17Z|B23Y 5|6 6|7 => header=false ids=string",
        "EDGE => src\tdst~x\t##y~##y\tz => x|##y ##y|z => comments=false",
        "EDGE => src\tdst~x\t#~#\tz => x|# #|z => comments=false",
        "EDGE => x\t\"y\"~y\tx => x|\"y\" y|x => quotes=none",
        "EDGE => x\t\"y\"_z~y\tx => x|\"y\"_z y|x => quotes=none",
        "EDGE => src,dst~x,\"a\\\"b\" => x|a\"b => quotes=backslash",
        "EDGE => src,dst~x,NULL~y,x~x,y => x|NULL y|x x|y => ids=string",
        "EDGE => 5 6~6 7~7.0 5 => 5|6 6|7 7|5 => ids=integer",
        "EDGE => % sym unweighted~5 6 => 5|6 => undirected=true",
        "VERTEX_VALUE => ,page~0,8~1,9 => 8|1.0 9|1.0 => columns=page",
        "POINT => x,y~1.5,2.5 & y,x~4.5,3.5 & x,y => [1.5, 2.5] [3.5, 4.5]",
        "POINT => \"x\" \"y\"~\"1\" 1.5 2.5 => [1.5, 2.5]",
        "POINT => # id x y~7 1.5 2.5 => 7[1.5, 2.5] => id-column=id",
        "POINT => id,0,1~-7,1.5,2.5 => -7[1.5, 2.5] => id-column=id",
        "POINT => x,url~1.5,http://a & url,x~http://b,2.5 => http://a[1.5] http://b[2.5] => id-column=url",
        "POINT => x,kind~.5,0~.5,1~.5,0~.5,1~.5,0~.5,1 => [0.5] [0.5] [0.5] [0.5] [0.5] [0.5] => columns=x",
        "POINT => 7046029254386353131,3~4658895280553007687,5 => [3.0] [5.0] => columns=2",
        "POINT => 5,3~7,5 & 8,2~16777217,4 => [5.0, 3.0] [7.0, 5.0] [8.0, 2.0] [1.6777216E7, 4.0] => allow-rounding=true",
        "POINT => 5,3~7,5 & 16777218,16777216.5 => [5.0, 3.0] [7.0, 5.0] [1.6777218E7, 1.6777216E7]",
        "POINT => .5,0.0~2.5,0.0 & .5,1700000020.5 => [0.5, 0.0] [2.5, 0.0] [0.5, 1.7E9] => allow-rounding=true",
        "POINT => .5~1e9 & 1700000020.5 => [0.5] [1.0E9] [1.7E9]",
        "POINT => 1700000001,3~1700000020,5 => [1.7E9, 3.0] [1.7E9, 5.0] => allow-rounding=true",
      })
  void readsTheRightRowsOrNamesAnOptionThatDoes(ArgumentsAccessor arguments) {
    String shape = arguments.getString(0);
    String text = arguments.getString(1);
    Map<String, String> options = new HashMap<>();
    for (String option :
        arguments.size() > 3 ? arguments.getString(3).split(" ", -1) : new String[0]) {
      String[] nameAndValue = option.split("=", 2);
      options.put(nameAndValue[0], nameAndValue[1]);
      assertThatThrownBy(() -> readRows(shape, text, Map.of(), 1000))
          .hasMessageContaining("--" + nameAndValue[0]);
    }
    for (int splitBytes : new int[] {3, 1000}) {
      assertThat(readRows(shape, text, options, splitBytes)).isEqualTo(arguments.getString(2));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      value = {
        "{\"a\":5,\"b\":6}~{\"a\":6,\"b\":7} => each line is a record",
        "Row(a=5, b=6)~Row(a=6, b=7) => each line is a record",
        "# payer payee~1 2 & # receiver sender~4 3 => the columns are [receiver, sender]",
        "# payer payee~1 2~2 3 & receiver,sender~4,3 => the columns are [receiver, sender]",
        "from,to~x,y~From,To~y,x => line 3: the row repeats the header",
        "# src dst~5 6~# dst src~7 6 => line 3: the comment changes the order",
        "From,To~4.00078E+12,4.00031E+12 => scientific notation drops some",
        "Report~5,6~6,7 => the first line, 'Report', has 1 column",
        "src,dst~x,5.0~y,6.0 => column 2 holds lists or literals",
        "src;dst~1\u202f200;1\u202f300 => must be an integer",
        "citing,cited~1,2 & cited,citer~4,3 => their order differs",
        "year,citing,cited~1999,1,2 => --columns SOURCE,TARGET",
        "% bip unweighted~1 1 => no square matrix",
        "%%MatrixMarket matrix coordinate pattern general~2 3 1~1 1 => no square matrix",
        "-1 5~5 18446744073709551615 => both negative ids and ids above",
      })
  void rejectsEdgesThatItWouldMisread(String text, String expectedMessage) {
    assertThatThrownBy(() -> readRows("EDGE", text, Map.of(), 1000))
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"07", "+7", "7.0", "00000000007", "-0", "-07"})
  void rejectsASecondSpellingFarBelowTheFirstRows(String id) {
    assertThatThrownBy(() ->
            readRows(
                "EDGE", "-5 7~".repeat(5000) + "-5 " + id, Map.of("max-bad-rows", "1"), 100_000))
        .hasMessageContaining("line 5001: column 2 is '%s', unlike the spelling", id);
  }

  @Test
  void rejectsVerticesWithoutTheLeadingZerosOfTheEdges() {
    InputSchema schema =
        EdgeReader.resolveSchema(
            createFiles("007,120~120,031"), RowShape.EDGE, null, ReadOptions.DEFAULT);
    ReadOptions options =
        ReadOptions.parseSideInput("vertices", Map.of(), Map.of())
            .withMainOptions(ReadOptions.DEFAULT.withSchema(schema));

    assertThatThrownBy(() -> readEdges(createFiles("031~120~7"), RowShape.VERTEX, options, 100))
        .hasMessageContaining("line 3: the id '7' may have lost its leading zeros");
  }

  @Test
  void skipsTheCountLineOfWordVectors() {
    String text = "2 3~the .5 1.5 2.5 ~of 3.5 4.5 5.5 ";
    assertThatThrownBy(() -> readRows("POINT", text, Map.of(), 100))
        .hasMessageContaining("--header true");
    assertThat(readRows("POINT", text, Map.of("header", "true", "id-column", "1"), 100))
        .isEqualTo("the[0.5, 1.5, 2.5] of[3.5, 4.5, 5.5]");
  }

  @ParameterizedTest
  @CsvSource({"id-column,1", "columns,2-3"})
  void rejectsACommentThatMayBeTheVectorOfAWord(String option, String value) {
    assertThatThrownBy(
            () -> readRows("POINT", "the .5 1.5~of 2.5 .5~# 3.5 4.5", Map.of(option, value), 100))
        .hasMessageContaining("--comments false");
  }

  @Test
  void suggestsADelimiterForVertexIdsWithSpaces() {
    String lines = "The Page 0~Title 1~Title 2";
    ReadOptions unstated = ReadOptions.parseSideInput("vertices", Map.of(), Map.of());
    assertThatThrownBy(() -> readEdges(createFiles(lines), RowShape.VERTEX, unstated, 100))
        .hasMessageContaining("--file-option vertices.delimiter=tab");
    ReadOptions stated = ReadOptions.parse(Map.of("delimiter", "tab", "header", "false"));
    assertThat(readEdges(createFiles(lines), RowShape.VERTEX, stated, 100))
        .containsExactly("The Page 0", "Title 1", "Title 2");
  }

  @Test
  void detectsTheHeaderOfASideInputDespiteTheMainOption() {
    ReadOptions options =
        ReadOptions.parseSideInput("vertices", Map.of(), Map.of("header", "true"));
    assertThat(readEdges(createFiles("7~8"), RowShape.VERTEX, options, 100))
        .containsExactly("7", "8");
    assertThat(readEdges(createFiles("id~x"), RowShape.VERTEX, options, 100)).containsExactly("x");
    assertThatThrownBy(() -> readEdges(createFiles("title~x"), RowShape.VERTEX, options, 100))
        .hasMessageContaining("--file-option vertices.header=true");
  }

  @ParameterizedTest
  @CsvSource({"src=7,false", "payer=7,false", "day=7,true", "lang=en,true"})
  void rejectsAPartitionColumnThatMayHoldIds(String directory, boolean isAccepted) {
    InputFile file = createFile("in/" + directory + "/part", "a,b\n5,6".getBytes(UTF_8));
    if (!isAccepted) {
      assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, Map.of(), 100))
          .hasMessageContainingAll("partition column", "--columns a,b");
    }
    assertThat(
            readEdges(file, RowShape.EDGE, isAccepted ? Map.of() : Map.of("columns", "a,b"), 100))
        .containsExactly("5|6");
  }

  @Test
  void rejectsTheHeaderOfAConcatenatedFile() {
    Map<String, String> options = Map.of("header", "true");
    assertThatThrownBy(() -> readRows("EDGE", "payer,payee~x,y~payee,payer~z,y", options, 100))
        .hasMessageContaining("line 3: the row repeats the header");
    assertThatThrownBy(() -> readRows("POINT", "0,1~.5,.5~0,1~1.5,.5", options, 100))
        .hasMessageContaining("line 3: the row repeats the header");
  }

  @Test
  void recognizesCountersAndLabelsWithoutNames() {
    String edges = IntStream.range(0, 20).mapToObj(row -> row + ",50,60~").collect(joining());
    assertThatThrownBy(() -> readRows("EDGE", edges, Map.of(), 1000))
        .hasMessageContaining("--columns SOURCE,TARGET");
    String points =
        IntStream.range(0, 20).mapToObj(row -> ".5 1.5 " + row % 3 + ".0e+00~").collect(joining());
    assertThatThrownBy(() -> readRows("POINT", points, Map.of(), 1000))
        .hasMessageContaining("--columns 1-2");
  }

  @Test
  void readsEveryIdOfAResultTable() {
    ReadOptions options =
        ReadOptions.parseSideInput("warm-start", ReadOptions.RESULT_TABLE_OPTIONS, Map.of());
    assertThat(readEdges(createFiles("x\t1~NULL\t2~"), RowShape.VERTEX_VALUE, options, 100))
        .containsExactly("x|1.0", "NULL|2.0");
  }

  @Test
  void rejectsAGraphThatIsSmallerThanItsMatrix() {
    InputFile file = createFile("%%MatrixMarket matrix coordinate pattern general\n7 7 2\n5 6\n");
    FileHead head = EdgeReader.readHead(file, RowShape.EDGE, ReadOptions.DEFAULT);

    head.checkDeclaredSize(7, false);
    head.checkDeclaredSize(3, true);
    assertThatThrownBy(() -> head.checkDeclaredSize(3, false)).hasMessageContaining("'seq 7'");
    assertThatThrownBy(() -> readEdges(file, RowShape.EDGE, Map.of(), 7))
        .hasMessageContaining("truncated");
  }

  @Test
  void suggestsTheColumnThatIsNamedLikeAnId() {
    assertThatThrownBy(() -> readRows("VERTEX", "degree,id~100,11", Map.of(), 100))
        .hasMessageEndingWith("--columns id");
  }

  @Test
  void suggestsNoPositionThatMayHoldARowIndex() {
    for (String text : List.of("0,35~1,36~4,59", ",count~35,4~36,2", ",degree~ann,4~bob,2")) {
      assertThatThrownBy(() -> readRows("VERTEX", text, Map.of(), 100))
          .hasMessageEndingWith("--columns ID");
    }
  }

  @Test
  void matchesTheNamesOfACommentWithAnotherDelimiter() {
    for (String names : List.of("y, x", "y; x", "['y', 'x']")) {
      assertThat(readRows("POINT", "# x, y~.5 1.5 & # " + names + "~3.5 2.5", Map.of(), 100))
          .isEqualTo("[0.5, 1.5] [2.5, 3.5]");
    }
  }

  @Test
  void rejectsVerticesWithAnotherFormThanTheStringIdsOfTheEdges() {
    InputSchema edges =
        EdgeReader.resolveSchema(
            createFiles("src,dst~a,b"), RowShape.EDGE, null, ReadOptions.DEFAULT);
    InputSchema vertices =
        EdgeReader.resolveSchema(
            createFiles("id~5~6"), RowShape.VERTEX, IdType.STRING, ReadOptions.DEFAULT);

    assertThatThrownBy(() -> EdgeColumns.checkVertexIds(vertices, edges, ReadOptions.DEFAULT))
        .hasMessageContaining("holds numbers, unlike");
    EdgeColumns.checkVertexIds(vertices, edges, ReadOptions.parse(Map.of("ids", "string")));
  }

  @Test
  void rejectsWideUniqueIntegersBesideRepeatedOnes() {
    StringBuilder points = new StringBuilder("member,card,age,visits");
    for (int row = 0; row < 32; row++) {
      points.append(
          "~%d,%d,%d,%d".formatted(row * 77 % 601, row * 91 % 701, 20 + row % 30, row % 5));
    }

    assertThatThrownBy(() -> readRows("POINT", points.toString(), Map.of(), 1000))
        .hasMessageContainingAll("'member'", "never repeat", "--columns age,visits");
  }

  @Test
  void rejectsAnIdThatBecameAFloat() {
    String rows =
        IntStream.range(0, 32)
            .mapToObj(row -> "~%d.0,0.%d".formatted(row * 77 % 601, row))
            .collect(joining());

    assertThatThrownBy(() -> readRows("POINT", "member,x" + rows, Map.of(), 1000))
        .hasMessageContainingAll("'member'", "never repeat");
  }

  @Test
  void keepsTheFirstRowIfTheStatedHeaderIsAComment() {
    assertThat(readRows("EDGE", "#dst,src~6,5", Map.of("header", "true"), 100)).isEqualTo("5|6");
  }

  @Test
  void ignoresTheLabelsBesideIntegerVertices() {
    assertThat(readRows("VERTEX", "0\tcom.a~1\tcom.b", Map.of("ids", "integer"), 100))
        .isEqualTo("0 1");
  }

  @Test
  void skipsBadRowsUpToTheLimit() {
    String edges = "src,dst,w~x,y,1~x,,1~y~y,z,-1~\"z,x,1~z,x,2";
    assertThat(readRows("WEIGHTED_EDGE", edges, Map.of("max-bad-rows", "4"), 7))
        .isEqualTo("x|y|1.0 z|x|2.0");
    assertThatThrownBy(() -> readRows("WEIGHTED_EDGE", edges, Map.of("max-bad-rows", "3"), 7))
        .hasMessageContainingAll("line 6", "--max-bad-rows 3");
    String points = "id,x~5,.5~6,nan~,1.5~8,2.5";
    assertThat(readRows("POINT", points, Map.of("max-bad-rows", "2", "id-column", "id"), 100))
        .isEqualTo("5[0.5] 8[2.5]");
    assertThatThrownBy(() -> readRows("POINT", points, Map.of("max-bad-rows", "2"), 100))
        .hasMessageContaining("needs --id-column");
  }

  private static String readRows(
      String shape, String text, Map<String, String> options, int splitBytes) {
    return String.join(
        " ",
        shape.equals("POINT")
            ? readPoints(createFiles(text), options, splitBytes)
            : readEdges(
                createFiles(text),
                RowShape.valueOf(shape),
                ReadOptions.parse(options),
                splitBytes));
  }

  private static List<InputFile> createFiles(String text) {
    String[] contents = text.replace('~', '\n').split(" & ", -1);
    return IntStream.range(0, contents.length)
        .mapToObj(index -> createFile("part-" + index, contents[index].getBytes(UTF_8)))
        .toList();
  }
}
