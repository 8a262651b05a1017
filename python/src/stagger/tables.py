"""Converts between the callers' tables and the files that jobs read."""

import importlib
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
import numpy.typing as npt
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc

from stagger.errors import StaggerError


def select_columns(table: Any, names: Sequence[Any] | None, count: int) -> list[Any]:
    """Return `count` Arrow columns of a pandas, Polars or Arrow table, or of an array."""
    if isinstance(table, np.ndarray | list):
        table = pd.DataFrame(table)
    table, available = _open_table(table)
    selected = available if names is None else list(names)
    if len(selected) != count or any(available.count(name) != 1 for name in selected):
        raise StaggerError(
            "INVALID_INPUT",
            f"edges has the columns {available}; pass columns= with {count} of them: "
            "the source, the target and, only with weighted=True, the weight",
        )
    return [convert_column(table[name], f"the column {name!r}") for name in selected]


def is_table(value: Any) -> bool:
    return isinstance(value, pd.DataFrame | pa.Table | pa.RecordBatch) or (
        _is_polars(value) and hasattr(value, "columns")
    )


def split_point_table(
    table: Any, names: str | Sequence[Any] | None, id_name: Any
) -> tuple[npt.NDArray[Any], npt.NDArray[Any] | None]:
    """Return the coordinates of a table as a 2-D array, and the column `id_name` if it is set."""
    table, available = _open_table(table)
    if names is None:
        names = [name for name in available if name != id_name]
    elif isinstance(names, str):
        names = [names] if names in available else names.split(",")
    for name in [*names, *([] if id_name is None else [id_name])]:
        if available.count(name) != 1:
            message = f"points must have one column {name!r}, but has the columns {available}"
            raise StaggerError("INVALID_INPUT", message)
    blocks = [_convert_coordinates(table[name], name, len(names)) for name in names]
    if not blocks:
        raise StaggerError("INVALID_INPUT", "points has no column of coordinates")
    return np.hstack(blocks), None if id_name is None else np.asarray(table[id_name])


def _convert_coordinates(values: Any, name: Any, column_count: int) -> npt.NDArray[Any]:
    """Return a column of numbers, or the only column of vectors, as a 2-D array."""
    column = convert_column(values, f"the column {name!r}")
    dimension_count = 1
    if column_count == 1 and hasattr(column.type, "value_field"):
        lengths = pc.unique(pc.list_value_length(column)).to_pylist()
        if len(lengths) != 1:
            message = f"the vectors of the column {name!r} have the lengths {sorted(lengths)[:5]}"
            raise StaggerError("INVALID_INPUT", f"{message}, but need one length")
        dimension_count = lengths[0]
        column = convert_column(pc.list_flatten(column), f"the column {name!r}")
    array: npt.NDArray[Any] = column.to_numpy()
    if array.dtype.kind not in "fiub":
        raise StaggerError(
            "INVALID_INPUT",
            f"the column {name!r} has the type {column.type}; pass columns= with one column of "
            "vectors or with columns of numbers, and id_column= for an id",
        )
    return array.reshape(len(values), dimension_count)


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


def _open_table(table: Any) -> tuple[Any, list[Any]]:
    """Return `table` as a pandas or Arrow table, and the names of its columns."""
    if not isinstance(table, pd.DataFrame | pa.Table):
        table = table.to_arrow() if _is_polars(table) else pa.table(table)
    return table, list(table.columns if isinstance(table, pd.DataFrame) else table.column_names)


def _is_polars(table: Any) -> bool:
    return type(table).__module__.startswith("polars.")
