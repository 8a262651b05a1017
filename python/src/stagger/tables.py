"""Converts between the callers' tables and the files that jobs read."""

import importlib
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc

from stagger.errors import StaggerError


def select_columns(table: Any, names: Sequence[Any] | None, count: int) -> list[Any]:
    """Return `count` Arrow columns of a pandas, Polars or Arrow table, or of an array."""
    if isinstance(table, np.ndarray | list):
        table = pd.DataFrame(table)
    if not isinstance(table, pd.DataFrame | pa.Table):
        table = table.to_arrow() if _is_polars(table) else pa.table(table)
    available = list(table.columns if isinstance(table, pd.DataFrame) else table.column_names)
    selected = available if names is None else list(names)
    if len(selected) != count or any(available.count(name) != 1 for name in selected):
        raise StaggerError(
            "INVALID_INPUT",
            f"edges has the columns {available}; pass columns= with {count} of them: "
            "the source, the target and, only with weighted=True, the weight",
        )
    return [convert_column(table[name], f"the column {name!r}") for name in selected]


def convert_column(values: Iterable[Any], description: str) -> Any:
    """Return an Arrow column without a dictionary. Refuses missing values and mixed types."""
    try:
        if not isinstance(values, pa.ChunkedArray):
            is_array = isinstance(values, pd.Series | np.ndarray)
            values = pa.chunked_array([pa.array(values if is_array else list(values))])
    except (pa.ArrowException, OverflowError) as error:
        raise StaggerError("INVALID_INPUT", f"{description} has mixed types: {error}") from None
    column: Any = values
    if pa.types.is_dictionary(column.type):
        column = column.cast(column.type.value_type)
    if pc.any(pc.is_null(column, nan_is_null=True)).as_py():
        raise StaggerError("INVALID_INPUT", f"{description} has missing values")
    return column


def unify_id_types(columns: Sequence[Any]) -> list[Any]:
    """Cast `columns` to one type, unless that would change an id."""
    schemas = [pa.schema({"id": column.type}) for column in columns]
    try:
        id_type = pa.unify_schemas(schemas, promote_options="permissive").field("id").type
        if pa.types.is_integer(id_type) and any(pa.uint64() == item.type for item in columns):
            id_type = pa.uint64()
        return [column.cast(id_type) for column in columns]
    except pa.ArrowException as error:
        raise StaggerError("INVALID_INPUT", f"the ids have different types: {error}") from None


class IdCodec:
    """Numbers the ids that are not integers, so that no rule for text changes or refuses one."""

    def __init__(self, columns: Sequence[Any]) -> None:
        self._type = columns[0].type
        self._ids = None
        if not pa.types.is_integer(self._type):
            chunks = [chunk for column in columns for chunk in column.chunks]
            self._ids = pc.unique(pa.chunked_array(chunks, self._type))

    def encode_ids(self, column: Any) -> Any:
        if self._ids is None:
            return column
        return pc.index_in(column, value_set=self._ids).cast(pa.int64())

    def decode_ids(self, column: Any) -> Any:
        return column.cast(self._type) if self._ids is None else self._ids.take(column)


def convert_like(table: Any, model: Any) -> Any:
    """Return the Arrow `table` in the library of `model`; pandas if that is no table."""
    if _is_polars(model):
        return importlib.import_module("polars").from_arrow(table)
    return table if isinstance(model, pa.Table | pa.RecordBatch) else table.to_pandas()


def _is_polars(table: Any) -> bool:
    return type(table).__module__.startswith("polars.")
