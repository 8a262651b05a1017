"""Runs the command line, which the wheel contains."""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import uuid
from collections.abc import Mapping, Sequence
from functools import partial
from pathlib import Path

from stagger.connection import LOG, LeaderConnection
from stagger.errors import StaggerError
from stagger.jobs import OptionValue, encode_options
from stagger.locations import Location
from stagger.status import JobStatus

CANCEL_TIMEOUT_SECONDS = 8
# The JVM prints this until the installation has its cache, and has no option to omit it.
INCUBATOR_WARNING = "WARNING: Using incubator modules"


def find_launch_script() -> Path:
    """Return bin/stagger of the wheel, of the enclosing checkout or archive, or on the path."""
    package = Path(__file__).resolve().parent
    for home in (package / "_engine", package.parents[2]):
        if (home / "bin/lib/java.sh").is_file():
            return home / "bin/stagger"
    if script := shutil.which("stagger"):
        return Path(script)
    raise StaggerError(
        "NOT_FOUND",
        "this installation has no engine; install the wheel, or put Stagger's bin on the PATH",
    )


def run_command(
    name: str,
    options: Mapping[str, OptionValue],
    cluster: Location | None,
    *,
    shows_progress: bool,
) -> None:
    """Run the job `stagger NAME` on `cluster`, or else on this machine, and raise its error.

    An interrupt cancels the job, unless the caller has an `idempotency_key` to attach to it again.
    """
    values = encode_options(options)
    private_key = None
    if cluster is not None:
        values["cluster"] = os.fspath(cluster)
        if "idempotency_key" not in values:
            private_key = values["idempotency_key"] = str(uuid.uuid4())
    arguments = [f"--{key.replace('_', '-')}={value}" for key, value in values.items()]
    # The launch script recognizes --local only without a value.
    arguments += ["--local"] if cluster is None else []
    try:
        _run_process([name, "--json", *arguments], shows_progress=shows_progress)
    except KeyboardInterrupt:
        if cluster is not None:
            _report_interrupt(Path(cluster), values["idempotency_key"], cancels=bool(private_key))
        raise


def _report_interrupt(cluster: Path, key: str, *, cancels: bool) -> None:
    """Log the job that has `key`, after its cancellation if `cancels`."""
    try:
        send = partial(
            LeaderConnection(cluster).send_request, timeout_seconds=CANCEL_TIMEOUT_SECONDS
        )
        for job in map(JobStatus.model_validate, send("GET", "/v1/jobs")):
            if job.idempotency_key == key and not job.has_ended:
                if cancels:
                    send("POST", f"/v1/jobs/{job.id}/cancel")
                LOG.warning("Job %s %s", job.id, "was cancelled" if cancels else "continues")
    except StaggerError as error:
        LOG.warning("The job with the idempotency key %r may continue: %s", key, error)


def _run_process(arguments: Sequence[str], *, shows_progress: bool) -> None:
    command = ["bash", os.fspath(find_launch_script()), *arguments]
    log_lines = []
    with (
        tempfile.TemporaryFile() as result_file,
        subprocess.Popen(
            command,
            stdin=subprocess.DEVNULL,
            stdout=result_file,
            stderr=subprocess.PIPE,
            text=True,
            errors="replace",
        ) as process,
    ):
        try:
            # A notebook shows only what passes through sys.stderr.
            for line in process.stderr or ():
                log_lines.append(line)
                if shows_progress and not line.startswith(INCUBATOR_WARNING):
                    sys.stderr.write(line)
            process.wait()
        finally:
            process.terminate()
            # A command that still runs could submit its job after the cancellation.
            process.communicate()
        result_file.seek(0)
        result = result_file.read()
    if process.returncode == 0:
        return
    error = json.loads(result).get("error") if result else None
    # Without a document, the log has the cause, such as how to install a missing JDK.
    raise StaggerError(
        error["code"] if error else "JOB_FAILED",
        _name_keywords(error["message"]) if error else "".join(log_lines[-20:]).strip(),
    )


def _name_keywords(message: str) -> str:
    """Append the keyword for each option that `message` names."""
    options = dict.fromkeys(re.findall(r"(?<![\w-])--([a-z][a-z-]*)", message))
    keywords = ", ".join(f"{option.replace('-', '_')}=" for option in options)
    return f"{message} (in Python: {keywords})" if keywords else message
