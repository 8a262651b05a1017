"""The exceptions of the client."""

from stagger.status import JobStatus


class StaggerError(Exception):
    """A failed request. `code` is an error code of the HTTP API, such as INVALID_INPUT."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class JobFailedError(StaggerError):
    """A job has failed or was cancelled. `job` is its final status."""

    def __init__(self, job: JobStatus) -> None:
        cause = f": {job.error.message}" if job.error else ""
        code = job.error.code if job.error else job.state
        super().__init__(code, f"job {job.id} is {job.state}{cause}")
        self.job = job
        self.args = (job,)
