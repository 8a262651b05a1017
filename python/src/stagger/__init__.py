"""Runs PageRank and k-means on this machine or on a Stagger cluster."""

from stagger.client import Client, find_latest_output
from stagger.errors import JobFailedError, StaggerError
from stagger.jobs import Input, JobRequest, define_assign, define_kmeans, define_pagerank
from stagger.notebook import KMeansResult, kmeans, pagerank
from stagger.outputs import Output, find_output
from stagger.status import JobStatus, OutputRecord, Straggler

__all__ = [
    "Client",
    "Input",
    "JobFailedError",
    "JobRequest",
    "JobStatus",
    "KMeansResult",
    "Output",
    "OutputRecord",
    "StaggerError",
    "Straggler",
    "define_assign",
    "define_kmeans",
    "define_pagerank",
    "find_latest_output",
    "find_output",
    "kmeans",
    "pagerank",
]
