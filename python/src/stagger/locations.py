"""Local paths and s3:// URIs."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from pyarrow import fs

from stagger.errors import StaggerError

Location = str | os.PathLike[str]
S3_SCHEME = "s3://"
# PyArrow reports an S3 response with a truncated header as a success without content.
S3_ATTEMPT_COUNT = 3


def resolve_location(location: Location) -> str:
    """Return an s3:// URI or an absolute path, since workers have other working directories."""
    text = os.fspath(location)
    if text.startswith(S3_SCHEME):
        return text.rstrip("/")
    if not text or "://" in text:
        raise StaggerError("INVALID_INPUT", f"expected a path or an s3:// URI, but got {text!r}")
    return str(Path(text).absolute())


def resolve_input_location(location: Location) -> str:
    """Keep a final slash on S3, where it selects the prefix over an object of the same name."""
    text = os.fspath(location)
    is_prefix = text.startswith(S3_SCHEME) and text.endswith("/")
    return resolve_location(text) + ("/" if is_prefix else "")


def open_filesystem(location: str) -> tuple[fs.FileSystem, str]:
    """Return the file system of a resolved `location`, and its path there."""
    if not location.startswith(S3_SCHEME):
        return fs.LocalFileSystem(), location
    # As on the workers, no default leads to an instance metadata service.
    key_id = _get_variable("AWS_ACCESS_KEY_ID")
    filesystem = fs.S3FileSystem(
        access_key=key_id,
        secret_key=_get_variable("AWS_SECRET_ACCESS_KEY"),
        session_token=_get_variable("AWS_SESSION_TOKEN"),
        anonymous=not (key_id or _get_variable("STAGGER_S3_CREDENTIALS")),
        region=_get_variable("AWS_REGION", "AWS_DEFAULT_REGION") or "us-east-1",
        endpoint_override=_get_variable("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"),
        # The delays double, and sum to 51 s.
        retry_strategy=fs.AwsDefaultS3RetryStrategy(max_attempts=11),
    )
    return filesystem, location.removeprefix(S3_SCHEME)


def read_file(filesystem: fs.FileSystem, path: str) -> bytes:
    """Return the content of `path`. Repeats an S3 request whose response has no content."""
    if not isinstance(filesystem, fs.S3FileSystem):
        with filesystem.open_input_file(path) as file:
            return bytes(file.read())
    is_empty = True
    for _ in range(S3_ATTEMPT_COUNT):
        with filesystem.open_input_file(path) as file:
            size = file.size()
            if size <= 0:
                continue
            is_empty = False
            # PyArrow's byte count does not show whether it has written to the buffer.
            sentinel = os.urandom(min(size, 16))
            buffer = bytearray(size)
            buffer[-len(sentinel) :] = sentinel
            if file.readinto(buffer) == size and not buffer.endswith(sentinel):
                return bytes(buffer)
    if is_empty:
        return b""
    raise OSError(f"{S3_ATTEMPT_COUNT} responses for {S3_SCHEME}{path} were truncated")


def read_modified_nanos(filesystem: fs.FileSystem, path: str) -> int | None:
    """Return the modification time of the non-empty file `path`, or None if it is missing."""
    for _ in range(S3_ATTEMPT_COUNT):
        entry = filesystem.get_file_info(path)
        if not entry.is_file or (entry.size and entry.mtime_ns):
            break
    modified_nanos: int | None = entry.mtime_ns
    return modified_nanos


def list_entries(filesystem: fs.FileSystem, selector: fs.FileSelector) -> list[fs.FileInfo]:
    """On S3, return the longest of several listings, since a truncated page ends a listing."""
    attempt_count = S3_ATTEMPT_COUNT if isinstance(filesystem, fs.S3FileSystem) else 1
    listings = [list(filesystem.get_file_info(selector)) for _ in range(attempt_count)]
    return max(reversed(listings), key=len)


@contextmanager
def translate_io_errors() -> Iterator[None]:
    """Raise UNAVAILABLE for an error of a file system."""
    try:
        yield
    except OSError as error:
        raise StaggerError("UNAVAILABLE", f"cannot read the output: {error}") from error


def _get_variable(*names: str) -> str | None:
    return next(filter(None, map(os.environ.get, names)), None)
