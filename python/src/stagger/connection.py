"""Sends requests to whichever coordinator leads, and retries through elections."""

import json
import logging
import re
import ssl
import time
from pathlib import Path
from typing import Any

import urllib3

from stagger.errors import StaggerError

LOG = logging.getLogger("stagger")
PROBE_TIMEOUT_SECONDS = 2
RESPONSE_TIMEOUT_SECONDS = 30
RETRY_DELAY_SECONDS = 0.25
CONTACT_FAILURE_CODES = ("UNAVAILABLE", "OUTCOME_UNKNOWN")
NOT_ACCEPTED_CODES = ("REFUSED", "UNAVAILABLE", "UNAUTHENTICATED")
# These requests create only auxiliary jobs and leases, which expire, so no outcome is unknown.
AUXILIARY_PATH = re.compile(r"/v1/(listings|uploads|leases/.*)")


class LeaderConnection:
    def __init__(self, cluster_directory: Path) -> None:
        try:
            config = json.loads((cluster_directory / "client.json").read_bytes())
        except (OSError, ValueError) as error:
            message = f"cannot read client.json in {cluster_directory}: {error}"
            raise StaggerError("INVALID_INPUT", message) from None
        self._urls: list[str] = [
            "https:" + url.partition(":")[2] for url in config["coordinators"].values()
        ]
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(cadata=config["certificateAuthority"])
        self._pool = urllib3.PoolManager(
            # A paused leader would forward a request on resuming, long after its retry.
            headers={"Authorization": f"Bearer {config['token']}", "Stagger-No-Forward": "true"},
            ssl_context=context,
            server_hostname="stagger-node",
            retries=False,
        )
        # The jobs that were submitted after an attempt with an unknown outcome.
        self._resubmitted_job_ids: set[str] = set()

    def send_request(
        self, method: str, path: str, body: object = None, *, timeout_seconds: float
    ) -> Any:
        """Send an idempotent request. `timeout_seconds` limits the retries without a leader."""
        content = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        changes_state = method != "GET" and not AUXILIARY_PATH.fullmatch(path)
        deadline = None
        code = "UNAVAILABLE"
        while True:
            try:
                url = self._find_leader() + path
                document = self._send_once(method, url, content, RESPONSE_TIMEOUT_SECONDS)
                break
            except StaggerError as error:
                if changes_state and error.code == "OUTCOME_UNKNOWN":
                    code = error.code
                possibly_applied = code == "OUTCOME_UNKNOWN"
                if possibly_applied and method == "DELETE" and error.code == "NOT_FOUND":
                    return {}
                if possibly_applied and error.code == "UNAUTHENTICATED":
                    raise StaggerError(code, error.message) from None
                # REFUSED promises that no attempt had an effect.
                is_ambiguous_refusal = possibly_applied and error.code == "REFUSED"
                if error.code not in CONTACT_FAILURE_CODES and not is_ambiguous_refusal:
                    raise
                if deadline is None:
                    deadline = time.monotonic() + timeout_seconds
                    LOG.warning("Lost contact; retrying for %g s: %s", timeout_seconds, error)
                if time.monotonic() >= deadline:
                    raise StaggerError(code, error.message) from None
                time.sleep(RETRY_DELAY_SECONDS)
        is_submission = (method, path) == ("POST", "/v1/jobs")
        if is_submission and code == "OUTCOME_UNKNOWN":
            self._resubmitted_job_ids.add(document["id"])
        if is_submission or "?waitMillis=" in path:
            self._check_refusal_is_final(document)
        return document

    def _check_refusal_is_final(self, job: Any) -> None:
        """A refused job leaves its key free for an earlier attempt that is still in transit."""
        error = job.get("error")
        if error and error["code"] == "REFUSED" and job["id"] in self._resubmitted_job_ids:
            message = f"a retry was refused, but an earlier attempt may arrive: {error['message']}"
            raise StaggerError("OUTCOME_UNKNOWN", message)

    def _find_leader(self) -> str:
        """Asks the previous leader first. A change sent to a dead one has an unknown outcome."""
        states = []
        for url in self._urls:
            try:
                status = self._send_once(
                    "GET", f"{url}/v1/coordinator", None, PROBE_TIMEOUT_SECONDS
                )
            except StaggerError as error:
                if error.code not in CONTACT_FAILURE_CODES:
                    raise
                states.append(error.message)
                continue
            if status["leader"]:
                self._urls = [url, *(other for other in self._urls if other != url)]
                return url
            states.append(f"{status['id']} is {status['state']}")
        raise StaggerError("UNAVAILABLE", f"the cluster has no leader: {'; '.join(states)}")

    def _send_once(self, method: str, url: str, body: bytes | None, timeout_seconds: float) -> Any:
        try:
            response = self._pool.request(
                method, url, body=body, timeout=timeout_seconds, redirect=False
            )
            is_block = response.headers.get("Content-Type") == "application/octet-stream"
            document: Any = response.data if is_block else json.loads(response.data)
        except (urllib3.exceptions.HTTPError, ValueError) as error:
            raise StaggerError("OUTCOME_UNKNOWN", f"{url}: {error.__cause__ or error}") from None
        if response.status != 200:
            raise StaggerError(document["error"]["code"], document["error"]["message"])
        return document
