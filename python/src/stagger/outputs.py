"""Reads the output directory of a job."""

import io
import re
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Literal, NamedTuple, NoReturn

import numpy as np
import numpy.typing as npt
import pandas as pd
import pyarrow as pa
from pyarrow import csv, parquet

from stagger.errors import StaggerError
from stagger.locations import S3_SCHEME, Location, resolve_location
from stagger.recovery import JOB_FILE, find_staged_output, list_output_names
from stagger.status import JobStatus
from stagger.storage import is_file, list_entries, read_file, read_file_version, translate_io_errors
from stagger.tables import widen_text_type

GENERATION_FILE = "_GENERATION"
TOP_FILE = "top.tsv"
# A block must hold a row, whose id of up to 1 MiB doubles if it consists of quotes.
TSV_BLOCK_BYTES = 4 << 20
COMPRESSION_SUFFIX = r"(?i:\.(gz|gzip|zst|zstd|bz2))?"
PART_NAME = re.compile(r"(?P<id>part-\d+\.(?P<format>tsv|parquet))" + COMPRESSION_SUFFIX)
SLICE_NAME = re.compile(r"(?P<id>part-\d+\.npy)" + COMPRESSION_SUFFIX)
CLUSTER_ARRAYS = ("centroids", "cluster-sizes", "initial-centroids")
LABEL_ALGORITHMS = ("kmeans", "assign")
CODECS_BY_MAGIC = {
    b"\x1f\x8b": "gzip",
    b"\x28\xb5\x2f\xfd": "zstd",
    b"P*M\x18": "zstd",
    b"BZh": "bz2",
}


class OutputVersion(NamedTuple):
    """Identifies a directory. `generation` is 0 unless it is from an output on the workers."""

    job_id: str
    generation: int
    is_copy: bool


