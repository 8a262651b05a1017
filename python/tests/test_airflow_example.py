"""Calls the tasks of the example DAG with the context that Airflow 3 passes."""

import importlib
import sys
from datetime import datetime, timezone
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest


@pytest.mark.parametrize("task_name", ["rank_pages", "cluster_pages"])
@pytest.mark.parametrize(
    ("logical_date", "expected_date"),
    [(None, "2027-01-09"), (datetime(2027, 1, 2, tzinfo=timezone.utc), "2027-01-02")],
)
def test_task_uses_the_date_of_its_run(monkeypatch, task_name, logical_date, expected_date):
    monkeypatch.setitem(sys.modules, "airflow.sdk", MagicMock())
    monkeypatch.setenv("CRAWL_ROOT", "/crawl")
    client = MagicMock(**{"find_latest_output.return_value": None})
    monkeypatch.setattr("stagger.Client", lambda: client)
    run_after = datetime(2027, 1, 9, 23, tzinfo=timezone.utc)
    run_task = getattr(importlib.import_module("airflow_nightly"), task_name)

    run_task(dag_run=SimpleNamespace(logical_date=logical_date, run_after=run_after))

    assert client.run_job.call_args.args[1].endswith(f"/{expected_date}")
