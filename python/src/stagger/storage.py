"""Reads files and directories, by absolute path or s3:// URI."""

import os
import stat
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from stagger import s3
from stagger.errors import StaggerError
from stagger.locations import S3_SCHEME


class Entry(NamedTuple):
    """A child of a directory. `size` is None unless it is a file."""

    name: str
    size: int | None


def read_file(location: str) -> bytes | None:
    """Return None if the file is missing."""
    version = read_file_version(location)
    return version and version[0]


def read_file_version(location: str) -> tuple[bytes, object] | None:
    """Return the content and the modification time, or None if the file is missing."""
    try:
        if location.startswith(S3_SCHEME):
            return s3.read_object(location)
        with Path(location).open("rb") as file:
            return file.read(), os.fstat(file.fileno()).st_mtime_ns
    except (FileNotFoundError, NotADirectoryError):
        return None


def is_file(location: str) -> bool:
    if location.startswith(S3_SCHEME):
        return s3.has_object(location)
    return _get_file_size(Path(location)) is not None


def list_entries(directory: str) -> list[Entry]:
    """Return no entries if `directory` is missing. A missing bucket is an error."""
    if directory.startswith(S3_SCHEME):
        return [Entry(name, size) for name, size in s3.list_children(directory)]
    try:
        children = list(Path(directory).iterdir())
    except (FileNotFoundError, NotADirectoryError):
        return []
    return [Entry(child.name, _get_file_size(child)) for child in children]


@contextmanager
def translate_io_errors() -> Iterator[None]:
    """Raise UNAVAILABLE for an error of a file system."""
    try:
        yield
    except OSError as error:
        raise StaggerError("UNAVAILABLE", f"cannot read the output: {error}") from error


def _get_file_size(path: Path) -> int | None:
    try:
        status = path.stat()
    except (FileNotFoundError, NotADirectoryError):
        return None
    return status.st_size if stat.S_ISREG(status.st_mode) else None
