"""Local paths and s3:// URIs."""

import os
from pathlib import Path

from stagger.errors import StaggerError

Location = str | os.PathLike[str]
S3_SCHEME = "s3://"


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
