"""Decides whether an earlier job with the same key is the job that a request asks for."""

import hashlib
import json
import re
from collections.abc import Collection
from typing import Any

from stagger.errors import StaggerError
from stagger.jobs import JobRequest, encode_request
from stagger.status import JobStatus

ARGUMENTS = "arguments"
VERSION_PREFIX = "version "
HOST_DIGEST_PREFIX = "hostDigest "
HOST_DIGEST = re.compile(r" (\S+)=([0-9a-f]+)")


def compute_argument_digest(request: JobRequest) -> str:
    attachments = {
        name: hashlib.sha256(content).hexdigest()
        for name, content in request.attachments.items()
        if not (name == "init" and request.is_init_warm_start)
    }
    document = json.dumps([_encode_identity(request), attachments], sort_keys=True)
    return hashlib.sha256(document.encode()).hexdigest()


def list_listing_requests(
    request: JobRequest, absent_hosts: Collection[str]
) -> list[dict[str, str]]:
    """Return the body of `POST /v1/listings` for each input that determines the result."""
    body = _encode_identity(request)
    inputs = [body["input"], body["vertexList"], *body["vertexValues"].values()]
    listings = []
    for source in filter(None, inputs):
        listing = {"location": source["location"]}
        hosts = [source["options"].get("accept-lost-shards"), *sorted(absent_hosts)]
        if any(hosts):
            listing["acceptLostShards"] = ",".join(filter(None, hosts))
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
    earlier_content, *earlier_hosts = earlier.split()
    current_content, *current_hosts = current.split()
    # A digest of the checksums of all bytes may follow that of the samples.
    if ":" in earlier_content and ":" in current_content:
        return earlier_content == current_content
    has_same_samples = earlier_content.partition(":")[0] == current_content.partition(":")[0]
    fewer_hosts, more_hosts = sorted([set(earlier_hosts), set(current_hosts)], key=len)
    return has_same_samples and fewer_hosts <= more_hosts


def _decode_listing(fingerprint: str) -> tuple[str, dict[str, str]]:
    return HOST_DIGEST.sub("", fingerprint), dict(HOST_DIGEST.findall(fingerprint))


def check_fingerprints(job: JobStatus, fingerprints: dict[str, str]) -> None:
    """Raise CONFLICT if one differs. A deleted input has none, and an accepted job needs none."""
    for name, value in fingerprints.items():
        version_name = VERSION_PREFIX + name
        if name.startswith(VERSION_PREFIX) or _matches_version(
            job.fingerprints.get(version_name), fingerprints.get(version_name)
        ):
            continue
        if not _is_unchanged(job.fingerprints.get(name, value), value):
            difference = "other arguments" if name == ARGUMENTS else f"an earlier state of {name}"
            raise StaggerError(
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


def _encode_identity(request: JobRequest) -> dict[str, Any]:
    """Omits what does not change the result, and the warm start, which a backfill changes."""
    body = encode_request(request)
    del body["sync"], body["tuning"]
    if request.algorithm == "pagerank" and "rounds" not in body["parameters"]:
        body["vertexValues"].pop("warm-start", None)
    return body
