"""Jobs as function calls, on data in memory or in files, with or without a cluster.

A table reaches the engine as Parquet with its names and types, so the rules of files apply to it.
"""

import os
import tempfile
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

import numpy as np
import numpy.typing as npt
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from stagger.errors import StaggerError
from stagger.jobs import OptionValue
from stagger.locations import Location
from stagger.outputs import concatenate_parts, convert_parquet_table
from stagger.status import JobStatus
from stagger.tables import (
    add_unnamed_index,
    convert_column,
    convert_like,
    convert_table,
    drop_row_labels,
    is_table,
    list_labels,
    open_table,
    parse_labels,
    select_columns,
    translate_conversion_errors,
)
from stagger.vertex_ids import (
    IdCodec,
    IdTable,
    create_id_table,
    create_sample_row,
    list_selected_names,
    needs_column_selection,
)
from stagger.workspace import Workspace, is_path, is_path_list

# The command's options for what a call replaces with its first argument and its return value.
CLIENT_KEYWORDS = (
    "dataset",
    "detach",
    "distances",
    "help",
    "input",
    "json",
    "output",
    "output_format",
    "output_on_workers",
    "overwrite",
)
TEXT_KEYWORDS = ("adjacency_list", "column_names", "delimiter", "header")
FILE_KEYWORDS = ("file_count", "file_order")
# Other files of a job inherit these.
DIALECT_KEYWORDS = ("comments", "quotes")


@dataclass(frozen=True)
class KMeansResult:
    """`labels` has each row's index in `centroids`. With `id_column`, `ids` has its id.

    Both are in the order of the input's rows, except for files with `id_column`: join on `ids`.
    """

    centroids: npt.NDArray[np.float32]
    labels: npt.NDArray[np.int32]
    ids: npt.NDArray[Any] | None
    job: JobStatus


def pagerank(
    edges: Any,
    *,
    columns: str | Sequence[Any] | None = None,
    weighted: bool = False,
    damping: float = 0.85,
    tolerance: float = 1e-6,
    teleport: Any = None,
    vertices: Any = None,
    warm_start: Any = None,
    top: int | None = None,
    cluster: Location | None = None,
    progress: bool = True,
    **options: OptionValue,
) -> Any:
    """Return a table with the columns `id` and `rank`, highest rank first.

    `edges` is a pandas, Polars or Arrow table, which gives a result of its kind, or pairs, a path
    or a list of paths. `vertices` adds ids that no edge names. `teleport` and `warm_start` map ids
    to numbers. Each of these three may also be a table or a path. `top` limits the number of rows.
    `options` are those of `stagger pagerank`, such as undirected=True. Without `cluster` or
    STAGGER_CLUSTER, the job runs on this machine.
    """
    if top is not None and top < 1:
        raise StaggerError("INVALID_INPUT", f"top must be at least 1, but is {top}")
    side_inputs = {"vertices": vertices, "teleport": teleport, "warm_start": warm_start}
    side_inputs = {name: value for name, value in side_inputs.items() if value is not None}
    paths = {name: value for name, value in side_inputs.items() if is_path(value)}
    tables = {
        name: _convert_side_input(name, value)
        for name, value in side_inputs.items()
        if name not in paths
    }
    _check_keywords(options, edges, has_side_files=bool(paths), has_side_tables=bool(tables))
    cluster = _resolve_cluster(cluster, options)
    options |= {"weighted": weighted or None, "damping": damping, "tolerance": tolerance}
    with _create_workspace(options | paths, cluster) as workspace:
        codec = None
        if is_path(edges) or is_path_list(edges):
            workspace.add_input_paths(edges)
            workspace.options["columns"] = _join_names(columns)
        else:
            table = open_table(edges, "edges")
            labels = None if columns is None else parse_labels(table, columns)
            if labels is None:
                table = drop_row_labels(table, 3 if weighted else 2)
            table = convert_table(table, "edges", labels)
            tables["input"] = create_id_table(table, has_value=weighted)
            if labels is None and needs_column_selection(tables, is_weighted=weighted):
                labels = _resolve_edge_columns(table, cluster, is_weighted=weighted)
                table = table.select(labels)
            if labels is not None:
                tables["input"] = IdTable(table, table.column_names[:2])
                workspace.options["columns"] = f"1-{len(labels)}"
            codec = IdCodec(tables, has_joined_targets=options.get("target_separator") is not None)
            _add_id_options(workspace, codec, paths)
        for name, source in tables.items():
            table = codec.encode_table(source) if codec else source.table
            workspace.add_table(name, table, "edges" if name == "input" else name)
        workspace.options["output_format"] = "parquet"
        output = workspace.run_job("pagerank", shows_progress=progress)
        ranks = _read_sorted_ranks(Path(output.location, "ranks"), top)
    if codec is None:
        return convert_parquet_table(ranks.rename_columns(["id", "rank"]))
    ids = codec.decode_ids(ranks["id"], output.job)
    return convert_like(pa.table({"id": ids, "rank": ranks["value"]}), edges)


