"""Finds the input files that replacing an output would delete."""

import fnmatch
import os
import re
from collections.abc import Iterator
from pathlib import Path

from stagger.errors import StaggerError
from stagger.jobs import JobRequest, encode_request
from stagger.locations import S3_SCHEME
from stagger.storage import Entry, is_file, list_entries

GLOB_CHARACTER = re.compile(r"[*?\[{]")
RESULT_FILE = re.compile(
    r"(_stagger-staging-[^/]+/content/)?(job\.json|[^/]+/part-\d{5,}\.(tsv|parquet|npy))"
)


def check_input_survives(source: str, output: str, *, is_main_input: bool, overwrite: bool) -> None:
    """Raise if a file of `source` lies in `output`. A side input may be a table of that output."""
    if is_main_input and _find_relative_name(source, output) is not None:
        raise _create_error(source, output)
    for file in _list_reachable_files(source, output) if overwrite else ():
        name = _find_relative_name(file, output)
        if name is not None and (is_main_input or not RESULT_FILE.fullmatch(name)):
            raise _create_error(file, output)


def check_side_inputs_survive(request: JobRequest, output: str, *, overwrite: bool) -> None:
    """Check the side inputs before their job runs."""
    body = encode_request(request)
    inputs = filter(None, [body["vertexList"], *body["vertexValues"].values()])
    for source in [*(item["location"] for item in inputs), *request.attachment_sources.values()]:
        check_input_survives(source, output, is_main_input=False, overwrite=overwrite)


def _create_error(source: str, output: str) -> StaggerError:
    return StaggerError("INVALID_INPUT", f"output {output} contains the input {source}")


def _find_relative_name(location: str, directory: str) -> str | None:
    location, directory = (
        (path if path.startswith(S3_SCHEME) else os.path.realpath(path)).rstrip("/") + "/"
        for path in (location, directory)
    )
    return location.removeprefix(directory).rstrip("/") if location.startswith(directory) else None


def _list_reachable_files(source: str, output: str) -> list[str]:
    if source.startswith(S3_SCHEME):
        # S3 has no links, so a listing finds only the keys that start like the input.
        prefix = GLOB_CHARACTER.split(source)[0]
        if not (output.startswith(prefix) or prefix.startswith(output)):
            return []
    elif not Path(output).is_dir():
        return []
    try:
        return list(_list_files(source))
    except OSError:
        # Only the workers see the input.
        return []


def _list_files(location: str) -> Iterator[str]:
    """Expand the file, directory or glob `location` as the workers do."""
    if not location.endswith("/") and is_file(location):
        yield location
    elif entries := _list_visible_entries(location):
        for entry in entries:
            child = f"{location.removesuffix('/')}/{entry.name}"
            yield from _list_files(f"{child}/") if entry.size is None else [child]
    elif match := re.fullmatch(r"([^*?\[{]*/)([^/]*[*?\[{][^/]*)(.*)", location):
        directory, pattern, remainder = match.groups()
        for entry in _list_visible_entries(directory):
            if _matches_glob(entry.name, pattern) and entry.name != pattern:
                yield from _list_files(directory + entry.name + remainder)


def _list_visible_entries(directory: str) -> list[Entry]:
    entries = list_entries(directory)
    return [entry for entry in entries if not re.fullmatch(r"\..*|_[^=]*", entry.name)]


def _matches_glob(name: str, pattern: str) -> bool:
    if match := re.fullmatch(r"(.*?)\{(.*?)\}(.*)", pattern):
        start, choices, end = match.groups()
        return any(_matches_glob(name, start + choice + end) for choice in choices.split(","))
    return fnmatch.fnmatchcase(name, pattern)
