package io.stagger.worker.input;

import io.stagger.api.StaggerException;
import io.stagger.formats.Column;
import io.stagger.formats.ColumnSelection;
import io.stagger.formats.Delimiter;
import io.stagger.formats.FileHead;
import io.stagger.formats.IdType;
import io.stagger.formats.InputSchema;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.EdgeColumns;
import io.stagger.formats.edge.EdgeReader;
import io.stagger.formats.edge.RowShape;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.point.PointColumns;
import io.stagger.formats.point.PointReader;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.worker.dataset.StoredGraphMetadata;
import io.stagger.worker.input.proto.ListedColumn;
import io.stagger.worker.input.proto.ListedHead;
import io.stagger.worker.input.proto.ListedInput;
import io.stagger.worker.input.proto.Listing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * How a stage reads one of its inputs. Each host describes its first file with rows in its listing,
 * and every worker resolves the same schema from the first of those files.
 *
 * @param name {@code input}, or the name of a side input
 * @param shape null for points
 */
record InputFormat(String name, @Nullable RowShape shape, ReadOptions options) {
  /**
   * Returns the format of the input at {@code index}: the main input and the vertex list, or else
   * vertex values in name order.
   */
  static InputFormat of(StageAssignment assignment, int index, InputSpec spec, ListedInput input) {
    JobSpec job = assignment.getSpec();
    Map<String, String> values =
        new HashMap<>(input.getIsJobOutput() ? ReadOptions.RESULT_TABLE_OPTIONS : Map.of());
    values.putAll(spec.getOptionsMap());
    boolean isJoin = assignment.getKind() == StageKind.STAGE_KIND_JOIN;
    if (isJoin || index > 0) {
      boolean isVertexList = !isJoin && index == 1 && job.hasVertexList();
      String name =
          isJoin
              ? List.copyOf(new TreeSet<>(job.getVertexValuesMap().keySet())).get(index)
              : isVertexList ? "vertices" : InputListing.WARM_START;
      return new InputFormat(
          name,
          isVertexList ? RowShape.VERTEX : RowShape.VERTEX_VALUE,
          ReadOptions.parseSideInput(name, values, job.getInput().getOptionsMap()));
    }
    ReadOptions options = ReadOptions.parse(values);
    RowShape shape = options.weighted() ? RowShape.WEIGHTED_EDGE : RowShape.EDGE;
    return new InputFormat(
        "input", job.getDatasetKind() == DatasetKind.DATASET_KIND_POINTS ? null : shape, options);
  }

  /** Returns the format of each input, with its schema. Side inputs have the ids of the graph. */
  static List<InputFormat> resolveFormats(
      StageAssignment assignment, List<InputSpec> specs, Listing listing) {
    IdType idType = null;
    if (assignment.getKind() == StageKind.STAGE_KIND_JOIN) {
      idType =
          StoredGraphMetadata.decode(assignment.getSource().getMetadata().asReadOnlyByteBuffer())
                  .textIds()
              ? IdType.STRING
              : IdType.INTEGER;
    }
    List<InputFormat> formats = new ArrayList<>();
    for (int index = 0; index < specs.size(); index++) {
      InputFormat format = of(assignment, index, specs.get(index), listing.getInputs(index));
      FileHead head = decodeHead(listing.getInputs(index));
      InputSchema schema =
          format.shape == null
              ? PointColumns.resolveSchema(head, format.options)
              : EdgeColumns.resolveSchema(
                  head,
                  format.shape,
                  idType == null ? format.options.idType() : idType,
                  format.options);
      idType = schema.idType();
      ReadOptions options = format.options.withSchema(schema);
      if (index > 0 && assignment.getKind() != StageKind.STAGE_KIND_JOIN) {
        options = options.withMainOptions(formats.getFirst().options);
      }
      if (format.shape == RowShape.VERTEX) {
        EdgeColumns.checkVertexIds(schema, formats.getFirst().getSchema(), options);
      }
      formats.add(new InputFormat(format.name, format.shape, options));
    }
    return formats;
  }

  InputSchema getSchema() {
    return Objects.requireNonNull(options.schema());
  }

  FileHead readHead(InputFile file) {
    return shape == null
        ? PointReader.readHead(file, options)
        : EdgeReader.readHead(file, shape, options);
  }

  /** Returns the fraction of {@code file} that the job reads, or 0 if it is unknown. */
  double estimateSelectedFraction(InputFile file, FileHead head) {
    // Binary points have a row count, which gives their exact size.
    if (options.columns().isEmpty()
        || head.isEmpty()
        || (shape == null && head.delimiter() == null)) {
      return 0;
    }
    List<Integer> selection;
    try {
      selection = ColumnSelection.resolveIndexes("--columns", options.columns(), head);
    } catch (StaggerException e) {
      // Another host's file may have the header. Otherwise resolveFormats reports this error.
      return 0;
    }
    return EdgeReader.estimateSelectedFraction(file, shape, selection, options);
  }

  static ListedHead encodeHead(FileHead head) {
    ListedHead.Builder encoded =
        ListedHead.newBuilder()
            .setFileName(head.fileName())
            .setEvidence(head.evidence().name())
            .setHeader(head.header().name())
            .addAllRowHashes(head.rowHashes())
            .addAllDeclaredSize(head.declaredSize());
    if (head.delimiter() != null) {
      encoded.setDelimiter(head.delimiter().name());
    }
    for (Column column : head.columns()) {
      encoded.addColumns(
          ListedColumn.newBuilder()
              .setName(column.name())
              .setKind(column.kind().name())
              .setRole(column.role().name())
              .setSpread(column.spread())
              .setRoundingError(column.roundingError())
              .setPaddedLength(column.paddedLength())
              .setIsUnique(column.isUnique()));
    }
    return encoded.build();
  }

  static FileHead decodeHead(ListedInput input) {
    ListedHead head = input.getHead();
    if (!input.hasHead()) {
      return FileHead.EMPTY;
    }
    return new FileHead(
        head.getFileName(),
        FileHead.Evidence.valueOf(head.getEvidence()),
        FileHead.Header.valueOf(head.getHeader()),
        head.getColumnsList().stream()
            .map(column ->
                new Column(
                    column.getName(),
                    Column.Kind.valueOf(column.getKind()),
                    Column.Role.valueOf(column.getRole()),
                    column.getSpread(),
                    column.getRoundingError(),
                    column.getPaddedLength(),
                    column.getIsUnique()))
            .toList(),
        head.getDelimiter().isEmpty() ? null : Delimiter.valueOf(head.getDelimiter()),
        head.getRowHashesList(),
        head.getDeclaredSizeList());
  }
}