def kmeans(
    points: Any,
    k: int,
    *,
    columns: str | Sequence[Any] | None = None,
    id_column: Any = None,
    metric: Literal["euclidean", "cosine"] = "euclidean",
    max_rounds: int = 30,
    seed: int | None = None,
    init: Any = None,
    cluster: Location | None = None,
    progress: bool = True,
    **options: OptionValue,
) -> KMeansResult:
    """Cluster `points`: a 2-D array, a pandas, Polars or Arrow table, a path or a list of paths.

    `columns` selects one column of vectors, or several of numbers. `init` is an array, a table or
    a path with `k` initial centroids. `options` are those of `stagger kmeans`, such as
    sample_per_cluster=256. Without `cluster` or STAGGER_CLUSTER, the job runs on this machine.
    """
    has_side_files = is_path(init) or options.get("warm_start") is not None
    _check_keywords(options, points, has_side_files=has_side_files, has_side_tables=False)
    is_in_files = is_path(points) or is_path_list(points)
    for name in () if is_in_files else ("ids", "max_bad_rows", "trim"):
        if options.get(name) not in (None, 0):
            message = f"{name}= is not supported: each row in memory keeps its id and gets a label"
            raise StaggerError("INVALID_INPUT", message)
    cluster = _resolve_cluster(cluster, options)
    options |= {"k": k, "metric": metric, "max_rounds": max_rounds, "seed": seed}
    with _create_workspace(options, cluster) as workspace:
        ids = None
        if is_in_files:
            workspace.add_input_paths(points)
            workspace.options |= {"columns": _join_names(columns), "id_column": id_column}
        elif is_table(points):
            ids = _add_point_table(workspace, open_table(points, "points"), columns, id_column)
        else:
            _add_point_array(workspace, points, columns)
            workspace.options["id_column"] = id_column
        if is_path(init):
            workspace.options["init"] = init
        elif is_table(init):
            table = open_table(init, "init")
            workspace.add_table("init", convert_table(table, "init", list_labels(table)), "init")
        elif init is not None:
            workspace.add_array("init", init, "init")
        has_ids = workspace.options.get("id_column") is not None
        workspace.options["output_format"] = "parquet" if has_ids else None
        output = workspace.run_job("kmeans", shows_progress=progress)
        centroids = output.read_array("centroids")
        if not has_ids:
            return KMeansResult(centroids, output.read_array("assignments"), ids, output.job)
        table = output.read_table("assignments")
    labels = table["value"].to_numpy(np.int32)
    return KMeansResult(centroids, labels, table["id"].to_numpy(), output.job)


def _check_keywords(
    options: Mapping[str, OptionValue], source: Any, *, has_side_files: bool, has_side_tables: bool
) -> None:
    """Refuse each keyword that could have no effect on a call whose main input is `source`."""
    reasons = dict.fromkeys(
        CLIENT_KEYWORDS, "the call takes one input and returns its result; use stagger.Client"
    )
    is_in_memory = not is_path(source) and not is_path_list(source)
    if is_in_memory:
        names = [*TEXT_KEYWORDS, *FILE_KEYWORDS, *(() if has_side_files else DIALECT_KEYWORDS)]
        reasons |= dict.fromkeys(names, "it describes files, but the input is in memory")
    if is_in_memory or has_side_tables or (is_path_list(source) and len(source) > 1):
        reasons["idempotency_key"] = (
            "data in memory and a list of paths become other temporary files in each call; "
            "pass one path for each input"
        )
    for name, value in options.items():
        is_unset = value is None or (value is False and name in CLIENT_KEYWORDS)
        if name in reasons and not is_unset:
            raise StaggerError("INVALID_INPUT", f"{name}= is not supported: {reasons[name]}")


def _resolve_cluster(cluster: Location | None, options: dict[str, OptionValue]) -> Location | None:
    """Return None to run on this machine. Removes `local` from `options`."""
    is_local = options.pop("local", None)
    if not is_local:
        cluster = cluster or os.environ.get("STAGGER_CLUSTER")
    if is_local is not None and bool(is_local) == bool(cluster):
        raise StaggerError("INVALID_INPUT", f"local is {is_local}, but cluster is {cluster}")
    return cluster or None