class Output:
    """A published output directory. Needs no cluster.

    During an unfinished overwrite, `location` is the hidden directory that has a whole output.
    """

    @translate_io_errors()
    def __init__(self, location: Location) -> None:
        location = resolve_location(location)
        self.location = find_staged_output(location) or location
        self._job: JobStatus | None = self._read_job()

    @property
    def job(self) -> JobStatus:
        """The content of job.json."""
        if self._job is None:
            raise StaggerError("NOT_FOUND", f"the record of {self.location} has no job status")
        return self._job

    def __fspath__(self) -> str:
        return self.location

    def __repr__(self) -> str:
        return f"Output({self.location!r})"

    @translate_io_errors()
    def read_table(self, name: str, *, ids: Literal["auto", "string"] = "auto") -> pd.DataFrame:
        """Read a table such as `ranks` or `assignments`, with the columns `id` and `value`.

        The `assignments` of a job with `distances` and an id column also have `distance`.
        Parquet stores the type of its ids. TSV ids become int64 or uint64 if all of them are
        integers in canonical form, unless `ids` is "string". Bytes that are not UTF-8 are decoded
        with the error handler "surrogateescape".
        """
        _check_id_type(ids)
        with self._guard_read():
            part_names = self._list_parts(name)
            parts = [part for part in map(self._read_part, part_names) if part is not None]
            is_on_workers = is_file(f"{self.location}/{GENERATION_FILE}")
        if not parts:
            raise StaggerError("NOT_FOUND", f"{self.location} has no table {name!r}")
        table = concatenate_parts(parts)
        self._check_row_count(name, len(table), is_on_workers=is_on_workers)
        if ".tsv" in part_names[0]:
            return _decode_tsv_table(table, parses_ids=ids != "string")
        if ids == "string" and pa.types.is_integer(table["id"].type):
            table = table.set_column(0, "id", table["id"].cast(pa.large_string()))
        return convert_parquet_table(table)

    @translate_io_errors()
    def read_top(self, *, ids: Literal["auto", "string"] = "auto") -> pd.DataFrame:
        """Read the highest ranks of an export with `top`, highest first, like a TSV table."""
        _check_id_type(ids)
        with self._guard_read():
            table = self._read_part(TOP_FILE)
        if table is None:
            raise StaggerError("NOT_FOUND", f"{self.location}/{TOP_FILE} is empty")
        return _decode_tsv_table(table, parses_ids=ids != "string")

    @translate_io_errors()
    def read_array(self, name: str) -> npt.NDArray[Any]:
        """Read an array such as `centroids` or `cluster-sizes`."""
        with self._guard_read():
            has_slices = self.job.algorithm in LABEL_ALGORITHMS
            if (
                has_slices
                and not is_file(f"{self.location}/{name}.npy")
                and (names := self._list_parts(name, SLICE_NAME))
            ):
                return self._read_slices(name, names)
            content = self._read_file(f"{name}.npy")
        array: npt.NDArray[Any] = np.load(io.BytesIO(content))
        return array

    def _read_slices(self, name: str, slice_names: list[str]) -> npt.NDArray[Any]:
        """Join an array of an output on the workers, whose slices are named by their first rows."""
        slices: list[npt.NDArray[Any]] = []
        row_count = 0
        for slice_name in slice_names:
            if not slice_name.startswith(f"{name}/part-{row_count:012}."):
                break
            try:
                slices.append(np.load(io.BytesIO(_decompress_part(self._read_file(slice_name)))))
            except (EOFError, ValueError) as error:
                message = f"{self.location}/{slice_name} is truncated"
                raise StaggerError("UNAVAILABLE", message) from error
            row_count += len(slices[-1])
        self._check_row_count(name, row_count, is_on_workers=True)
        return np.concatenate(slices)

    @translate_io_errors()
    def read_version(self) -> OutputVersion:
        """Return what the catalog compares with its record. `location` must be a local path."""
        with self._guard_read():
            generation = (read_file(f"{self.location}/{GENERATION_FILE}") or b"").strip()
            inode = (read_file(f"{self.location}/_INODE") or b"").strip()
            is_copy = bool(inode) and inode != b"%d" % Path(self.location).stat().st_ino
        return OutputVersion(self.job.id, int(generation) if generation.isdigit() else 0, is_copy)

    @translate_io_errors()
    def check_format(self, output_format: str) -> None:
        """Raise CONFLICT if the output was exported with another `output_format`."""
        entries = list_entries(self.location)
        if not entries:
            raise FileNotFoundError(self.location)
        tables = [entry.name for entry in entries if entry.size is None]
        parts = (part for table in tables for part in list_entries(f"{self.location}/{table}"))
        matches = (PART_NAME.fullmatch(part.name) for part in parts)
        formats = {match["format"] for match in matches if match}
        if not formats and self.job.algorithm in LABEL_ALGORITHMS:
            # Only the format "parquet" adds a table to the array of labels.
            formats = {"tsv"}
        if formats and output_format not in formats:
            raise StaggerError(
                "CONFLICT",
                f"{self.location} has the output_format {min(formats)!r}, not {output_format!r}. "
                "Pass overwrite=True to export it again",
            )

    @translate_io_errors()
    def check_top_count(self, top: int | None) -> None:
        """Raise CONFLICT if `top` is set, and the output has another number of highest ranks."""
        if top is None:
            return
        row_count = len(self.read_top()) if is_file(f"{self.location}/{TOP_FILE}") else 0
        if row_count != min(top, self.job.metrics.get("vertexCount", top)):
            raise StaggerError(
                "CONFLICT",
                f"{self.location} has {row_count} rows in {TOP_FILE}, but top is {top}. "
                "Pass overwrite=True to export it again",
            )

    @contextmanager
    def _guard_read(self) -> Iterator[None]:
        """Raises CONFLICT unless the files are those of `job` from its start to its end."""
        version = self._read_job_file()
        job = self._read_job()
        if (job.id, job.state, job.rounds) != (self.job.id, self.job.state, self.job.rounds):
            raise StaggerError("CONFLICT", f"{self.location} now has another result; open it again")
        try:
            yield
        finally:
            if self._read_job_file() != version:
                message = f"{self.location} was replaced while it was read; open it again"
                raise StaggerError("CONFLICT", message)

    def _read_job_file(self) -> tuple[bytes, object] | None:
        """Each export to S3 has other bytes in job.json, and each local one has another time."""
        return read_file_version(f"{self.location}/{JOB_FILE}")

    def _read_job(self) -> JobStatus:
        try:
            return JobStatus.model_validate_json(self._read_file(JOB_FILE))
        except ValueError as error:
            message = f"{self.location} has no {JOB_FILE} of a Stagger job"
            raise StaggerError("NOT_FOUND", message) from error

    def _check_row_count(self, name: str, row_count: int, *, is_on_workers: bool) -> None:
        metrics = self.job.metrics
        expected_count = metrics.get("vertexCount", metrics.get("pointCount"))
        if is_on_workers and self.job.algorithm in LABEL_ALGORITHMS and name in CLUSTER_ARRAYS:
            expected_count = int(self.job.parameters["k"])
        if is_on_workers and row_count != expected_count:
            raise StaggerError(
                "NOT_FOUND",
                f"{self.location} was written on the workers' disks, and has {row_count} rows of "
                f"{name!r} where the job has {expected_count}; copy every machine's parts into it",
            )
        # Other tables, such as cluster-sizes or a custom job's, may have fewer rows.
        algorithm = self.job.algorithm
        is_vertex_table = algorithm in ("pagerank", "wcc", "bfs", "sssp")
        has_all_rows = is_vertex_table or (algorithm in LABEL_ALGORITHMS and name == "assignments")
        if has_all_rows and expected_count is not None and row_count < expected_count:
            raise StaggerError(
                "NOT_FOUND",
                f"{self.location} has {row_count} rows of {name!r} where the job has "
                f"{expected_count}; a part is missing or truncated",
            )

    def _list_parts(self, name: str, pattern: re.Pattern[str] = PART_NAME) -> list[str]:
        entries = list_entries(f"{self.location}/{name}")
        names_by_id: dict[str, str] = {}
        # An interrupted compression leaves both files. The uncompressed one sorts first.
        for base_name in sorted(entry.name for entry in entries if entry.size):
            if match := pattern.fullmatch(base_name):
                names_by_id.setdefault(match["id"], f"{name}/{base_name}")
        return list(names_by_id.values())

    def _read_part(self, name: str) -> pa.Table | None:
        content = self._read_file(name)
        if not name.endswith((".tsv", ".parquet")):
            content = _decompress_part(content)
        if not content:
            return None
        is_parquet = ".parquet" in name
        if not content.endswith(b"PAR1" if is_parquet else b"\n"):
            raise StaggerError("UNAVAILABLE", f"{self.location}/{name} is truncated")
        if is_parquet:
            return parquet.ParquetFile(pa.BufferReader(content)).read()
        column_types = {"f0": pa.binary(), "f1": pa.string(), "f2": pa.float32()}
        table = csv.read_csv(
            pa.BufferReader(content),
            csv.ReadOptions(autogenerate_column_names=True, block_size=TSV_BLOCK_BYTES),
            csv.ParseOptions(delimiter="\t", newlines_in_values=True),
            csv.ConvertOptions(column_types=column_types),
        )
        return table.rename_columns(["id", "value", "distance"][: table.num_columns])

    def _read_file(self, name: str) -> bytes:
        content = read_file(f"{self.location}/{name}")
        if content is None:
            raise StaggerError("NOT_FOUND", f"{self.location} has no {name}")
        return content


