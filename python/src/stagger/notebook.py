"""Jobs as function calls, on data in memory or in files, with or without a cluster."""

import os
import tempfile
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from stagger.engine import run_command
from stagger.errors import StaggerError
from stagger.jobs import OptionValue
from stagger.locations import S3_SCHEME, Location
from stagger.outputs import Output
from stagger.status import JobStatus
from stagger.tables import (
    IdCodec,
    convert_column,
    convert_like,
    is_table,
    select_columns,
    split_point_table,
    unify_id_types,
)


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
    columns: Sequence[Any] | None = None,
    weighted: bool = False,
    damping: float = 0.85,
    tolerance: float = 1e-6,
    teleport: Mapping[Any, float] | None = None,
    vertices: Iterable[Any] | None = None,
    top: int | None = None,
    cluster: Location | None = None,
    progress: bool = True,
    **options: OptionValue,
) -> Any:
    """Return a table with the columns `id` and `rank`, highest rank first.

    `edges` is a pandas, Polars or Arrow table, which gives a result of its kind, or an array of
    pairs, a path or a list of paths. `vertices` adds ids that no edge names. `top` limits the
    number of rows. `options` are those of `stagger pagerank`, such as undirected=True. Without
    `cluster` or STAGGER_CLUSTER, the job runs on this machine.
    """
    if top is not None and top < 1:
        raise StaggerError("INVALID_INPUT", f"top must be at least 1, but is {top}")
    teleport = None if teleport is None else dict(teleport)
    side_ids = {
        name: convert_column(ids, name)
        for name, ids in [("vertices", vertices), ("teleport", teleport)]
        if ids is not None
    }
    options |= {"weighted": weighted or None, "damping": damping, "tolerance": tolerance}
    with tempfile.TemporaryDirectory(prefix="stagger-") as directory_name:
        directory = Path(directory_name)
        codec = None
        if (location := _link_paths(edges, directory)) is not None:
            options |= {"input": location, "columns": _join_names(columns)}
        else:
            source, target, *weights = select_columns(edges, columns, 3 if weighted else 2)
            source, target, *ids = unify_id_types([source, target, *side_ids.values()])
            codec = IdCodec([source, target, *ids])
            side_ids = dict(zip(side_ids, map(codec.encode_ids, ids), strict=True))
            if "teleport" in side_ids:
                _check_teleport_ids(ids[-1], [source, target, *ids[:-1]])
            data = [codec.encode_ids(source), codec.encode_ids(target), *weights]
            names = ["source", "target", "weight"][: len(data)]
            options["input"] = _write_table(directory / "edges.parquet", data, names)
            options["columns"] = ",".join(names)
        if "vertices" in side_ids:
            file = directory / "vertices.parquet"
            options["vertices"] = _write_table(file, [side_ids["vertices"]], ["id"])
        if teleport is not None:
            data = [side_ids["teleport"], np.fromiter(teleport.values(), np.float64)]
            file = directory / "teleport.parquet"
            options["teleport"] = _write_table(file, data, ["id", "weight"])
        options["output_format"] = "parquet"
        _run_job("pagerank", directory, options, cluster, shows_progress=progress)
        table = _read_sorted_ranks(directory / "output/ranks", top)
    ids = codec.decode_ids(table["id"]) if codec else table["id"]
    return convert_like(pa.table({"id": ids, "rank": table["value"]}), edges)