@contextmanager
def _create_workspace(
    options: Mapping[str, OptionValue], cluster: Location | None
) -> Iterator[Workspace]:
    with tempfile.TemporaryDirectory(prefix="stagger-") as directory:
        yield Workspace(Path(directory), options, cluster)


def _convert_side_input(name: str, value: Any) -> IdTable:
    has_value = name != "vertices"
    if is_table(value):
        table = open_table(value, name)
        ids = create_id_table(convert_table(table, name), has_value=has_value)
        # Without a value, the engine can tell only by the index that its one column has no ids.
        return ids if has_value else IdTable(add_unnamed_index(ids.table, table), ids.id_names)
    if not has_value:
        return IdTable(pa.table({"id": convert_column(value, name)}), ["id"])
    with translate_conversion_errors(f"{name} must map ids to numbers"):
        pairs = list(value.items() if hasattr(value, "items") else value)
        if any(isinstance(pair, str | bytes) for pair in pairs):
            raise ValueError("it is a list of ids; pass dict.fromkeys(ids, 1) for equal numbers")
        numbers = np.fromiter((number for _, number in pairs), np.float64)
    id_column = convert_column([key for key, _ in pairs], name)
    return IdTable(pa.table({"id": id_column, "value": numbers}), ["id"])


def _resolve_edge_columns(table: Any, cluster: Location | None, *, is_weighted: bool) -> list[str]:
    """Return the source, the target and any weight, as a job on one sample row selects them."""
    with translate_conversion_errors("edges has a column of numbers with an unsupported type"):
        row = create_sample_row(table)
    with _create_workspace({"weighted": is_weighted or None}, cluster) as workspace:
        workspace.add_table("input", row, "edges")
        job = workspace.run_job("pagerank", shows_progress=False).job
    return list_selected_names(job, table, ["source", "target", "weight"])


def _add_id_options(workspace: Workspace, codec: IdCodec, paths: Iterable[str]) -> None:
    for name in [*paths, "ids", "trim", "target_separator"] if codec.is_numbered else []:
        if workspace.options.get(name) is not None:
            raise StaggerError(
                "INVALID_INPUT",
                f"{name}={workspace.options[name]!r} needs ids that a file can have: integers, or "
                "text of 1 byte to 1 MiB; convert the ids, or pass all inputs in memory",
            )
    for name, value in codec.get_options().items():
        if workspace.options.get(name) is None:
            workspace.options[name] = value


def _add_point_table(
    workspace: Workspace, table: Any, columns: str | Sequence[Any] | None, id_column: Any
) -> npt.NDArray[Any] | None:
    """Return the ids, which stay in this process because the labels follow the rows."""
    ids = None
    if id_column is not None:
        (column,) = select_columns(table, [id_column], "points")
        ids = np.asarray(column)
        if getattr(column, "null_count", 0) or pd.isna(ids).any():
            raise StaggerError("INVALID_INPUT", f"the column {id_column!r} has missing values")
    labels = list_labels(table) if columns is None else parse_labels(table, columns)
    labels = [label for label in labels if id_column is None or label != id_column]
    if not labels:
        raise StaggerError("INVALID_INPUT", "points has no column of coordinates")
    workspace.add_table("input", convert_table(table, "points", labels), "points")
    workspace.options["columns"] = None if columns is None else f"1-{len(labels)}"
    return ids


def _add_point_array(
    workspace: Workspace, points: Any, columns: str | Sequence[Any] | None
) -> None:
    """Integers in `columns` count from 0, as in NumPy. Text has the syntax of the command."""
    if columns is not None and not any(isinstance(column, str) for column in columns):
        with translate_conversion_errors(f"points must be a 2-D array with the columns {columns}"):
            points = np.ma.asarray(points)[:, list(columns)]
        columns = f"1-{points.shape[1]}"
    workspace.add_array("input", points, "points")
    workspace.options["columns"] = _join_names(columns)


def _read_sorted_ranks(directory: Path, top: int | None) -> Any:
    """With `top`, holds only that many rows and one part in memory. Ties are sorted by id."""
    sort_keys = [("value", "descending"), ("id", "ascending")]
    parts = map(pq.read_table, directory.glob("part-*"))
    if top is None:
        return concatenate_parts(list(parts)).sort_by(sort_keys)
    tables: list[Any] = []
    for part in parts:
        table = concatenate_parts([*tables, part])
        tables = [table.take(pc.sort_indices(table, sort_keys)[:top])]
    return tables[0]


def _join_names(columns: str | Sequence[Any] | None) -> str | None:
    return columns if isinstance(columns, str | None) else ",".join(map(str, columns)) or None
