"""Decides whether an earlier job with the same key is the job that a request asks for."""

import hashlib
import json
import re
from collections.abc import Collection
from datetime import datetime
from typing import Any

from pydantic import TypeAdapter

from stagger.errors import StaggerError
from stagger.jobs import JobRequest, encode_request
from stagger.status import JobStatus

ARGUMENTS = "arguments"
# `KEY` in a job that `run_job` has named `KEY/N`. A caller's own key may have the same form.
BASE_KEY = "baseKey"
VERSION_PREFIX = "version "
HOST_DIGEST_PREFIX = "hostDigest "
COPY_SEPARATOR = re.compile("[@,]")
HOST_DIGEST = re.compile(r" (\S+)=([0-9a-f]+)")


def compute_argument_digest(request: JobRequest, *, includes_file_counts: bool = True) -> str:
    attachments = {
        name: hashlib.sha256(content).hexdigest()
        for name, content in request.attachments.items()
        if not (name == "init" and request.is_init_warm_start)
    }
    identity = _encode_identity(request)
    if not includes_file_counts:
        for source in _select_inputs(identity).values():
            source["options"].pop("file-count", None)
    document = json.dumps([identity, attachments], sort_keys=True)
    return hashlib.sha256(document.encode()).hexdigest()


def list_listing_requests(
    request: JobRequest, absent_hosts: Collection[str]
) -> list[dict[str, str]]:
    """Return the body of `POST /v1/listings` for each input that determines the result."""
    listings = []
    vertex_values = _encode_identity(request)["vertexValues"]
    for source in _encode_inputs(request).values():
        listing = {"location": source["location"]}
        if request.algorithm == "pagerank" and source == vertex_values.get("warm-start"):
            listing["role"] = "pagerank-warm-start"
        elif source in vertex_values.values():
            listing["role"] = "vertex-values"
        if "file-count" in source["options"]:
            listing["fileCount"] = source["options"]["file-count"]
        if absent_hosts:
            listing["acceptLostShards"] = ",".join(sorted(absent_hosts))
        listings.append(listing)
    return listings


def encode_listing(listing: JobStatus, *, lacks_hosts: bool) -> str:
    """Return the digest of an input, followed by `HOST=DIGEST` unless all hosts share its files."""
    digests_by_host = {
        name.removeprefix(HOST_DIGEST_PREFIX): int(digest)
        for name, digest in sorted(listing.metrics.items())
        if name.startswith(HOST_DIGEST_PREFIX)
    }
    parts = [str(listing.metrics["inputDigest"])]
    if lacks_hosts or len(set(digests_by_host.values())) > 1:
        parts += [f"{host}={digest:x}" for host, digest in digests_by_host.items()]
    return " ".join(parts)


def _is_unchanged(earlier: str, current: str) -> bool:
    """Compare two fingerprints. If a listing lacks hosts, compare the files of the other hosts."""
    earlier_digest, earlier_hosts = _decode_listing(earlier)
    current_digest, current_hosts = _decode_listing(current)
    return earlier_digest == current_digest or (
        bool(current_hosts and earlier_hosts.keys() - current_hosts.keys())
        and all(earlier_hosts.get(host, "0") == digest for host, digest in current_hosts.items())
    )


def _matches_version(earlier: str | None, current: str | None) -> bool:
    """Compare two entries of `inputVersions`, either of which may lack the copies of some hosts."""
    if not earlier or not current:
        return False
    earlier_content, earlier_hosts = _decode_version(earlier)
    current_content, current_hosts = _decode_version(current)
    # A digest of the checksums of all bytes may follow that of the samples.
    if ":" in earlier_content and ":" in current_content:
        return earlier_content == current_content
    has_same_samples = _get_content_digest(earlier) == _get_content_digest(current)
    fewer_hosts, more_hosts = sorted([set(earlier_hosts), set(current_hosts)], key=len)
    return has_same_samples and fewer_hosts <= more_hosts


def _decode_version(version: str) -> tuple[str, dict[str, list[str]]]:
    """Return the content's digest, and the hosts with each copy's digest: none if all have it."""
    content, *copies = version.split()
    return content, {digest: hosts for digest, *hosts in map(COPY_SEPARATOR.split, copies)}


def _decode_listing(fingerprint: str) -> tuple[str, dict[str, str]]:
    return HOST_DIGEST.sub("", fingerprint), dict(HOST_DIGEST.findall(fingerprint))


def has_listed_all_inputs(job: JobStatus, request: JobRequest) -> bool:
    """Return whether `job` has recorded which files of each input it reads."""
    return _encode_inputs(request).keys() <= _get_read_versions(job).keys()


