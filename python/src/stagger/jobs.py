"""Descriptions of jobs to submit."""

import os
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass, field, replace
from typing import Any, Literal

import numpy as np
import numpy.typing as npt

from stagger.centroid_columns import compute_column_fingerprint
from stagger.errors import StaggerError
from stagger.locations import S3_SCHEME, Location, resolve_input_location, resolve_location
from stagger.outputs import GENERATION_FILE, Output, OutputVersion, find_whole_output
from stagger.storage import is_file

OptionValue = str | int | float | bool | os.PathLike[str] | None

# Reads a table of an output, whose ids may look like a header, a comment or a missing value.
RESULT_TABLE_OPTIONS: Mapping[str, OptionValue] = {
    "header": False,
    "delimiter": "tab",
    "quotes": "double",
    "comments": False,
}


@dataclass(frozen=True)
class Input:
    """A file, directory, glob or s3:// URI that the workers can read.

    `file_count` is the number of files to read, or "any". Shards on the machines' own disks need
    it, unless they have a manifest or names that end in `-of-N`.
    `options` takes the other format options by command-line name, such as {"header": True}.
    """

    location: Location
    _: KW_ONLY
    columns: str | Sequence[str] = ()
    id_column: str | None = None
    file_count: int | Literal["any"] | None = None
    options: Mapping[str, OptionValue] = field(default_factory=dict)

    def __post_init__(self) -> None:
        if self.options.keys() & {"accept-lost-shards", "accept_lost_shards"}:
            raise StaggerError(
                "INVALID_INPUT",
                "the option accept-lost-shards was removed; "
                "pass file_count with the number of files that remain",
            )
        for name in ("columns", "id_column", "file_count"):
            if name.replace("_", "-") in self.options and getattr(self, name) not in (None, ()):
                raise StaggerError("INVALID_INPUT", f"{name} is both a keyword and in options")


@dataclass(frozen=True)
class CentroidSource:
    """The location of a warm start, and this machine's files there, if it has any."""

    location: str
    local_version: OutputVersion | None = None
    local_shape: tuple[int, ...] | None = None


@dataclass(frozen=True)
class JobRequest:
    """A job with the fields of the HTTP API. `attachments` holds contents instead of handles.

    `is_init_warm_start` states that the attachment `init` comes from an earlier output.
    `init_source` describes the path of `init` or `centroids`, if the catalog may have its record.
    `attachment_sources` has, by attachment name, a location that no export may delete.
    `centroid_columns` is the fingerprint of the columns of the job that has computed them.
    """

    algorithm: str | None
    kind: Literal["graph", "points"]
    input: Input | Location | None = None
    _: KW_ONLY
    dataset: str | None = None
    parameters: Mapping[str, OptionValue] = field(default_factory=dict)
    vertex_list: Input | Location | None = None
    vertex_values: Mapping[str, Input | Location] = field(default_factory=dict)
    attachments: Mapping[str, bytes] = field(default_factory=dict, repr=False)
    sync: Literal["partial", "barrier"] = "partial"
    tuning: Mapping[str, OptionValue] = field(default_factory=dict)
    is_init_warm_start: bool = False
    init_source: CentroidSource | None = None
    centroid_columns: str | None = field(default=None, repr=False)
    attachment_sources: Mapping[str, str] = field(default_factory=dict, repr=False)


def define_pagerank(
    edges: Input | Location | None = None,
    *,
    dataset: str | None = None,
    tolerance: float = 1e-6,
    damping: float = 0.85,
    vertices: Input | Location | None = None,
    teleport: Input | Location | None = None,
    warm_start: Location | None = None,
) -> JobRequest:
    """Describe PageRank of `edges` or `dataset`. `warm_start` is an earlier output directory."""
    vertex_values: dict[str, Input | Location] = {}
    if teleport is not None:
        vertex_values["teleport"] = teleport
    if warm_start is not None:
        vertex_values["warm-start"] = Input(
            f"{resolve_location(warm_start)}/ranks", options=RESULT_TABLE_OPTIONS
        )
    return JobRequest(
        "pagerank",
        "graph",
        edges,
        dataset=dataset,
        parameters={"tolerance": tolerance, "damping": damping},
        vertex_list=vertices,
        vertex_values=vertex_values,
    )


def define_kmeans(
    points: Input | Location | None = None,
    *,
    k: int,
    dataset: str | None = None,
    metric: Literal["euclidean", "cosine"] = "euclidean",
    max_rounds: int = 30,
    seed: int | None = None,
    warm_start: Location | npt.NDArray[Any] | None = None,
    distances: bool = False,
    sample_per_cluster: int | None = None,
) -> JobRequest:
    """Describe k-means. `warm_start` is an earlier output directory, or `k` rows of centroids."""
    attachments = {}
    init_source = output = None
    is_init_warm_start = not isinstance(warm_start, np.ndarray)
    if isinstance(warm_start, np.ndarray):
        attachments["init"] = encode_centroids(warm_start, k)
    elif warm_start is not None and (location := resolve_location(warm_start)).startswith(
        S3_SCHEME
    ):
        output = Output(location)
        attachments["init"] = encode_centroids(output.read_array("centroids"), k)
    elif warm_start is not None:
        output = find_whole_output(location)
        init_source, centroids = _read_local_centroids(location, output)
        # The submission checks the shape, unless the catalog replaces these centroids.
        if centroids is not None and centroids.shape[:-1] == (k,):
            attachments["init"] = encode_centroids(centroids, k)
    return JobRequest(
        "kmeans",
        "points",
        points,
        dataset=dataset,
        parameters={
            "k": k,
            "metric": metric,
            "max-rounds": max_rounds,
            "seed": seed,
            "distances": distances or None,
            "sample-per-cluster": sample_per_cluster,
        },
        attachments=attachments,
        is_init_warm_start=is_init_warm_start,
        init_source=init_source,
        # This permits replacing the output itself, but no directory above it.
        attachment_sources={"init": f"{location}/job.json"} if output else {},
        centroid_columns=compute_column_fingerprint(output.job if output else None),
    )


