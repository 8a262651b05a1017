"""The documents of the HTTP API. A job's status is also the content of job.json."""

from datetime import datetime
from typing import Any, Literal

from pydantic import BaseModel, ConfigDict, Field, model_validator
from pydantic.alias_generators import to_camel


class _Document(BaseModel):
    model_config = ConfigDict(alias_generator=to_camel, extra="allow", frozen=True)


class Seconds(_Document):
    """Wall time by phase. Import and iteration may overlap."""

    total: float
    import_: float = Field(alias="import")
    iterate: float
    export: float


class Stage(_Document):
    """A stage that has started. `fraction` is its progress, from 0 to 1."""

    name: str
    fraction: float
    complete: bool
    seconds: float
    attempt_count: int


class Straggler(_Document):
    """A slow, paused, excluded or lost worker. `cost_seconds` estimates the job's delay."""

    worker: str
    slow_seconds: float
    slowdown: float | None = None
    paused_seconds: float
    lost_seconds: float
    excluded_seconds: float = 0
    cost_seconds: float


class ErrorDetail(_Document):
    """The cause of a job's failure."""

    code: str
    message: str
    stack_trace: str | None = None


class JobStatus(_Document):
    """The state of a job at one moment."""

    id: str
    state: Literal["QUEUED", "RUNNING", "COMPLETE", "FAILED", "CANCELLED"]
    accepted: bool
    algorithm: str | None = None
    input: str | None = None
    side_inputs: tuple[str, ...] = ()
    dataset: str | None = None
    parameters: dict[str, str]
    idempotency_key: str
    fingerprints: dict[str, str] = {}
    submit_time: datetime
    end_time: datetime | None = None
    estimated_finish_time: datetime | None = None
    rounds: int
    global_rounds: int
    seconds: Seconds
    wait_fraction: float
    stages: tuple[Stage, ...] = ()
    stragglers: tuple[Straggler, ...] = ()
    wait_reason: str | None = None
    error: ErrorDetail | None = None

    @model_validator(mode="before")
    @classmethod
    def _remove_export_time(cls, document: Any) -> Any:
        """exportSubmitTime in job.json describes one export, and is not part of the status."""
        if not isinstance(document, dict):
            return document
        return {name: value for name, value in document.items() if name != "exportSubmitTime"}

    @property
    def has_ended(self) -> bool:
        return self.state not in ("QUEUED", "RUNNING")

    @property
    def metrics(self) -> dict[str, float]:
        """The other numbers of the document by JSON name, such as errorBound or inertia."""
        fields = self.model_extra or {}
        return {name: value for name, value in fields.items() if isinstance(value, int | float)}

    def __str__(self) -> str:
        parts = [f"{self.id} {self.state} after {self.seconds.total:.1f} s"]
        if self.stages and not self.has_ended:
            parts.append(f"{self.stages[-1].name} {self.stages[-1].fraction:.0%}")
        if self.rounds:
            parts.append(f"round {self.rounds}")
        if self.wait_reason:
            parts.append(self.wait_reason)
        return ", ".join(parts)


class OutputRecord(_Document):
    """The catalog's record of an output on the workers. An earlier release recorded no job."""

    path: str
    generation: int
    state: Literal["CURRENT", "DELETED", "REPLACED"]
    job_id: str | None = None
    export_time: datetime | None = None
    has_centroids: bool
    publishing: bool
    job: JobStatus | None = None
    earlier_generations: tuple[int, ...] = ()
    max_forgotten_generation: int = 0
    precedes_catalog: bool = False

    def has_had_generation(self, number: int) -> bool:
        """Return False for the generation of an output that was exported to another path."""
        known_generations = (self.generation, *self.earlier_generations)
        return number in known_generations or 0 < number <= self.max_forgotten_generation
