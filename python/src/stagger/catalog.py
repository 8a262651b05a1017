"""The cluster's catalog of the outputs on the workers.

A record decides the current output at its path. A directory on this machine is at most a copy.
"""

import heapq
import io
import os
from collections.abc import Callable, Collection, Iterator
from itertools import groupby
from pathlib import Path, PurePath
from typing import Any
from urllib.parse import urlencode

import numpy as np
import numpy.typing as npt

from stagger.errors import StaggerError
from stagger.locations import S3_SCHEME
from stagger.outputs import Output, OutputVersion, WorkerOutput, find_whole_output
from stagger.recovery import JOB_FILE, list_output_names
from stagger.status import JobStatus, OutputRecord
from stagger.storage import list_entries, translate_io_errors

PAGE_SIZE = 100
FORBIDDEN_LOCATION_TEXT = "is unreadable or outside the allowed roots on host"


class OutputCatalog:
    """`send_request` takes a method and a path. Every location must be resolved.

    `has_files` returns whether any worker has a file at a location, `list_job_files` the job files
    that all but the given hosts have in the children of a directory, with the children that they
    cannot list, and `list_absent_hosts` the hosts that are down.
    """

    def __init__(
        self,
        send_request: Callable[[str, str], Any],
        has_files: Callable[[str], bool],
        list_job_files: Callable[[str, Collection[str]], list[str]],
        list_absent_hosts: Callable[[], set[str]],
        has_running_worker: Callable[[], bool] = lambda: True,
    ) -> None:
        self._send_request = send_request
        self._has_files = has_files
        self._list_job_files = list_job_files
        self._list_absent_hosts = list_absent_hosts
        self._has_running_worker = has_running_worker

    def list_records(self, parent: str | None, before: str | None = None) -> Iterator[OutputRecord]:
        """Yield the records in `parent`, or all, in descending order. `before` needs `parent`."""
        query: dict[str, object] = {"limit": PAGE_SIZE}
        if parent is not None:
            query["parent"] = _list_aliases(parent)
        while page := self._query_records(query | ({} if before is None else {"before": before})):
            yield from page
            before = page[-1].path if parent is None else PurePath(page[-1].path).name

    def delete_output(self, location: str) -> list[str]:
        record = self._find_record(location)
        if record is None:
            raise StaggerError("NOT_FOUND", f"{location} is no output on the workers")
        reply = self._send_request("DELETE", f"/v1/outputs?{_encode_generation(record)}")
        return list(reply["remainingHosts"])

    def check_export_target(self, location: str) -> None:
        """Raise CONFLICT if an export to shared storage would replace an output on the workers."""
        record = self._find_record(location, allows_unverified=True)
        if record and record.state != "DELETED":
            raise StaggerError(
                "CONFLICT",
                f"{location} is an output on the workers; choose another output, "
                "or call delete_output first",
            )

    @translate_io_errors()
    def find_latest_output(self, parent: str, before: str | None) -> Output | None:
        """Search the records in `parent` and this machine's directories."""
        local_names = sorted(list_output_names(parent, before), reverse=True)
        recorded_names = (PurePath(item.path).name for item in self.list_records(parent, before))
        unrecorded_names = self._list_unrecorded_names(parent, before)
        hidden_names = self._list_hidden_names(parent, before)
        names = heapq.merge(
            local_names, recorded_names, unrecorded_names, hidden_names, reverse=True
        )
        for name, _ in groupby(names):
            location = f"{parent}/{name}"
            if output := self._find_complete_output(location):
                return output
            is_hidden = name in hidden_names and not list_entries(location)
            if is_hidden and self._find_record(location) is None:
                raise StaggerError(
                    "UNAVAILABLE",
                    f"the workers have {location}, which this machine lacks; "
                    f"mount {parent} here, or create that link or copy here too",
                )
        return None

    @translate_io_errors()
    def is_empty_directory(self, location: str) -> bool:
        """Return whether `location` is empty on this machine, and no output on the workers."""
        if location.startswith(S3_SCHEME) or not Path(location).is_dir() or list_entries(location):
            return False
        return self._find_record(location) is None and not self._is_unrecorded_output(location)

    def find_job(self, location: str) -> JobStatus | None:
        record = self._find_record(location)
        return record.job if record else None

    def read_centroids(
        self, location: str, local_version: OutputVersion | None, has_local_centroids: bool
    ) -> npt.NDArray[Any] | None:
        """Return the current centroids of `location`, or None if this machine's files have them."""
        while True:
            record = self._find_record(location)
            if record and _is_deleted(record, local_version):
                raise StaggerError("NOT_FOUND", f"warm_start {location} has been deleted")
            if record is None or record.state == "DELETED":
                if has_local_centroids:
                    return None
                message = f"warm_start {location} has no output with centroids.npy"
                raise StaggerError("NOT_FOUND", message)
            if record.state == "REPLACED":
                raise StaggerError(
                    "CONFLICT",
                    f"a download of an earlier release has replaced a part of warm_start "
                    f"{location}; export it again, or call delete_output",
                )
            _check_same_job(location, record, local_version)
            is_current = local_version and local_version.generation == record.generation
            if has_local_centroids and is_current:
                return None
            if not is_current and self._is_removed(location, record):
                message = f"no machine has warm_start {location}, an earlier release's output"
                raise StaggerError("NOT_FOUND", message)
            if not record.has_centroids:
                raise StaggerError(
                    "INVALID_INPUT",
                    f"the record of warm_start {location} has no centroids, and this machine has "
                    f"no centroids.npy with the _GENERATION {record.generation}; copy that "
                    "output here, or pass an array of centroids",
                )
            try:
                content = self._send_request(
                    "GET", f"/v1/outputs/centroids?{_encode_generation(record)}"
                )
            except StaggerError as error:
                # CONFLICT states that an export has replaced the record since the lookup.
                if error.code != "CONFLICT":
                    raise
            else:
                centroids: npt.NDArray[Any] = np.load(io.BytesIO(content))
                return centroids

    def _find_complete_output(self, location: str) -> Output | None:
        record = self._find_record(location)
        local = find_whole_output(location)
        version = local.read_version() if local else None
        if record is None and local is None and self._is_unrecorded_output(location):
            return WorkerOutput(location, None)
        if record is None or record.state == "DELETED":
            is_deleted = record and _is_deleted(record, version)
            return local if local and local.job.state == "COMPLETE" and not is_deleted else None
        if record.state == "REPLACED":
            # PageRank may start from any files, so only `read_centroids` refuses this record.
            return WorkerOutput(location, None)
        _check_same_job(location, record, version)
        if record.job and record.job.state != "COMPLETE":
            return None
        is_current = version and version.generation in (0, record.generation)
        if local and is_current and local.job.state == "COMPLETE":
            return local
        if self._is_removed(location, record) or self._has_lost_ranks(location, record):
            return None
        return WorkerOutput(location, record.job)

    def _has_lost_ranks(self, location: str, record: OutputRecord) -> bool:
        """A record keeps centroids, but no ranks. A machine that is down may still have those."""
        if not record.job or record.job.algorithm != "pagerank" or record.publishing:
            return False
        return not self._list_absent_hosts() and not self._has_files(f"{location}/{JOB_FILE}")

    def _is_removed(self, location: str, record: OutputRecord) -> bool:
        """A user of an earlier release withdrew an output by the removal of its directories."""
        return record.precedes_catalog and not self._has_files(f"{location}/{JOB_FILE}")

    def _list_unrecorded_names(self, parent: str, before: str | None) -> list[str]:
        """The catalog has only a hash of an unrecorded output's path, so the workers name it."""
        if not self._send_request("GET", "/v1/outputs/unrecorded-count"):
            return []
        return self._list_names(parent, before, ())

    def _list_hidden_names(self, parent: str, before: str | None) -> list[str]:
        """No record names a link, a copy or a shared directory that only the workers have.

        Each worker has those as a rule, so the search needs no host that is down.
        """
        if not self._has_running_worker() and list_entries(parent):
            return []
        absent_hosts = self._list_absent_hosts()
        while True:
            try:
                return self._list_names(parent, before, absent_hosts)
            except StaggerError as error:
                # A worker may not read `parent`, so that is no shared directory.
                if FORBIDDEN_LOCATION_TEXT in error.message:
                    return []
                if error.code != "REFUSED" or not (
                    hosts := self._list_absent_hosts() - absent_hosts
                ):
                    raise
                absent_hosts |= hosts

    def _list_names(
        self, parent: str, before: str | None, absent_hosts: Collection[str]
    ) -> list[str]:
        """Return the workers' directories in `parent` that may have a job file, last first."""
        names = set()
        for path in map(PurePath, self._list_job_files(parent, absent_hosts)):
            if path.name == JOB_FILE:
                names.add(path.parent.name)
            # This machine's view decides an entry that it has and a worker cannot list.
            elif not os.path.lexists(path):
                names.add(path.name)
        return sorted((name for name in names if before is None or name < before), reverse=True)

    def _is_unrecorded_output(self, location: str) -> bool:
        """Return whether the workers have an earlier release's output that has no record."""
        aliases = _list_aliases(location)
        query = urlencode({"path": aliases}, doseq=True)
        paths = self._send_request("GET", f"/v1/outputs/unrecorded?{query}")
        return any(path in aliases for path in paths) and self._has_files(f"{location}/{JOB_FILE}")

    def _find_record(
        self, location: str, *, allows_unverified: bool = False
    ) -> OutputRecord | None:
        if location.startswith(S3_SCHEME):
            return None
        query = {"path": _list_aliases(location), "unverified": str(allows_unverified).lower()}
        record = next(iter(self._query_records(query)), None)
        if record and not allows_unverified:
            self._check_link_target(record)
        return record

    def _check_link_target(self, record: OutputRecord) -> None:
        """Raise CONFLICT if a link leads here to an output that `record` did not replace."""
        real_path = os.path.realpath(record.path)
        if real_path == record.path:
            return
        other = self._find_record(real_path, allows_unverified=True)
        if other is None or record.has_had_generation(other.generation):
            return
        local = find_whole_output(real_path)
        if local is None or local.read_version().generation != record.generation:
            raise StaggerError(
                "CONFLICT",
                f"{record.path} leads to the output {real_path} on this machine, but its last "
                "export has written another output on the workers; name one by its real path",
            )

    def _query_records(self, query: dict[str, Any]) -> list[OutputRecord]:
        documents = self._send_request("GET", f"/v1/outputs?{urlencode(query, doseq=True)}")
        return [OutputRecord.model_validate(document) for document in documents]


def _is_deleted(record: OutputRecord, local_version: OutputVersion | None) -> bool:
    """A copy of a deleted output, or a later directory at its path, is plain files."""
    return record.state == "DELETED" and (
        local_version is None
        or (record.has_had_generation(local_version.generation) and not local_version.is_copy)
    )


def _check_same_job(
    location: str, record: OutputRecord, local_version: OutputVersion | None
) -> None:
    """Raise CONFLICT if this machine has another job's output that is no older generation."""
    if local_version is None or 0 < local_version.generation < record.generation:
        return
    is_same_generation = local_version.generation == record.generation
    if local_version.job_id == record.job_id or (record.job_id is None and is_same_generation):
        return
    recorded_job = f"job {record.job_id}" if record.job_id else "another job"
    raise StaggerError(
        "CONFLICT",
        f"{location} has the output of job {local_version.job_id} on this machine, but that of "
        f"{recorded_job} (generation {record.generation}) on the workers; "
        "move this machine's directory away, or call delete_output",
    )


def _list_aliases(location: str) -> list[str]:
    return list(dict.fromkeys([location, os.path.realpath(location)]))


def _encode_generation(record: OutputRecord) -> str:
    return urlencode({"path": record.path, "generation": record.generation})
