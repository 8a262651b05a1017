"""Keeps the type and the value of the ids of a graph in memory.

Integers, whole floats and text reach the engine as they are, so they match the ids of any file.
The ids of a graph with any other id, such as a date or an empty string, are numbered.
"""

import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from stagger.errors import StaggerError
from stagger.jobs import OptionValue
from stagger.status import JobStatus
from stagger.tables import decode_dictionary, translate_conversion_errors, widen_text_type

MAX_ID_BYTES = 1 << 20


@dataclass(frozen=True)
class IdTable:
    """An Arrow table, and the names of the columns that the engine may read as ids."""

    table: Any
    id_names: Sequence[str]

    def list_id_columns(self) -> list[Any]:
        return [self.table[name] for name in self.id_names]


def create_id_table(table: Any, *, has_value: bool) -> IdTable:
    """Every column may hold ids, except for numbers that may be the value of a row."""
    names = table.column_names
    return IdTable(table, [name for name in names if not (has_value and _is_number(table[name]))])


def needs_column_selection(tables: Mapping[str, IdTable], *, is_weighted: bool) -> bool:
    """Return whether ids may need numbering, but the types do not identify the id columns."""
    edges = tables["input"]
    if len(edges.id_names) == 2 or edges.table.num_columns < 2 + is_weighted:
        return False
    columns = edges.table.columns
    # Fractions in only the last column are the usual weights, which need no second job.
    if is_weighted and _is_number(columns[-1]):
        columns.pop()
    for name in tables.keys() - {"input"}:
        columns += tables[name].list_id_columns()
    return any(map(_needs_numbering, columns))


def create_sample_row(table: Any) -> Any:
    """Return one valid edge with the names and the index of `table`, and its types of numbers."""
    columns = [
        pa.array([1.0]).cast(_get_value_type(column)) if _is_number(column) else pa.array(["a"])
        for column in table.columns
    ]
    return pa.table(columns, names=table.column_names, metadata=table.schema.metadata)


def list_selected_names(job: JobStatus, table: Any, roles: Sequence[str]) -> list[str]:
    """Return the column of `table` that `job` has read for each of `roles`."""
    description = (job.model_extra or {}).get("schemas", {}).get("input", "")
    quoted_names = {
        name: "'" + re.sub(r"[\x00-\x1f\x7f-\x9f]", "?", name)[:60] + "'" if name else index + 1
        for index, name in enumerate(table.column_names)
    }
    return [
        name
        for role in roles
        for name, quoted_name in quoted_names.items()
        if f"{role} = column {quoted_name}, " in description
    ]


