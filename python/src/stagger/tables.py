"""Converts the callers' tables to and from Arrow. Only the engine decides what a column means."""

import importlib
import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa

from stagger.errors import StaggerError

EDGE_WORDS = re.compile(r"source|src|from|start|target|tgt|dst|dest|weight|(?<![a-z])(to|end)")
ROW_LABEL = re.compile(r"index|edge|(edge|row)[ _-]?(id|idx|index|no|number)")


def is_table(value: Any) -> bool:
    return isinstance(value, pd.DataFrame | pa.Table | pa.RecordBatch) or (
        _is_polars(value) and hasattr(value, "lazy")
    )


def open_table(data: Any, description: str) -> Any:
    """Return a pandas or Arrow table. The columns of an array or of tuples are numbered from 0."""
    with translate_conversion_errors(f"{description} must be a table or rows"):
        if isinstance(data, pd.DataFrame | pa.Table):
            return data
        if _is_polars(data) and is_table(data):
            return data.lazy().collect().to_arrow()
        if isinstance(data, dict):
            return _convert_columns(data)
        if isinstance(data, pa.RecordBatch):
            return pa.table(data)
        if hasattr(data, "__arrow_c_stream__") and not isinstance(data, pd.Series):
            return pa.table(data)
        if isinstance(data, np.ndarray) and not np.ma.is_masked(data):
            return pd.DataFrame(data)
        # pandas would convert integers beside a missing value or a float to floats.
        rows = data.tolist() if isinstance(data, np.ndarray) else list(data)
        return pd.DataFrame(rows, dtype=object)


def _convert_columns(data: dict[Any, Any]) -> Any:
    """Return an Arrow table. A column may map row labels to values, as from `to_dict`."""
    columns = {
        name: pd.Series(values, dtype=object) if isinstance(values, dict) else values
        for name, values in data.items()
    }
    indexes = [values.index for values in columns.values() if isinstance(values, pd.Series)]
    if not all(index.equals(indexes[0]) for index in indexes):
        raise ValueError("its columns have different row labels; pass a DataFrame, or lists")
    return pa.table(
        {name: convert_column(values, f"the column {name!r}") for name, values in columns.items()}
    )


def list_labels(table: Any) -> list[Any]:
    return list(table.columns if isinstance(table, pd.DataFrame) else table.column_names)


def list_index_labels(table: Any) -> list[Any]:
    """Return the named levels of a pandas index that are no columns."""
    names = table.index.names if isinstance(table, pd.DataFrame) else []
    return [name for name in names if name is not None and name not in table.columns]


def drop_row_labels(table: Any, column_count: int) -> Any:
    """Remove a named index that only labels the rows of edges with all `column_count` columns.

    Any other index stays, so that the engine refuses the table unless the names decide.
    """
    if len(list_labels(table)) != column_count:
        return table
    if isinstance(table, pd.DataFrame):
        index, names = table.index, list_index_labels(table)
        has_times = index.dtype.kind in "mM" and index.dtype not in list(table.dtypes)
        # The keys of a `groupby` are unique too, and two of them may be the ids.
        has_labels = has_times or (index.nlevels == 1 and index.is_unique and _names_rows(names))
        if names and has_labels and not EDGE_WORDS.search(str(names).lower()):
            return table.reset_index(drop=True)
        return table
    # Arrow has a RangeIndex only in its metadata, and any other index as a column.
    levels = (table.schema.pandas_metadata or {}).get("index_columns", [])
    names = [level["name"] for level in levels if isinstance(level, dict)]
    if _names_rows(names) and not EDGE_WORDS.search(str(names).lower()):
        return table.replace_schema_metadata()
    return table


def _names_rows(names: list[Any]) -> bool:
    """Unique values are no evidence, since the sources of a tree are unique too."""
    return len(names) == 1 and bool(ROW_LABEL.fullmatch(str(names[0]).lower()))


def add_unnamed_index(table: Any, model: Any) -> Any:
    """Append the unnamed index levels of `model` to the Arrow `table`, as `to_parquet` does."""
    if isinstance(model, pd.DataFrame) and not isinstance(model.index, pd.RangeIndex):
        for level, name in enumerate(model.index.names):
            if name is None:
                column = convert_column(model.index.get_level_values(level), "the index")
                table = table.append_column(f"__index_level_{level}__", column)
    return table


def parse_labels(table: Any, columns: str | Iterable[Any]) -> list[Any]:
    if not isinstance(columns, str):
        return list(columns)
    return [columns] if columns in list_labels(table) else list(columns.split(","))


def select_columns(table: Any, labels: Sequence[Any], description: str) -> list[Any]:
    """Return the columns or index levels with these `labels`, unconverted."""
    is_pandas = isinstance(table, pd.DataFrame)
    columns = defaultdict(list)
    for label, column in (
        table.items() if is_pandas else zip(table.column_names, table.columns, strict=True)
    ):
        columns[label].append(column)
    for label in list_index_labels(table):
        columns[label].append(_get_index_level(table.index, label))
    for label in labels:
        if len(columns.get(label, ())) != 1:
            raise StaggerError(
                "INVALID_INPUT",
                f"{description} must have one column {label!r}, but has the columns "
                f"{list_labels(table)[:20]}",
            )
    return [columns[label][0] for label in labels]