def check_arguments(job: JobStatus, request: JobRequest) -> None:
    """Raise CONFLICT if `job`, which has fingerprints, was submitted with other arguments.

    A count may have accepted a loss, so it must be repeated. One may be added to a job without any.
    """
    if job.fingerprints[ARGUMENTS] == compute_argument_digest(request):
        return
    if job.fingerprints[ARGUMENTS] != compute_argument_digest(request, includes_file_counts=False):
        raise _describe_conflict(job, "other arguments")
    source = _encode_inputs(request).get("input")
    stated_count = str(source["options"].get("file-count", "")) if source else ""
    listed_count = job.metrics.get("inputFileCount")
    if stated_count not in ("", "any") and listed_count and stated_count != str(int(listed_count)):
        raise _describe_conflict(job, f"{listed_count:.0f} input files instead of {stated_count}")


def check_fingerprints(job: JobStatus, request: JobRequest, fingerprints: dict[str, str]) -> None:
    """Raise CONFLICT if an input differs. A deleted input has none, and `job` needs none."""
    for name, source in _encode_inputs(request).items():
        location = source["location"]
        if location in fingerprints and not _has_same_input(job, name, location, fingerprints):
            raise _describe_conflict(job, f"an earlier state of {location}")
    name = f"dataset {request.dataset}"
    if name in fingerprints and not _has_same_dataset(job, name, fingerprints[name]):
        raise _describe_conflict(job, f"an earlier state of {name}")


def _has_same_dataset(job: JobStatus, name: str, create_time: str) -> bool:
    if name in job.fingerprints:
        return job.fingerprints[name] == create_time
    # The import has ended between the client's request for the datasets and the submission.
    return TypeAdapter(datetime).validate_python(create_time) <= job.submit_time


def _has_same_input(job: JobStatus, name: str, location: str, fingerprints: dict[str, str]) -> bool:
    """Compare with the submission's listing, unless `job` has read other files than it found."""
    current, current_version = fingerprints[location], fingerprints.get(VERSION_PREFIX + location)
    submitted_version = job.fingerprints.get(VERSION_PREFIX + location)
    read_version = _get_read_versions(job).get(name)
    if _matches_version(read_version, current_version):
        return True
    if _matches_remaining_hosts(read_version, current_version, current):
        return True
    has_read_other_files = (
        read_version is not None
        and submitted_version is not None
        and _get_content_digest(read_version) != _get_content_digest(submitted_version)
    )
    if location not in job.fingerprints or has_read_other_files:
        return False
    return (
        _matches_version(submitted_version, current_version)
        or _matches_remaining_hosts(submitted_version, current_version, current)
        or _is_unchanged(job.fingerprints[location], current)
    )


def _matches_remaining_hosts(earlier: str | None, current: str | None, listing: str) -> bool:
    """Return whether version `current` lacks only the files of hosts that `listing` lacks."""
    if not earlier or not current:
        return False
    remaining_hosts = _decode_listing(listing)[1].keys()
    earlier_copies, current_copies = _decode_version(earlier)[1], _decode_version(current)[1]
    absent_hosts = set().union(*earlier_copies.values()) - remaining_hosts
    return bool(remaining_hosts and absent_hosts) and all(
        _select_digests(earlier_copies, host) == _select_digests(current_copies, host)
        for host in remaining_hosts
    )


def _select_digests(hosts_by_digest: dict[str, list[str]], host: str) -> set[str]:
    return {digest for digest, hosts in hosts_by_digest.items() if not hosts or host in hosts}


def _get_content_digest(version: str) -> str:
    return version.split()[0].partition(":")[0]


def _get_read_versions(job: JobStatus) -> dict[str, str]:
    return dict((job.model_extra or {}).get("inputVersions", {}))


def _describe_conflict(job: JobStatus, difference: str) -> StaggerError:
    return StaggerError(
        "CONFLICT",
        f"key {job.idempotency_key!r} belongs to job {job.id}, which has {difference}. "
        "Pass a new key, and overwrite=True if the output exists",
    )


def has_same_fields(job: JobStatus, request: JobRequest) -> bool:
    """Compare what the status of a job without fingerprints states."""
    body = _encode_identity(request)
    body["input"] = body["input"] and body["input"]["location"]
    names = ("algorithm", "input", "dataset", "parameters")
    schema_names = set((job.model_extra or {}).get("schemas", ()))
    return all(getattr(job, name) == body[name] for name in names) and (
        not schema_names or ("teleport" in schema_names) == ("teleport" in body["vertexValues"])
    )


def _encode_inputs(request: JobRequest) -> dict[str, dict[str, Any]]:
    """Return each input that determines the result, by its name in `inputVersions`."""
    return _select_inputs(_encode_identity(request))


def _select_inputs(body: dict[str, Any]) -> dict[str, dict[str, Any]]:
    inputs = {"input": body["input"], "vertices": body["vertexList"], **body["vertexValues"]}
    return {name: source for name, source in inputs.items() if source}


def _encode_identity(request: JobRequest) -> dict[str, Any]:
    """Omits what does not change the result, and the warm start, which a backfill changes."""
    body = encode_request(request)
    del body["sync"], body["tuning"]
    if request.algorithm == "pagerank" and "rounds" not in body["parameters"]:
        body["vertexValues"].pop("warm-start", None)
    return body