def kmeans(
    points: Any,
    k: int,
    *,
    columns: str | Sequence[Any] | None = None,
    id_column: Any = None,
    metric: Literal["euclidean", "cosine"] = "euclidean",
    max_rounds: int = 30,
    seed: int | None = None,
    init: npt.ArrayLike | None = None,
    cluster: Location | None = None,
    progress: bool = True,
    **options: OptionValue,
) -> KMeansResult:
    """Cluster `points`: a 2-D array, a pandas, Polars or Arrow table, a path or a list of paths.

    `columns` selects one column of vectors, or several of numbers. `init` has `k` rows of initial
    centroids. `options` are those of `stagger kmeans`, such as sample_per_cluster=256.
    Without `cluster` or STAGGER_CLUSTER, the job runs on this machine.
    """
    options |= {"k": k, "metric": metric, "max_rounds": max_rounds, "seed": seed}
    with tempfile.TemporaryDirectory(prefix="stagger-") as directory_name:
        directory = Path(directory_name)
        ids = None
        if (location := _link_paths(points, directory)) is not None:
            options |= {"input": location, "columns": _join_names(columns), "id_column": id_column}
        else:
            if is_table(points):
                points, ids = split_point_table(points, columns, id_column)
            else:
                options |= {"columns": _join_names(columns), "id_column": id_column}
            options["input"] = _write_array(directory / "points.npy", points)
        if init is not None:
            options["init"] = _write_array(directory / "init.npy", init)
        has_ids = options.get("id_column") is not None
        options["output_format"] = "parquet" if has_ids else None
        output = _run_job("kmeans", directory, options, cluster, shows_progress=progress)
        centroids = output.read_array("centroids")
        if not has_ids:
            return KMeansResult(centroids, output.read_array("assignments"), ids, output.job)
        table = output.read_table("assignments")
    labels = table["value"].to_numpy(np.int32)
    return KMeansResult(centroids, labels, table["id"].to_numpy(), output.job)


def _run_job(
    name: str,
    directory: Path,
    options: Mapping[str, OptionValue],
    cluster: Location | None,
    *,
    shows_progress: bool,
) -> Output:
    cluster = cluster or os.environ.get("STAGGER_CLUSTER")
    arguments = {key.replace("_", "-"): value for key, value in options.items()}
    arguments["cluster" if cluster else "local"] = os.fspath(cluster) if cluster else True
    arguments["output"] = str(directory / "output")
    run_command(name, arguments, shows_progress=shows_progress)
    return Output(directory / "output")


def _read_sorted_ranks(directory: Path, top: int | None) -> Any:
    """With `top`, holds only that many rows and one part in memory. Ties are sorted by id."""
    sort_keys = [("value", "descending"), ("id", "ascending")]
    if top is None:
        return pq.read_table(directory).sort_by(sort_keys)
    tables: list[Any] = []
    for file in directory.glob("part-*"):
        table = pa.concat_tables([*tables, pq.read_table(file)])
        tables = [table.take(pc.sort_indices(table, sort_keys)[:top])]
    return tables[0]


def _join_names(columns: str | Sequence[Any] | None) -> str | None:
    return columns if isinstance(columns, str | None) else ",".join(map(str, columns)) or None


def _link_paths(source: Any, directory: Path) -> str | None:
    """Return the input that has the paths of `source` in order, or None if it is data."""
    paths = source if isinstance(source, list | tuple) else [source]
    if not paths or not all(isinstance(path, str | os.PathLike) for path in paths):
        return None
    if len(paths) == 1:
        return str(os.fspath(paths[0]))
    (directory / "input").mkdir()
    for index, path in enumerate(map(os.fspath, paths)):
        if path.startswith(S3_SCHEME) or not Path(path).exists():
            raise StaggerError(
                "INVALID_INPUT",
                f"a list must have existing local paths, but has {path}; "
                "pass one prefix or glob instead, such as s3://bucket/{a,b}.parquet",
            )
        (directory / "input" / f"{index:09}-{Path(path).name}").symlink_to(Path(path).resolve())
    return str(directory / "input")


def _check_teleport_ids(teleport_ids: Any, vertex_columns: Sequence[Any]) -> None:
    for column in vertex_columns:
        teleport_ids = teleport_ids.filter(pc.invert(pc.is_in(teleport_ids, value_set=column)))
    if len(teleport_ids):
        message = f"teleport has the id {teleport_ids[0].as_py()!r}, which is no vertex"
        raise StaggerError("INVALID_INPUT", message)


def _write_table(file: Path, columns: Sequence[Any], names: Sequence[str]) -> str:
    pq.write_table(pa.table(columns, names=names), file, use_dictionary=False, compression="none")
    return str(file)


def _write_array(file: Path, values: Any) -> str:
    array = np.asarray(values)
    if array.ndim != 2 or array.dtype.kind not in "fiub":
        raise StaggerError(
            "INVALID_INPUT",
            f"{file.stem} must be a 2-D array of numbers, but has the shape {array.shape} and the "
            f"type {array.dtype}; for a list or column of vectors, pass numpy.stack(column)",
        )
    np.save(file, np.ascontiguousarray(array))
    return str(file)