def convert_table(table: Any, description: str, labels: Sequence[Any] | None = None) -> Any:
    """Return the columns `labels` in Arrow. The default includes the named levels of an index."""
    index_labels = list_index_labels(table)
    labels = [*list_labels(table), *index_labels] if labels is None else labels
    # A column may be selected twice, but Parquet needs distinct names.
    counts: Counter[Any] = Counter()
    names = []
    for label in labels:
        counts[label] += 1
        names.append(str(label) if counts[label] == 1 else f"{label} ({counts[label]})")
    if not names or len(set(names)) < len(names):
        message = f"{description} needs one or more distinct columns, but has {names[:20]}"
        raise StaggerError("INVALID_INPUT", message)
    columns = [
        convert_column(column, f"the column {label!r}")
        for label, column in zip(labels, select_columns(table, labels, description), strict=True)
    ]
    if isinstance(table, pd.DataFrame):
        metadata = {"pandas": json.dumps({"index_columns": list(map(str, index_labels))})}
    else:
        metadata = table.schema.metadata
    return pa.table(columns, names=names, metadata=metadata)


def convert_column(values: Iterable[Any], description: str) -> Any:
    """Return a chunked Arrow array. Refuses mixed types."""
    column: Any = values
    with translate_conversion_errors(f"{description} has mixed types or an unsupported one"):
        if not isinstance(values, pa.Array | pa.ChunkedArray):
            is_array = isinstance(values, pd.Series | pd.Index | np.ndarray)
            is_typed = is_array and column.dtype != object
            column = pa.array(values) if is_typed else _convert_objects(list(values))
        if isinstance(column, pa.Array):
            column = pa.chunked_array([column])
        # Few compute functions accept views.
        if str(column.type) in ("string_view", "binary_view"):
            is_string = str(column.type) == "string_view"
            return column.cast(pa.large_string() if is_string else pa.large_binary())
        return column


def decode_dictionary(column: Any) -> Any:
    """Return the values of a chunked array. Text gets 64-bit offsets, since it may exceed 2 GiB."""
    if not pa.types.is_dictionary(column.type):
        return column
    value_type = widen_text_type(column.type.value_type)
    chunks = [chunk.dictionary.cast(value_type).take(chunk.indices) for chunk in column.chunks]
    return pa.chunked_array(chunks, value_type)


def widen_text_type(value_type: Any) -> Any:
    if pa.types.is_string(value_type):
        return pa.large_string()
    return pa.large_binary() if pa.types.is_binary(value_type) else value_type


def convert_like(table: Any, model: Any) -> Any:
    """Return the Arrow `table` in the library of `model`; pandas if that is no table."""
    if _is_polars(model):
        return importlib.import_module("polars").from_arrow(table)
    if isinstance(model, pa.Table | pa.RecordBatch):
        return table
    frame = table.to_pandas()
    for item in table.schema:
        # `to_pandas` returns the bytes of a UUID.
        if getattr(item.type, "extension_name", None) == "arrow.uuid":
            frame[item.name] = table[item.name].to_pylist()
    return frame


@contextmanager
def translate_conversion_errors(problem: str) -> Iterator[None]:
    try:
        yield
    except (pa.ArrowException, OverflowError, TypeError, ValueError, IndexError) as error:
        if isinstance(error, MemoryError):
            raise
        raise StaggerError("INVALID_INPUT", f"{problem}: {error}") from None


def _get_index_level(index: Any, label: Any) -> Any:
    if isinstance(index, pd.MultiIndex):
        position = index.names.index(label)
        if -1 in index.codes[position]:
            # `get_level_values` converts integers beside a missing value to floats.
            return pd.Series(
                pd.Categorical.from_codes(index.codes[position], index.levels[position])
            )
    return index.get_level_values(label)


def _convert_objects(values: list[Any]) -> Any:
    """Raise ValueError if the type that Arrow infers changes one of `values`."""
    value_types = set(map(type, values)) - {type(None)}
    if np.datetime64 in value_types:
        # Arrow converts no NumPy scalar with a unit above seconds.
        values = [pd.Timestamp(item) if type(item) is np.datetime64 else item for item in values]
    try:
        array = pa.array(values, from_pandas=True)
    except OverflowError:
        # Arrow infers int64 for every Python integer.
        array = pa.array(values, pa.uint64(), from_pandas=True)
    if pa.types.is_timestamp(array.type) or pa.types.is_duration(array.type):
        # Arrow infers microseconds for every object, and no time zone if the first has none.
        index = pd.Index([None if value is pd.NA else value for value in values])
        if index.dtype != object:
            return pa.array(index)
    elif pa.types.is_nested(array.type) or len(value_types) == 1:
        return array
    for value, converted in zip(values, array.to_pylist(), strict=True):
        # NumPy would compare an integer with a float as two floats.
        expected = value.item() if isinstance(value, np.number) else value
        if converted is not None and converted != expected:
            raise ValueError(f"{value!r} would become {converted!r}")
    return array


def _is_polars(table: Any) -> bool:
    return type(table).__module__.startswith("polars.")
