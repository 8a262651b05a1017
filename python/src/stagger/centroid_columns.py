"""Detects centroids whose coordinates are those of a job's points in another order.

The client may be unable to read the points. So a submission has a fingerprint of the columns of
the job that computed the centroids, which is compared with the columns that the new job reports.
"""

import hashlib
import re

from stagger.status import JobStatus

CENTROID_COLUMNS = "centroidColumns"
POINT_SCHEMA = re.compile(
    r"coordinates = columns (?P<selection>\S+)(?: \((?P<names>.*)\))?(?:, id = column .*)?"
)


def compute_column_fingerprint(job: JobStatus | None) -> str | None:
    """Return digests of the set and of the order of the coordinates' names, if `job` has names."""
    schemas = (job.model_extra or {}).get("schemas", {}) if job else {}
    match = POINT_SCHEMA.fullmatch(schemas.get("input", ""))
    if not match or (not match["names"] and re.search(r"(^|,)\d", match["selection"])):
        return None
    names = (match["names"] or match["selection"]).lower().split(",")
    return " ".join(
        hashlib.sha256(",".join(items).encode()).hexdigest() for items in (sorted(names), names)
    )


def has_permuted_centroids(job: JobStatus) -> bool:
    expected = job.fingerprints.get(CENTROID_COLUMNS)
    actual = expected and compute_column_fingerprint(job)
    return bool(
        expected and actual and actual != expected and actual.split()[0] == expected.split()[0]
    )
