"""Finds the whole output of a location whose replacement was interrupted."""

import hashlib
import json
import os
import uuid
from collections.abc import Iterator
from pathlib import Path

from stagger.errors import StaggerError
from stagger.locations import S3_SCHEME
from stagger.storage import is_file, list_entries, read_file

JOB_FILE = "job.json"
CLAIM_FILE = "_stagger-incomplete"
LOCAL_STAGING_PREFIX = ".stagger-staging-"
PREVIOUS_PREFIX = "previous-"


def find_staged_output(location: str) -> str | None:
    """Return the hidden directory with the output, if an overwrite left `location` without one.

    Raises UNAVAILABLE if it left no whole output anywhere.
    """
    is_on_s3 = location.startswith(S3_SCHEME)
    return _find_new_s3_output(location) if is_on_s3 else _find_earlier_local_output(location)


def list_output_names(parent: str, before: str | None) -> set[str]:
    """Return the names in `parent` below `before`, with those that an overwrite has hidden."""
    names = {
        entry.name
        for entry in list_entries(parent)
        if entry.size is None and not entry.name.startswith(LOCAL_STAGING_PREFIX)
    }
    known_ids = {_compute_target_id(name) for name in (*names, before or "")}
    for previous in [] if parent.startswith(S3_SCHEME) else _list_hidden_outputs(Path(parent)):
        if name := read_file(str(previous.with_name("target-name"))):
            names.add(name.decode())
        elif previous.name.removeprefix(PREVIOUS_PREFIX) not in known_ids:
            raise StaggerError(
                "UNAVAILABLE",
                f"an interrupted overwrite by an earlier release has moved an output of {parent} "
                f"to {previous}; move it back, or repeat its export",
            )
    return {name for name in names if before is None or name < before}


def _find_new_s3_output(location: str) -> str | None:
    if is_file(f"{location}/{JOB_FILE}"):
        return None
    claim = json.loads(read_file(f"{location}/{CLAIM_FILE}") or "{}")
    if not claim.get("replacedJobFile"):
        return None
    content = f"{location}/_stagger-staging-{claim['owner']}/content"
    if is_file(f"{content}/{JOB_FILE}"):
        return content
    if is_file(f"{location}/{JOB_FILE}"):
        # The publication has ended since the first request.
        return None
    message = f"an unfinished overwrite has left no whole output in {location}; export it again"
    raise StaggerError("UNAVAILABLE", message)


def _find_earlier_local_output(location: str) -> str | None:
    target = Path(os.path.realpath(location))
    if target.exists():
        return None
    name = PREVIOUS_PREFIX + _compute_target_id(target.name)
    hidden_outputs = _list_hidden_outputs(target.parent)
    return next((str(previous) for previous in hidden_outputs if previous.name == name), None)


def _list_hidden_outputs(parent: Path) -> Iterator[Path]:
    for previous in parent.glob(f"{LOCAL_STAGING_PREFIX}*/{PREVIOUS_PREFIX}*"):
        claim_name = "claim-" + previous.name.removeprefix(PREVIOUS_PREFIX)
        # The content of an export that has replaced the output is no longer beside it.
        if any(previous.with_name(name).exists() for name in ("content", claim_name)):
            yield previous


def _compute_target_id(name: str) -> str:
    digest = hashlib.md5(os.fsencode(name), usedforsecurity=False).digest()
    return str(uuid.UUID(bytes=digest, version=3))
