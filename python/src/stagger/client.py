"""The client of one cluster."""

import os
import re
import time
import uuid
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any, ClassVar, Literal
from urllib.parse import quote

from stagger.catalog import OutputCatalog
from stagger.centroid_columns import (
    CENTROID_COLUMNS,
    compute_column_fingerprint,
)
from stagger.connection import LOG, NOT_ACCEPTED_CODES, LeaderConnection
from stagger.errors import JobFailedError, StaggerError
from stagger.fingerprints import (
    ARGUMENTS,
    BASE_KEY,
    VERSION_PREFIX,
    check_arguments,
    check_fingerprints,
    compute_argument_digest,
    encode_listing,
    has_listed_all_inputs,
    has_same_fields,
    list_listing_requests,
)
from stagger.input_protection import check_input_survives, check_side_inputs_survive
from stagger.jobs import (
    Input,
    JobRequest,
    check_centroid_shape,
    encode_centroids,
    encode_options,
    encode_request,
    strip_final_slashes,
)
from stagger.locations import S3_SCHEME, Location, resolve_location
from stagger.outputs import (
    LABEL_ALGORITHMS,
    Output,
    WorkerOutput,
    check_no_generation,
    find_latest_visible_output,
    find_output,
    find_whole_output,
)
from stagger.recovery import find_staged_output
from stagger.status import JobStatus, OutputRecord
from stagger.storage import list_entries, translate_io_errors

MAX_BLOCK_BYTES = 64 << 20
# The Java client uses the same size, so that either can repeat a submission of the other.
ATTACHMENT_BLOCK_BYTES = 4 << 20

POLL_INTERVAL_MILLIS = 1000
REFUSAL_RETRY_SECONDS = 0.5
EXPIRED_RESULT_TEXT = "was exported and has since expired"
DELETED_INPUT_MESSAGE = re.compile(r" does not exist on any worker| is empty: it has no files")

ProgressCallback = Callable[[JobStatus], object]
OutputFormat = Literal["parquet", "tsv"]


class _HostDownError(StaggerError):
    """A host was declared down during a listing."""


