"""Submits jobs to a Stagger cluster, and reads their results into pandas or NumPy."""

from stagger.client import Client, find_latest_output
from stagger.errors import JobFailedError, StaggerError
from stagger.jobs import Input, JobRequest, define_kmeans, define_pagerank
from stagger.outputs import Output, find_output
from stagger.status import JobStatus, OutputRecord, Straggler

__all__ = [
    "Client",
    "Input",
    "JobFailedError",
    "JobRequest",
    "JobStatus",
    "Output",
    "OutputRecord",
    "StaggerError",
    "Straggler",
    "define_kmeans",
    "define_pagerank",
    "find_latest_output",
    "find_output",
]
