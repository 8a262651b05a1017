"""The temporary directory in which a call passes its data to the command line."""

import os
import re
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from stagger.engine import run_command
from stagger.errors import StaggerError
from stagger.jobs import OptionValue, check_not_masked
from stagger.locations import S3_SCHEME, Location
from stagger.outputs import Output
from stagger.tables import decode_dictionary, translate_conversion_errors

# Workers divide a file by row group, and an uploaded file must fit in one worker's memory.
ROW_GROUP_BYTES = 16 << 20
FILE_ROW_GROUP_COUNT = 8
FILE_SUFFIXES = re.compile(r"(\.[A-Za-z][A-Za-z0-9]*)*$")


def is_path(value: Any) -> bool:
    return isinstance(value, str | os.PathLike)


def is_path_list(value: Any) -> bool:
    return isinstance(value, list | tuple) and len(value) > 0 and all(map(is_path, value))


class Workspace:
    """Collects the options of one command in `options`, by their keywords."""

    def __init__(
        self, directory: Path, options: Mapping[str, OptionValue], cluster: Location | None
    ) -> None:
        self.options = dict(options)
        self._directory = directory
        self._cluster = cluster
        # What an error calls each temporary path.
        self._descriptions: dict[str, str] = {}
        self._has_input_in_memory = True

    def add_input_paths(self, paths: Location | Sequence[Location]) -> None:
        """Several paths become a directory of links, which sort in the order of `paths`."""
        paths = [paths] if isinstance(paths, str | os.PathLike) else paths
        self._has_input_in_memory = False
        locations = [os.fspath(path) for path in paths]
        if len(locations) == 1:
            self.options["input"] = locations[0]
            return
        directory = self._add_location("input", "input", "the list of paths")
        directory.mkdir()
        for index, path in enumerate(locations):
            if path.startswith(S3_SCHEME) or not Path(path).exists():
                raise StaggerError(
                    "INVALID_INPUT",
                    f"a list must have existing local paths, but has {path}; "
                    "pass one prefix or glob instead, such as s3://bucket/{a,b}.parquet",
                )
            # The rest of a name may state a shard count, which does not apply to the links.
            suffixes = FILE_SUFFIXES.search(Path(path).name)
            link = directory / f"{index:09}{suffixes[0] if suffixes else ''}"
            link.symlink_to(Path(path).resolve())
            self._descriptions[str(link)] = path
        # With a count, the command uploads the files although a machine is down.
        if self.options.get("file_count") is None and all(map(os.path.isfile, locations)):
            self.options["file_count"] = len(locations)

    def add_table(self, option: str, table: Any, description: str) -> None:
        """Write an Arrow table as Parquet, with its names, types and metadata."""
        row_bytes = sum(map(_estimate_row_bytes, table.columns))
        group_row_count = max(1, int(ROW_GROUP_BYTES / max(1, row_bytes)))
        file_row_count = FILE_ROW_GROUP_COUNT * group_row_count
        starts = range(0, max(1, len(table)), file_row_count)
        if option != "input" or len(starts) == 1:
            file = self._add_location(option, f"{option}.parquet", description)
            _write_parquet(file, table, group_row_count, description)
            return
        directory = self._add_location(option, option, description)
        directory.mkdir()
        self.options["file_count"] = len(starts)
        for start in starts:
            file = directory / f"{start:015}.parquet"
            self._descriptions[str(file)] = f"{description}[{start}:]"
            _write_parquet(file, table.slice(start, file_row_count), group_row_count, description)

    def add_array(self, option: str, values: Any, description: str) -> None:
        with translate_conversion_errors(f"{description} must be a 2-D array of numbers"):
            masked_array = np.ma.asarray(values)
        check_not_masked(masked_array, description)
        array = np.asarray(masked_array)
        if array.ndim != 2 or array.dtype.kind not in "fiub":
            raise StaggerError(
                "INVALID_INPUT",
                f"{description} must be a 2-D array of numbers, but has the shape {array.shape} "
                f"and the type {array.dtype}; for a list or column of vectors, pass "
                "numpy.stack(column)",
            )
        file = self._add_location(option, f"{option}.npy", description)
        np.save(file, np.ascontiguousarray(array))

    def run_job(self, name: str, *, shows_progress: bool) -> Output:
        self.options["output"] = str(self._directory / "output")
        try:
            self._run_command(name, shows_progress)
        except StaggerError as error:
            message = error.message
            for path in sorted(self._descriptions, key=len, reverse=True):
                message = message.replace(path, self._descriptions[path])
            if self._has_input_in_memory and "--columns" in message:
                message += ". In memory, columns= lists labels, or an array's indexes from 0"
            raise StaggerError(error.code, message) from None
        return Output(self._directory / "output")

    def _run_command(self, name: str, shows_progress: bool) -> None:
        try:
            run_command(name, self.options, self._cluster, shows_progress=shows_progress)
        except StaggerError as error:
            # The command uploads no directory that may be one machine's shard. This one is whole.
            is_hidden = error.code == "PATH_NOT_VISIBLE" and str(self._directory) in error.message
            if not is_hidden or self.options.get("upload") not in (None, "auto"):
                raise
            options = self.options | {"upload": "always"}
            run_command(name, options, self._cluster, shows_progress=shows_progress)

    def _add_location(self, option: str, name: str, description: str) -> Path:
        path = self._directory / name
        self.options[option] = str(path)
        self._descriptions[str(path)] = description
        return path


def _estimate_row_bytes(column: Any) -> float:
    """Return the mean size of a value of `column` without its dictionary."""
    is_dictionary = pa.types.is_dictionary(column.type)
    arrays = [chunk.dictionary if is_dictionary else chunk for chunk in column.chunks]
    return float(sum(array.nbytes for array in arrays) / max(1, sum(map(len, arrays))))


def _write_parquet(file: Path, table: Any, group_row_count: int, description: str) -> None:
    """Decodes dictionaries, since each row group would otherwise store all of their values."""

    def decode_rows(start: int, row_count: int) -> Any:
        columns = list(map(decode_dictionary, table.slice(start, row_count).columns))
        return pa.table(columns, names=table.column_names, metadata=table.schema.metadata)

    with (
        translate_conversion_errors(f"{description} has a column that Parquet cannot store"),
        pq.ParquetWriter(
            file,
            decode_rows(0, 0).schema,
            compression="none",
            use_dictionary=[
                item.name for item in table.schema if pa.types.is_dictionary(item.type)
            ],
            write_statistics=False,
        ) as writer,
    ):
        for start in range(0, len(table), group_row_count):
            writer.write_table(decode_rows(start, group_row_count))
