"""Finds the whole output of a location whose replacement was interrupted."""

import hashlib
import json
import os
import uuid
from pathlib import Path

from stagger.locations import S3_SCHEME, open_filesystem, read_file

JOB_FILE = "job.json"
CLAIM_FILE = "_stagger-incomplete"


def find_staged_output(location: str) -> str | None:
    """Return the hidden directory with the output, if an overwrite left `location` without one."""
    is_on_s3 = location.startswith(S3_SCHEME)
    return _find_new_s3_output(location) if is_on_s3 else _find_earlier_local_output(location)


def _find_new_s3_output(location: str) -> str | None:
    filesystem, path = open_filesystem(location)
    if filesystem.get_file_info(f"{path}/{JOB_FILE}").is_file:
        return None
    try:
        claim = json.loads(read_file(filesystem, f"{path}/{CLAIM_FILE}") or "{}")
    except FileNotFoundError:
        return None
    if not claim.get("replacedJobFile"):
        return None
    content = f"_stagger-staging-{claim['owner']}/content"
    is_whole = filesystem.get_file_info(f"{path}/{content}/{JOB_FILE}").is_file
    return f"{location}/{content}" if is_whole else None


def _find_earlier_local_output(location: str) -> str | None:
    target = Path(os.path.realpath(location))
    if target.exists():
        return None
    digest = hashlib.md5(os.fsencode(target.name), usedforsecurity=False).digest()
    target_id = uuid.UUID(bytes=digest, version=3)
    for previous in target.parent.glob(f".stagger-staging-*/previous-{target_id}"):
        # The content of an export that has replaced the output is no longer beside it.
        if any(previous.with_name(name).exists() for name in ("content", f"claim-{target_id}")):
            return str(previous)
    return None
