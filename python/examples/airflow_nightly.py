"""An Airflow 3 DAG that runs PageRank and then cosine k-means every night.

A retried task attaches to its job if that is running or complete, and otherwise runs it again.
STAGGER_CLUSTER names the cluster directory, and CRAWL_ROOT a shared directory or an s3:// prefix.
Their listings are complete, so the inputs need no `file_count`.
A night starts from the latest earlier output. If that is an output on the workers, withdraw it
with `stagger.Client().delete_output(location)`, not by removing its directories.
"""

import logging
import os
from datetime import datetime, timedelta, timezone
from typing import Any

from airflow.sdk import dag, task

import stagger

LOG = logging.getLogger(__name__)


def get_location(*names: str) -> str:
    return "/".join([os.environ["CRAWL_ROOT"], *names])


def get_run_date(dag_run: Any) -> str:
    """A run that was triggered manually may have no logical date. Retries keep `run_after`."""
    time: datetime = dag_run.logical_date or dag_run.run_after
    return time.astimezone(timezone.utc).date().isoformat()


def run_nightly_job(request: stagger.JobRequest, name: str, date: str) -> str:
    output = stagger.Client().run_job(
        request,
        get_location(name, date),
        key=f"{name}-{date}",
        deadline_seconds=3600,
        on_progress=LOG.info,
    )
    for straggler in output.job.stragglers:
        LOG.warning("%s cost about %.1f s", straggler.worker, straggler.cost_seconds)
    return output.location


def rank_pages(dag_run: Any) -> str:
    date = get_run_date(dag_run)
    request = stagger.define_pagerank(
        stagger.Input(get_location("links", date), columns=["src", "dst"]),
        warm_start=stagger.Client().find_latest_output(get_location("ranks"), before=date),
    )
    return run_nightly_job(request, "ranks", date)


def cluster_pages(dag_run: Any) -> str:
    date = get_run_date(dag_run)
    request = stagger.define_kmeans(
        stagger.Input(get_location("pages", date), columns="embedding", id_column="url_hash"),
        k=2000,
        metric="cosine",
        warm_start=stagger.Client().find_latest_output(get_location("topics"), before=date),
    )
    return run_nightly_job(request, "topics", date)


@dag(
    schedule="@daily",
    start_date=datetime(2027, 1, 1, tzinfo=timezone.utc),
    catchup=False,
    default_args={"retries": 3, "retry_delay": timedelta(minutes=2)},
)
def stagger_nightly() -> None:
    # Airflow passes the run as `dag_run`.
    task(rank_pages)() >> task(cluster_pages)()


stagger_nightly()