def define_assign(
    points: Input | Location | None = None,
    *,
    centroids: Location | npt.NDArray[Any],
    dataset: str | None = None,
    metric: Literal["euclidean", "cosine"] = "euclidean",
    distances: bool = False,
) -> JobRequest:
    """Describe the labelling of points. `centroids` is a 2-D array or a k-means output."""
    source = output = None
    if not isinstance(centroids, np.ndarray):
        location = resolve_location(centroids)
        # Only the catalog knows whether this machine has the current generation.
        if not location.startswith(S3_SCHEME) and is_file(f"{location}/{GENERATION_FILE}"):
            message = f"{location} is an output on the workers; pass its centroids as an array"
            raise StaggerError("INVALID_INPUT", message)
        output = centroids if isinstance(centroids, Output) else Output(location)
        centroids = output.read_array("centroids")
        if not location.startswith(S3_SCHEME):
            source = CentroidSource(location, output.read_version(), centroids.shape)
    if centroids.ndim != 2:
        message = f"centroids must have 2 dimensions, but has the shape {centroids.shape}"
        raise StaggerError("INVALID_INPUT", message)
    return JobRequest(
        "assign",
        "points",
        points,
        dataset=dataset,
        parameters={"k": len(centroids), "metric": metric, "distances": distances or None},
        attachments={"centroids": encode_centroids(centroids, len(centroids))},
        init_source=source,
        attachment_sources={"centroids": f"{location}/centroids.npy"} if output else {},
        centroid_columns=compute_column_fingerprint(output.job if output else None),
    )


def _read_local_centroids(
    location: str, output: Output | None
) -> tuple[CentroidSource, npt.NDArray[Any] | None]:
    if output is None:
        return CentroidSource(location), None
    version = output.read_version()
    try:
        centroids = output.read_array("centroids")
    except StaggerError as error:
        # An earlier release wrote the centroids on only one of the workers' machines.
        if error.code != "NOT_FOUND":
            raise
        return CentroidSource(location, version), None
    return CentroidSource(location, version, centroids.shape), centroids


def check_centroid_shape(shape: tuple[int, ...], k: OptionValue) -> None:
    if len(shape) != 2 or shape[0] != k:
        raise StaggerError("INVALID_INPUT", f"warm_start has the shape {shape}, but k is {k}")


def encode_centroids(centroids: npt.NDArray[Any], k: OptionValue) -> bytes:
    """Return the attachment `init` or `centroids`."""
    check_centroid_shape(centroids.shape, k)
    check_not_masked(centroids, "centroids")
    return centroids.astype("<f4").tobytes()


def check_not_masked(values: Any, description: str) -> None:
    if np.ma.is_masked(values):
        message = f"{description} has masked values; remove their rows, or fill them"
        raise StaggerError("INVALID_INPUT", message)


def encode_request(request: JobRequest) -> dict[str, Any]:
    """Return the body of the submission, without its key, deadline and attachments."""
    return {
        "algorithm": request.algorithm,
        "kind": request.kind,
        "input": _encode_input(request.input),
        "dataset": request.dataset,
        "parameters": encode_options(request.parameters),
        "vertexList": _encode_input(request.vertex_list),
        "vertexValues": {name: _encode_input(rows) for name, rows in request.vertex_values.items()},
        "sync": request.sync,
        "tuning": encode_options(request.tuning),
    }


def strip_final_slashes(request: JobRequest) -> JobRequest:
    """Return `request` with the input locations that releases without fingerprints submitted."""

    def strip_slash(source: Input | Location) -> Input:
        source = source if isinstance(source, Input) else Input(source)
        return replace(source, location=resolve_location(source.location))

    return replace(
        request,
        input=request.input and strip_slash(request.input),
        vertex_list=request.vertex_list and strip_slash(request.vertex_list),
        vertex_values={name: strip_slash(rows) for name, rows in request.vertex_values.items()},
    )


def encode_options(options: Mapping[str, OptionValue]) -> dict[str, str]:
    return {
        name: _encode_option(name, value) for name, value in options.items() if value is not None
    }


def _encode_option(name: str, value: object) -> str:
    if isinstance(value, str | os.PathLike):
        return str(os.fspath(value))
    if isinstance(value, Iterable) and getattr(value, "ndim", None) != 0:
        raise StaggerError(
            "INVALID_INPUT",
            f"{name} must be a string, a path, a number or a boolean, but has the type "
            f"{type(value).__name__}",
        )
    return str(value).lower() if isinstance(value, bool | np.bool_) else str(value)


def _encode_input(source: Input | Location | None) -> dict[str, Any] | None:
    if source is None:
        return None
    if not isinstance(source, Input):
        source = Input(source)
    columns = source.columns if isinstance(source.columns, str) else ",".join(source.columns)
    options = {
        "columns": columns or None,
        "id-column": source.id_column,
        "file-count": source.file_count,
        **source.options,
    }
    return {"location": resolve_input_location(source.location), "options": encode_options(options)}
