"""Lets the cluster refuse centroids that have the points' coordinates in another order."""

from stagger.status import JobStatus

CENTROID_COLUMNS = "centroidColumns"


def compute_column_fingerprint(job: JobStatus | None) -> str | None:
    """Return the schema of the points of `job`, which the workers compare with the new job's."""
    schemas: dict[str, str] = (job.model_extra or {}).get("schemas", {}) if job else {}
    return schemas.get("input")