class Client:
    """Runs jobs on the cluster whose client.json is in `cluster_directory`, or in STAGGER_CLUSTER.

    While no leader answers, a request is retried for `leader_timeout_seconds`, and a wait or an
    export for `outage_timeout_seconds`. Every method blocks, and raises StaggerError on failure.
    """

    _latest_instance: ClassVar["Client | None"] = None

    def __init__(
        self,
        cluster_directory: Location | None = None,
        *,
        leader_timeout_seconds: float = 8,
        outage_timeout_seconds: float = 300,
    ) -> None:
        directory = cluster_directory or os.environ.get("STAGGER_CLUSTER")
        if not directory:
            raise StaggerError("INVALID_INPUT", "pass cluster_directory, or set STAGGER_CLUSTER")
        self._connection = LeaderConnection(Path(directory))
        self._leader_timeout_seconds = leader_timeout_seconds
        self._outage_timeout_seconds = outage_timeout_seconds
        self._catalog = OutputCatalog(
            self._send_request,
            self._has_files,
            self._list_job_files,
            self._list_absent_hosts,
            self._has_running_worker,
        )
        Client._latest_instance = self

    def run_job(
        self,
        request: JobRequest,
        output: Location,
        *,
        key: str | None = None,
        deadline_seconds: float = 0,
        output_format: OutputFormat = "parquet",
        overwrite: bool = False,
        top: int | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> Output:
        """Submit a job, wait for it and export its result.

        A repeated call with the same `key` returns its output if that is complete, and otherwise
        attaches to its job. If that has failed, was cancelled or has an expired result, it runs a
        new job as `key/2`, and so on. Other arguments or changed input files raise CONFLICT.
        """
        _check_has_ranks(request.algorithm, top)
        output = resolve_location(output)
        check_no_generation(output)
        request = _recover_own_warm_start(request, output)
        check_side_inputs_survive(request, output, overwrite=overwrite)
        if (
            key is not None
            and not overwrite
            and (existing := _find_own_output(request, output, key))
        ):
            self._check_unchanged(existing.job, request)
            existing.check_format(output_format)
            existing.check_top_count(top)
            return existing
        self._catalog.check_export_target(output)
        expired_job_ids: set[str] = set()
        while True:
            job = self._attach_or_submit(
                request, key, deadline_seconds, expired_job_ids, on_progress
            )
            job = self._wait_until(job, lambda status: status.has_ended, on_progress)
            try:
                return self._export_result(job, output, output_format, overwrite, top)
            except StaggerError as error:
                # Restored metadata may name the blocks of a result that has expired since.
                has_expired = error.code == "NOT_FOUND" and EXPIRED_RESULT_TEXT in error.message
                if not has_expired and error.code != "DATA_LOST":
                    raise
                expired_job_ids.add(job.id)

    def submit_job(
        self,
        request: JobRequest,
        *,
        key: str | None = None,
        deadline_seconds: float = 0,
        on_progress: ProgressCallback | None = None,
    ) -> JobStatus:
        """Return once the job is accepted. The same idempotency `key` gives the same job."""
        if key is None:
            job = self._submit_job(request, None, deadline_seconds, {})
        else:
            job = self._submit_keyed_job(request, key, deadline_seconds)
        return self._wait_until(job, lambda status: status.accepted, on_progress)

    def wait_for_job(
        self, job_id: str, *, on_progress: ProgressCallback | None = None
    ) -> JobStatus:
        """Return the complete job, or raise JobFailedError. Reports progress once a second."""
        return self._wait_until(self._get_known_job(job_id), lambda job: job.has_ended, on_progress)

    def export_result(
        self,
        job_id: str,
        output: Location,
        *,
        output_format: OutputFormat = "parquet",
        overwrite: bool = False,
        top: int | None = None,
    ) -> Output:
        """Let the workers publish the result of a complete job at `output`, which they share.

        `top` adds top.tsv, with that many of the highest ranks.
        """
        output = resolve_location(output)
        check_no_generation(output)
        job = self._get_known_job(job_id)
        _check_has_ranks(job.algorithm, top)
        return self._export_result(job, output, output_format, overwrite, top)

    def find_latest_output(self, parent: Location, *, before: str | None = None) -> Output | None:
        """Return the complete output in `parent` whose name sorts last, and before `before`.

        It may be on this machine or, by the catalog, on the workers.
        """
        parent = resolve_location(parent)
        if parent.startswith(S3_SCHEME):
            return find_latest_visible_output(parent, before)
        return self._catalog.find_latest_output(parent, before)

    def list_outputs(self, parent: Location | None = None) -> list[OutputRecord]:
        """List the outputs on the workers, all or those in `parent`, sorted by path."""
        records = self._catalog.list_records(None if parent is None else resolve_location(parent))
        return [record for record in records if record.state != "DELETED"][::-1]

    def delete_output(self, location: Location) -> list[str]:
        """Withdraw an output on the workers, and list the hosts that may keep a directory."""
        return self._catalog.delete_output(resolve_location(location))

    def get_job(self, job_id: str) -> JobStatus:
        return JobStatus.model_validate(self._send_request("GET", _get_job_path(job_id)))

    def list_jobs(self) -> list[JobStatus]:
        """List the jobs in submission order."""
        return [JobStatus.model_validate(job) for job in self._send_request("GET", "/v1/jobs")]

    def cancel_job(self, job_id: str) -> JobStatus:
        path = f"{_get_job_path(job_id)}/cancel"
        return JobStatus.model_validate(self._send_request("POST", path))

    def delete_job(self, job_id: str) -> None:
        """Delete a job that has ended, with its stored result, and free its key."""
        self._send_request("DELETE", _get_job_path(job_id))

    def _get_known_job(self, job_id: str) -> JobStatus:
        return self._request_through_outage("GET", _get_job_path(job_id))

    def _submit_job(
        self,
        request: JobRequest,
        key: str | None,
        deadline_seconds: float,
        fingerprints: dict[str, str],
    ) -> JobStatus:
        if key is None:
            key = str(uuid.uuid4())
        try:
            return self._upload_and_submit(request, key, deadline_seconds, fingerprints)
        except StaggerError as error:
            if error.code != "REFUSED":
                raise
            # A lookup or an upload is refused before the cluster has seen the key.
            for job in self.list_jobs() if request.attachments or request.init_source else []:
                if job.idempotency_key == key and (job.accepted or not job.has_ended):
                    if ARGUMENTS not in job.fingerprints:
                        raise _describe_unknown_outcome(error, key) from None
                    check_arguments(job, request)
                    return job
            raise

    def _upload_and_submit(
        self, request: JobRequest, key: str, deadline_seconds: float, fingerprints: dict[str, str]
    ) -> JobStatus:
        request = self._resolve_centroids(self._skip_empty_warm_start(request))
        if request.centroid_columns:
            fingerprints = fingerprints | {CENTROID_COLUMNS: request.centroid_columns}
        body = encode_request(request)
        body |= {"idempotencyKey": key, "deadlineSeconds": deadline_seconds}
        body["fingerprints"] = fingerprints | {
            f"source {name}": location for name, location in request.attachment_sources.items()
        }
        if request.attachments:
            # The job keeps the blocks, and the lease expires.
            lease_id = self._send_request("POST", "/v1/uploads")["leaseId"]
            body["attachments"] = {
                name: self._upload_attachment(lease_id, content)
                for name, content in request.attachments.items()
            }
        try:
            return JobStatus.model_validate(self._send_request("POST", "/v1/jobs", body))
        except StaggerError as error:
            if error.code == "OUTCOME_UNKNOWN":
                raise _describe_unknown_outcome(error, key) from None
            raise

    def _upload_attachment(self, lease_id: str, content: bytes) -> str:
        """Return the handles of the blocks of `content`, separated by commas."""
        size = MAX_BLOCK_BYTES if len(content) <= MAX_BLOCK_BYTES else ATTACHMENT_BLOCK_BYTES
        path = f"/v1/leases/{lease_id}/blocks"
        return ",".join(
            self._send_request("POST", path, content[start : start + size])["handle"]
            for start in range(0, max(1, len(content)), size)
        )

    def _skip_empty_warm_start(self, request: JobRequest) -> JobRequest:
        """An empty directory, such as the one prepared for the first night, gives a cold start."""
        if request.init_source and self._catalog.is_empty_directory(request.init_source.location):
            return replace(request, init_source=None)
        vertex_values = dict(request.vertex_values)
        source = vertex_values.pop("warm-start", None)
        if isinstance(source, Input):
            directory, _, name = resolve_location(source.location).rpartition("/")
            if name == "ranks" and self._catalog.is_empty_directory(directory):
                return replace(request, vertex_values=vertex_values)
        return request

    def _resolve_centroids(self, request: JobRequest) -> JobRequest:
        """Replace the centroids unless this machine has the current output that they are from."""
        if (source := request.init_source) is None:
            return request
        centroids = self._catalog.read_centroids(
            source.location, source.local_version, source.local_shape is not None
        )
        if centroids is None:
            check_centroid_shape(source.local_shape or (), request.parameters["k"])
            return request
        content = encode_centroids(centroids, request.parameters["k"])
        name = "centroids" if request.algorithm == "assign" else "init"
        # `define_kmeans` has named no source if this machine lacks the output.
        sources = {name: f"{source.location}/job.json", **request.attachment_sources}
        return replace(
            request,
            attachments={**request.attachments, name: content},
            attachment_sources=sources,
            centroid_columns=compute_column_fingerprint(self._catalog.find_job(source.location)),
        )

    def _attach_or_submit(
        self,
        request: JobRequest,
        key: str | None,
        deadline_seconds: float,
        expired_ids: set[str],
        on_progress: ProgressCallback | None,
    ) -> JobStatus:
        if key is None:
            return self._submit_job(request, None, deadline_seconds, {})
        base_key = key
        key, job = self._find_attempt(base_key, expired_ids)
        if job and ARGUMENTS in job.fingerprints:
            check_arguments(job, request)
            # A queued job reads the files that exist when it starts, not those of its submission.
            job = self._wait_until(
                job, lambda status: has_listed_all_inputs(status, request), on_progress
            )
            self._check_unchanged(job, request)
            return job
        if job:
            # The cluster compares the arguments of a job without fingerprints.
            with _guard_existing_job(job):
                return self._submit_job(strip_final_slashes(request), key, deadline_seconds, {})
        fingerprints = self._compute_fingerprints(request)
        if key != base_key:
            fingerprints[BASE_KEY] = base_key
        return self._submit_job(request, key, deadline_seconds, fingerprints)

    def _check_unchanged(self, job: JobStatus, request: JobRequest) -> None:
        """Raise CONFLICT for a changed request. An accepted job needs no host that is down."""
        if ARGUMENTS not in job.fingerprints:
            return
        check_arguments(job, request)
        with _guard_existing_job(job):
            absent_hosts = self._list_absent_hosts() if job.accepted else set()
            on_progress = partial(self._check_listing_hosts, absent_hosts) if job.accepted else None
            try:
                fingerprints = self._compute_fingerprints(request, absent_hosts, on_progress)
            except (JobFailedError, _HostDownError) as error:
                if error.code != "REFUSED" or not job.accepted:
                    raise
                # A host may have been declared down during the listing.
                fingerprints = self._compute_fingerprints(request, self._list_absent_hosts())
            check_fingerprints(job, request, fingerprints)

    def _check_listing_hosts(self, absent_hosts: set[str], listing: JobStatus) -> None:
        """Cancel `listing` if it may be waiting for a host that is not in `absent_hosts`."""
        if listing.has_ended:
            return
        hosts = set()
        # The wait for `listing` outlasts an outage that fails these requests.
        with suppress(StaggerError):
            if hosts := self._list_absent_hosts() - absent_hosts:
                self.cancel_job(listing.id)
        if hosts:
            raise _HostDownError("REFUSED", f"the hosts {sorted(hosts)} are down")

    def _list_absent_hosts(self) -> set[str]:
        workers = self._send_request("GET", "/v1/cluster")["workers"]
        return {worker["host"] for worker in workers if worker["state"] != "UP"}

    def _has_running_worker(self) -> bool:
        workers = self._send_request("GET", "/v1/cluster")["workers"]
        return any(worker["state"] == "UP" for worker in workers)

    def _submit_keyed_job(
        self, request: JobRequest, key: str, deadline_seconds: float
    ) -> JobStatus:
        """Lists the inputs, which needs every host with shards, only if no job owns `key`."""
        for job in self.list_jobs():
            if job.idempotency_key == key and (job.accepted or job.state != "FAILED"):
                if ARGUMENTS not in job.fingerprints:
                    request = strip_final_slashes(request)
                # The cluster stores these only if `job` frees `key` before the submission.
                fingerprints = job.fingerprints | {ARGUMENTS: compute_argument_digest(request)}
                with _guard_existing_job(job):
                    return self._submit_job(request, key, deadline_seconds, fingerprints)
        return self._submit_job(request, key, deadline_seconds, self._compute_fingerprints(request))

    def _compute_fingerprints(
        self,
        request: JobRequest,
        absent_hosts: Collection[str] = (),
        on_progress: ProgressCallback | None = None,
    ) -> dict[str, str]:
        fingerprints = {ARGUMENTS: compute_argument_digest(request)}
        for body in list_listing_requests(request, absent_hosts):
            location = body["location"]
            document = self._send_request("POST", "/v1/listings", body)
            try:
                listing = JobStatus.model_validate(document)
                listing = self._poll_job(listing, on_progress=on_progress)
                fingerprints[location] = encode_listing(listing, lacks_hosts=bool(absent_hosts))
                if versions := (listing.model_extra or {}).get("inputVersions"):
                    fingerprints[VERSION_PREFIX + location] = versions["input"]
            except JobFailedError as error:
                # A new job reports these itself, and an accepted one no longer needs its input.
                if error.code not in ("PATH_NOT_VISIBLE", "INVALID_INPUT", "DATA_LOST"):
                    raise
                if not DELETED_INPUT_MESSAGE.search(error.message):
                    # The files are unknown, so this value must differ from every other.
                    fingerprints[location] = f"{error.code} {uuid.uuid4()}"
        if request.algorithm and request.dataset:
            for dataset in self._send_request("GET", "/v1/datasets"):
                if dataset["name"] == request.dataset:
                    fingerprints[f"dataset {request.dataset}"] = dataset["createTime"]
        return fingerprints

    def _find_attempt(self, key: str, expired_ids: set[str]) -> tuple[str, JobStatus | None]:
        """Return the first of `key`, `key/2` and so on that can give a result, and its job."""
        jobs = {job.idempotency_key: job for job in self.list_jobs()}
        usable_jobs = {
            job_key: job
            for job_key, job in jobs.items()
            if job.state not in ("FAILED", "CANCELLED") and job.id not in expired_ids
        }
        attempt_key, attempt_number = key, 1
        while attempt_key in jobs and attempt_key not in usable_jobs:
            attempt_number += 1
            attempt_key = f"{key}/{attempt_number}"
        if attempt_key not in jobs:
            # The deletion of a job frees its key, although a later attempt may exist.
            for job in usable_jobs.values():
                if job.fingerprints.get(BASE_KEY) == key:
                    return job.idempotency_key, job
        return attempt_key, jobs.get(attempt_key)

    def _export_result(
        self,
        job: JobStatus,
        location: str,
        output_format: OutputFormat,
        overwrite: bool,
        top: int | None,
    ) -> Output:
        if job.input:
            check_input_survives(job.input, location, is_main_input=True, overwrite=overwrite)
        for source in job.side_inputs:
            check_input_survives(source, location, is_main_input=False, overwrite=overwrite)
        body = {
            "location": location,
            "options": encode_options(
                {"format": output_format, "overwrite": overwrite, "top": top}
            ),
        }
        with _guard_existing_job(job):
            self._run_export(f"{_get_job_path(job.id)}/exports", body)
            if not location.startswith(S3_SCHEME) and _lacks_output(location):
                # A recomputation during the export can raise the error bound.
                return WorkerOutput(location, self._get_known_job(job.id))
            output = Output(location)
        if output.job.id != job.id:
            message = f"job {output.job.id} has replaced the output of job {job.id} in {location}"
            raise StaggerError("CONFLICT", message)
        return output

    def _run_export(self, path: str, body: dict[str, Any]) -> None:
        """A refusal, as while only one failure domain answers, counts as an outage."""
        deadline = None
        while True:
            attempt = body | {"idempotencyKey": str(uuid.uuid4())}
            try:
                self._poll_job(self._request_through_outage("POST", path, attempt))
                return
            except StaggerError as error:
                if error.code != "REFUSED":
                    raise
                if deadline is None:
                    deadline = time.monotonic() + self._outage_timeout_seconds
                    LOG.warning(
                        "The export is refused; retrying for %g s: %s",
                        self._outage_timeout_seconds,
                        error,
                    )
                if time.monotonic() >= deadline:
                    raise
                time.sleep(REFUSAL_RETRY_SECONDS)

    def _wait_until(
        self,
        job: JobStatus,
        condition: Callable[[JobStatus], bool],
        on_progress: ProgressCallback | None,
    ) -> JobStatus:
        """Wait for a job of the caller. A failure of the wait names that job's key."""
        return self._poll_job(job, condition, on_progress, _guard_existing_job)

    def _poll_job(
        self,
        job: JobStatus,
        condition: Callable[[JobStatus], bool] = lambda status: status.has_ended,
        on_progress: ProgressCallback | None = None,
        guard_request: Callable[[JobStatus], AbstractContextManager[object]] = nullcontext,
    ) -> JobStatus:
        path = f"{_get_job_path(job.id)}?waitMillis={POLL_INTERVAL_MILLIS}"
        while not (job.has_ended or condition(job)):
            with guard_request(job):
                job = self._request_through_outage("GET", path)
            if on_progress:
                on_progress(job)
        if job.has_ended and job.state != "COMPLETE":
            raise JobFailedError(job)
        return job

    def _has_files(self, location: str) -> bool:
        """Return whether a worker has a file at `location`. Only False needs every machine."""
        return self._run_listing(location, "absence")["inputFileCount"] > 0

    def _list_job_files(self, parent: str, absent_hosts: Collection[str] = ()) -> list[str]:
        escaped_parent = re.sub(r"[*?[{\\]", r"[\g<0>]", parent)
        metrics = self._run_listing(f"{escaped_parent}/*/job.json", "inventory", absent_hosts)
        return [key.removeprefix("file ") for key in metrics if key.startswith("file ")]

    def _run_listing(
        self, location: str, role: str, absent_hosts: Collection[str] = ()
    ) -> Mapping[str, float]:
        body = {"location": location, "role": role}
        if absent_hosts:
            body["acceptLostShards"] = ",".join(sorted(absent_hosts))
        listing = JobStatus.model_validate(self._send_request("POST", "/v1/listings", body))
        return self._poll_job(listing).metrics

    def _request_through_outage(self, method: str, path: str, body: object = None) -> JobStatus:
        document = self._connection.send_request(
            method, path, body, timeout_seconds=self._outage_timeout_seconds
        )
        return JobStatus.model_validate(document)

    def _send_request(self, method: str, path: str, body: object = None) -> Any:
        return self._connection.send_request(
            method, path, body, timeout_seconds=self._leader_timeout_seconds
        )


def find_latest_output(parent: Location, *, before: str | None = None) -> Output | None:
    """Call `find_latest_output` of the latest Client, or else of the cluster in STAGGER_CLUSTER.

    Without either, searches only this machine. Raises if that cluster is unreachable.
    """
    client = Client._latest_instance
    parent = resolve_location(parent)
    if (client or os.environ.get("STAGGER_CLUSTER")) and not parent.startswith(S3_SCHEME):
        return (client or Client()).find_latest_output(parent, before=before)
    return find_latest_visible_output(parent, before)


@translate_io_errors()
def _lacks_output(location: str) -> bool:
    """Return whether this machine has nothing at `location`, as without the workers' mount."""
    return not list_entries(location) and find_whole_output(location) is None


def _check_has_ranks(algorithm: str | None, top: int | None) -> None:
    if top is not None and algorithm in LABEL_ALGORITHMS:
        raise StaggerError("INVALID_INPUT", f"top selects ranks, but the job is {algorithm}")


def _recover_own_warm_start(request: JobRequest, output: str) -> JobRequest:
    """Only an export repairs an interrupted overwrite, so its job must be able to start."""
    source = request.vertex_values.get("warm-start")
    if (source.location if isinstance(source, Input) else source) != f"{output}/ranks":
        return request
    with translate_io_errors():
        location = f"{find_staged_output(output) or output}/ranks"
    table = replace(source, location=location) if isinstance(source, Input) else location
    return replace(request, vertex_values={**request.vertex_values, "warm-start": table})


def _find_own_output(request: JobRequest, location: str, key: str) -> Output | None:
    output = find_output(location)
    if not output or not re.fullmatch(rf"{re.escape(key)}(/\d+)?", output.job.idempotency_key):
        return None
    job = output.job
    is_own = ARGUMENTS in job.fingerprints or has_same_fields(job, strip_final_slashes(request))
    return output if is_own else None


def _get_job_path(job_id: str) -> str:
    return f"/v1/jobs/{quote(job_id, safe='')}"


@contextmanager
def _guard_existing_job(job: JobStatus) -> Iterator[None]:
    """`job` exists, so no error may state that it was not accepted, or omit its key."""
    try:
        yield
    except StaggerError as error:
        if error.code in (*NOT_ACCEPTED_CODES, "OUTCOME_UNKNOWN"):
            raise _describe_unknown_outcome(error, job.idempotency_key) from None
        raise


def _describe_unknown_outcome(cause: StaggerError, key: str) -> StaggerError:
    advice = f". Retry with the key {key!r}"
    return StaggerError("OUTCOME_UNKNOWN", cause.message.removesuffix(advice) + advice)
