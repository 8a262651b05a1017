package io.stagger.formats.parquet;

import io.stagger.formats.Column;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type;

/**
 * A column as users name it: a field of the schema, or a field of a struct such as {@code
 * page.emb}.
 *
 * @param leaves its primitive columns
 */
record ParquetField(
    String name, Column.Kind kind, Column.Role role, List<ColumnDescriptor> leaves) {
  private static final List<String> SPARK_VECTOR_FIELDS =
      List.of("type", "size", "indices", "values");

  /** Returns the top-level fields in their stored order, and then the others. */
  static List<ParquetField> listFields(MessageType schema, PandasIndex index) {
    List<ParquetField> fields = new ArrayList<>();
    Iterator<ColumnDescriptor> leaves = schema.getColumns().iterator();
    for (Type type : schema.getFields()) {
      addField(type, type.getName(), index.getRole(type.getName()), leaves, fields);
    }
    fields.sort(Comparator.comparing(field -> field.role == Column.Role.NESTED));
    index
        .ranges()
        .keySet()
        .forEach(leaf ->
            fields.add(
                new ParquetField(
                    leaf.getPath()[0], Column.Kind.INTEGER, Column.Role.KEY, List.of(leaf))));
    return fields;
  }

  /**
   * Adds {@code type} and, if it is a struct, its fields. Returns its leaves, the next of {@code
   * allLeaves}.
   */
  private static List<ColumnDescriptor> addField(
      Type type,
      String name,
      Column.Role role,
      Iterator<ColumnDescriptor> allLeaves,
      List<ParquetField> fields) {
    List<Type> children = type.isPrimitive() ? List.of() : type.asGroupType().getFields();
    boolean isSparkVector =
        children.stream().map(Type::getName).toList().equals(SPARK_VECTOR_FIELDS);
    boolean isStruct =
        !isSparkVector
            && type.getLogicalTypeAnnotation() == null
            && !type.isRepetition(Type.Repetition.REPEATED);
    List<ColumnDescriptor> leaves =
        new ArrayList<>(type.isPrimitive() ? List.of(allLeaves.next()) : List.of());
    for (Type child : children) {
      leaves.addAll(
          addField(
              child,
              name + "." + child.getName(),
              Column.Role.NESTED,
              allLeaves,
              isStruct ? fields : new ArrayList<>()));
    }
    Column.Kind kind =
        leaves.size() == 1
            ? ParquetColumn.classifyType(leaves.getFirst().getPrimitiveType())
            : Column.Kind.OTHER;
    int listDepth = leaves.isEmpty() ? 0 : leaves.getLast().getMaxRepetitionLevel();
    if (listDepth > 0) {
      kind =
          listDepth == 1 && (isSparkVector || kind.isNumeric())
              ? Column.Kind.VECTOR
              : Column.Kind.OTHER;
    }
    fields.add(new ParquetField(name, kind, role, leaves));
    return leaves;
  }

  String describeType() {
    if (leaves.size() != 1) {
      return "struct or map";
    }
    PrimitiveType type = leaves.getFirst().getPrimitiveType();
    return "list of ".repeat(leaves.getFirst().getMaxRepetitionLevel())
        + Objects.requireNonNullElse(type.getLogicalTypeAnnotation(), type.getPrimitiveTypeName());
  }
}