class WorkerOutput(Output):
    """An output that only the workers have. It can be a warm start, but reads raise NOT_FOUND."""

    def __init__(self, location: str, job: JobStatus | None) -> None:
        self.location = location
        self._job = job

    def _guard_read(self) -> NoReturn:
        raise StaggerError("NOT_FOUND", f"only the workers have the current {self.location}")


@translate_io_errors()
def find_output(location: Location) -> Output | None:
    """Return the output at `location`, unless it is missing or incomplete."""
    location = resolve_location(location)
    output = find_whole_output(location) if is_file(f"{location}/{JOB_FILE}") else None
    # A caller may go on to read `location` itself, or skip the export that would repair it.
    is_published = output and output.location == location
    return output if output and is_published and output.job.state == "COMPLETE" else None


@translate_io_errors()
def find_latest_visible_output(parent: str, before: str | None) -> Output | None:
    """Return the complete output in `parent` on this machine that sorts last before `before`."""
    names = sorted(list_output_names(parent, before), reverse=True)
    outputs = (find_whole_output(f"{parent}/{name}") for name in names)
    return next((output for output in outputs if output and output.job.state == "COMPLETE"), None)


def find_whole_output(location: str) -> Output | None:
    """Return `Output(location)`, which may be hidden or of an unfinished job, if it exists."""
    # An overwrite that starts or ends during the first attempt moves job.json.
    for _ in range(2):
        try:
            return Output(location)
        except StaggerError as error:
            if error.code != "NOT_FOUND":
                raise
    return None


