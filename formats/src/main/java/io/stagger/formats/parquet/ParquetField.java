package io.stagger.formats.parquet;

import io.stagger.formats.Column;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;

/**
 * A column as users name it: a field of the schema, or a field of a struct such as {@code
 * page.emb}.
 *
 * @param leaves its primitive columns
 * @param structFields its fields, if it is a struct
 */
record ParquetField(
    String name,
    Column.Kind kind,
    Column.Role role,
    List<ParquetLeaf> leaves,
    List<ParquetField> structFields) {
  private static final List<String> SPARK_VECTOR_FIELDS =
      List.of("type", "size", "indices", "values");

  /** Returns the top-level fields in their stored order, and then the others. */
  static List<ParquetField> listFields(List<SchemaElement> schema, PandasIndex index) {
    List<ParquetField> fields = new ArrayList<>();
    Iterator<SchemaElement> elements = schema.iterator();
    List<ParquetLeaf> allLeaves = new ArrayList<>();
    for (int count = elements.next().getNum_children(); count > 0; count--) {
      ParquetField field = readField(elements, "", 0, 0, allLeaves);
      fields.add(
          new ParquetField(
              field.name, field.kind, index.getRole(field.name), field.leaves, field.structFields));
    }
    PandasIndex.Range range = index.range();
    if (range != null && fields.stream().noneMatch(field -> field.name.equals(range.name()))) {
      fields.add(
          new ParquetField(
              range.name(),
              Column.Kind.INTEGER,
              Column.Role.KEY,
              List.of(range.createLeaf()),
              List.of()));
    }
    for (int position = 0; position < fields.size(); position++) {
      fields.addAll(fields.get(position).structFields);
    }
    return fields;
  }

  /**
   * Reads one subtree of {@code elements}, whose parent has the given levels, and appends its
   * leaves to {@code allLeaves}.
   */
  private static ParquetField readField(
      Iterator<SchemaElement> elements,
      String namePrefix,
      int repetitionLevel,
      int definitionLevel,
      List<ParquetLeaf> allLeaves) {
    SchemaElement element = elements.next();
    String name = namePrefix + element.getName();
    repetitionLevel += element.getRepetition_type() == FieldRepetitionType.REPEATED ? 1 : 0;
    definitionLevel += element.getRepetition_type() == FieldRepetitionType.REQUIRED ? 0 : 1;
    int firstLeaf = allLeaves.size();
    if (element.getNum_children() == 0 && element.isSetType()) {
      allLeaves.add(new ParquetLeaf(firstLeaf, element, repetitionLevel, definitionLevel));
    }
    List<ParquetField> children = new ArrayList<>();
    List<String> childNames = new ArrayList<>();
    while (children.size() < element.getNum_children()) {
      children.add(readField(elements, name + ".", repetitionLevel, definitionLevel, allLeaves));
      childNames.add(children.getLast().name.substring(name.length() + 1));
    }
    List<ParquetLeaf> leaves = List.copyOf(allLeaves.subList(firstLeaf, allLeaves.size()));
    boolean isSparkVector = childNames.equals(SPARK_VECTOR_FIELDS);
    Column.Kind kind = leaves.size() == 1 ? leaves.getFirst().getKind() : Column.Kind.OTHER;
    int listDepth = leaves.isEmpty() ? 0 : leaves.getLast().maxRepetitionLevel();
    if (listDepth == 1 && kind == Column.Kind.TEXT) {
      kind = Column.Kind.TEXT_LIST;
    } else if (listDepth > 0) {
      kind =
          listDepth == 1 && (isSparkVector || kind.isNumeric() || kind == Column.Kind.EMPTY)
              ? Column.Kind.VECTOR
              : Column.Kind.OTHER;
    }
    boolean isStruct =
        !isSparkVector
            && repetitionLevel == 0
            && !element.isSetLogicalType()
            && !element.isSetConverted_type();
    return new ParquetField(
        name, kind, Column.Role.OPTIONAL, leaves, isStruct ? children : List.of());
  }

  String describeType() {
    return leaves.size() == 1
        ? "list of ".repeat(leaves.getFirst().maxRepetitionLevel())
            + leaves.getFirst().getTypeName()
        : "struct or map";
  }
}