class IdCodec:
    """Converts the ids of `tables`, which are by option name and have the edges under `input`."""

    def __init__(self, tables: Mapping[str, IdTable], *, has_joined_targets: bool = False) -> None:
        self._has_joined_targets = has_joined_targets
        self._edges = tables["input"]
        self._columns = [column for table in tables.values() for column in table.list_id_columns()]
        self._ids = None
        # Unless the id columns are known, the engine reads or refuses them as those of a file.
        if len(self._edges.id_names) == 2 and any(map(_needs_numbering, self._columns)):
            for name, table in tables.items():
                if name != "input" and len(table.id_names) != 1:
                    raise StaggerError(
                        "INVALID_INPUT",
                        f"any of the columns {table.table.column_names} of {name} may hold its "
                        "ids; pass a mapping, or a list for vertices",
                    )
            self._type = _unify_id_types(self._columns)
            self._ids = self._list_distinct_ids(self._columns)
            if "teleport" in tables:
                self._check_teleport_ids(tables)

    @property
    def is_numbered(self) -> bool:
        return self._ids is not None

    def get_options(self) -> dict[str, OptionValue]:
        """Return the options with which the engine reads each text id as it is."""
        if self.is_numbered:
            return {"ids": "string"}
        columns = [column for column in self._edges.list_id_columns() if _is_text(column)]
        has_blanks = columns and any(map(_has_outer_blanks, self._columns))
        # Beside sources that are numbers, the single targets decide the id type.
        is_text = len(columns) > (1 if self._has_joined_targets else 0)
        return {"ids": "string" if is_text else None, "trim": False if has_blanks else None}

    def encode_table(self, source: IdTable) -> Any:
        """The numbers are text, so that the engine cannot take them for weights."""
        table = source.table
        if self._ids is not None:
            for name in source.id_names:
                numbers = pc.index_in(self._cast_ids(table[name]), value_set=self._ids)
                index = table.column_names.index(name)
                table = table.set_column(index, name, numbers.cast(pa.string()))
        return table

    def decode_ids(self, column: Any, job: JobStatus) -> Any:
        """Return the ids of the result of `job` in the type of the edges' ids, if they fit it."""
        if self._ids is not None:
            column, id_type = self._ids.take(column.cast(pa.int64())), self._type
        elif names := list_selected_names(job, self._edges.table, ["source", "target"]):
            columns = [self._edges.table[name] for name in names]
            if self._has_joined_targets and not _is_text(columns[0]):
                if _is_text(column):
                    return column
                columns = columns[:1]
            id_type = _unify_id_types(columns)
        else:
            return column
        try:
            return column.cast(id_type)
        except (pa.ArrowInvalid, pa.ArrowNotImplementedError):
            # `vertices` has added a wider id, or the ids exceed the 2 GiB of 32-bit offsets.
            return column

    def _cast_ids(self, column: Any) -> Any:
        """Return `column` in the common type, or in one with its values that Arrow can hash."""
        hashed_type = widen_text_type(getattr(self._type, "storage_type", self._type))
        if pa.types.is_floating(hashed_type):
            hashed_type = pa.float64()
        with translate_conversion_errors("the ids have different types"):
            column = decode_dictionary(column)
            ids = column.cast(hashed_type)
            # Arrow checks the casts of integers to floats, but not those of decimals.
            if pa.types.is_decimal(column.type) and not ids.cast(column.type).equals(column):
                raise ValueError(f"{hashed_type} would round ids of the type {column.type}")
            return ids

    def _list_distinct_ids(self, columns: Sequence[Any]) -> Any:
        """Omits missing ids, so that they stay missing and the engine reports their rows."""
        columns = list(map(self._cast_ids, columns))
        chunks = [chunk for column in columns for chunk in column.chunks]
        with translate_conversion_errors(f"ids cannot have the type {self._type}"):
            ids = pc.unique(pa.chunked_array(chunks, columns[0].type))
        return ids.filter(pc.invert(pc.is_null(ids, nan_is_null=True)))

    def _check_teleport_ids(self, tables: Mapping[str, IdTable]) -> None:
        """The engine's error would name the number instead of the id."""
        graph_tables = [tables[name] for name in ("input", "vertices") if name in tables]
        vertex_ids = self._list_distinct_ids(
            [column for table in graph_tables for column in table.list_id_columns()]
        )
        for ids in map(self._cast_ids, tables["teleport"].list_id_columns()):
            if len(unmatched := ids.filter(pc.invert(pc.is_in(ids, value_set=vertex_ids)))):
                message = f"teleport has the id {unmatched[0].as_py()!r}, which is no vertex"
                raise StaggerError("INVALID_INPUT", message)


def _unify_id_types(columns: Sequence[Any]) -> Any:
    types = list(map(_get_value_type, columns))
    with translate_conversion_errors("the ids have different types"):
        schemas = [pa.schema({"id": value_type}) for value_type in types]
        id_type = pa.unify_schemas(schemas, promote_options="permissive").field("id").type
    return pa.uint64() if pa.types.is_integer(id_type) and pa.uint64() in types else id_type


def _get_value_type(column: Any) -> Any:
    """Return the type of one id of a plain column, a dictionary or a list of targets."""
    value_type = column.type
    while hasattr(value_type, "value_type"):
        value_type = value_type.value_type
    return value_type


def _list_values(column: Any) -> list[Any]:
    """Return arrays that have every id of `column`, without decoding a dictionary."""
    arrays = []
    for array in column.chunks:
        while hasattr(array.type, "value_type"):
            array = array.dictionary if pa.types.is_dictionary(array.type) else array.flatten()
        arrays.append(array)
    return arrays


def _is_number(column: Any) -> bool:
    checks = (pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal, pa.types.is_boolean)
    return any(check(_get_value_type(column)) for check in checks)


def _is_text(column: Any) -> bool:
    return widen_text_type(_get_value_type(column)) in (pa.large_string(), pa.large_binary())


def _has_outer_blanks(column: Any) -> bool:
    return _is_text(column) and any(
        pc.any(matches(array, blank)).as_py()
        for array in _list_values(column)
        for matches in (pc.starts_with, pc.ends_with)
        for blank in " \t"
    )


def _needs_numbering(column: Any) -> bool:
    value_type = _get_value_type(column)
    if _is_text(column):
        ranges = [pc.min_max(pc.binary_length(array)).as_py() for array in _list_values(column)]
        return any(item["min"] == 0 or (item["max"] or 0) > MAX_ID_BYTES for item in ranges)
    if pa.types.is_floating(value_type):
        arrays = [array.to_numpy(zero_copy_only=False) for array in _list_values(column)]
        return value_type == pa.float16() or any(map(_has_inexact_integers, arrays))
    return not (pa.types.is_integer(value_type) or pa.types.is_null(value_type))


def _has_inexact_integers(values: Any) -> bool:
    """Return whether a float is a fraction, or so large that it may be a rounded integer."""
    limit = 2.0 ** (np.finfo(values.dtype).nmant + 1)
    magnitudes = np.abs(values)
    return bool(np.any((magnitudes >= limit) | (np.floor(magnitudes) < magnitudes)))