@translate_io_errors()
def check_no_generation(location: str) -> None:
    """Raise CONFLICT if `location` is one machine's part of an output on the workers, or a copy."""
    if not location.startswith(S3_SCHEME) and is_file(f"{location}/{GENERATION_FILE}"):
        raise StaggerError(
            "CONFLICT",
            f"{location} has a {GENERATION_FILE}, so it is an output on the workers or a copy of "
            "one; choose another output, call delete_output first, or remove the copy",
        )


def concatenate_parts(parts: list[pa.Table]) -> pa.Table:
    """Text ids get 64-bit offsets, and are binary if those of any part are."""
    id_types = [widen_text_type(part["id"].type) for part in parts]
    id_type = pa.large_binary() if pa.large_binary() in id_types else id_types[0]
    return pa.concat_tables(part.set_column(0, "id", part["id"].cast(id_type)) for part in parts)


def convert_parquet_table(table: pa.Table) -> pd.DataFrame:
    """Convert the result of `concatenate_parts`. Binary ids are decoded like those of TSV."""
    frame: pd.DataFrame = table.drop_columns("id").to_pandas()
    ids = table["id"]
    is_binary = pa.types.is_large_binary(ids.type)
    frame.insert(0, "id", _decode_ids(ids, parses_ids=False) if is_binary else ids.to_pandas())
    return frame


def _check_id_type(ids: str) -> None:
    if ids not in ("auto", "string"):
        raise StaggerError("INVALID_INPUT", f"ids must be 'auto' or 'string', but is {ids!r}")


def _decompress_part(content: bytes) -> bytes:
    for magic, codec in CODECS_BY_MAGIC.items():
        if content.startswith(magic):
            return bytes(pa.CompressedInputStream(pa.BufferReader(content), codec).read())
    return content


def _decode_tsv_table(table: pa.Table, *, parses_ids: bool) -> pd.DataFrame:
    values = _parse_integers(table["value"])
    if values.type == pa.string():
        values = values.cast(pa.float64())
    ids = _decode_ids(table["id"], parses_ids=parses_ids)
    others = {name: table[name].to_pandas() for name in table.column_names[2:]}
    return pd.DataFrame({"id": ids, "value": values.to_pandas(), **others})


def _decode_ids(ids: pa.ChunkedArray, *, parses_ids: bool) -> Any:
    try:
        strings = ids.cast(pa.large_string())
    except pa.ArrowInvalid:
        # Arrow strings, the default of pandas, cannot hold surrogates.
        decoded = [value.decode(errors="surrogateescape") for value in ids.to_pylist()]
        return pd.Series(decoded, dtype=object)
    return (_parse_integers(strings) if parses_ids else strings).to_pandas()


def _parse_integers(strings: pa.ChunkedArray) -> pa.ChunkedArray:
    """Return `strings` unchanged unless the conversion is reversible: "007" stays a string."""
    for integer_type in (pa.int64(), pa.uint64()):
        try:
            integers = strings.cast(integer_type)
        except pa.ArrowInvalid:
            continue
        if integers.cast(strings.type).equals(strings):
            return integers
    return strings
