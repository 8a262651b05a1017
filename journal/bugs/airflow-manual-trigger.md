# The example DAG failed after a manual trigger

## Symptom

An independent tester (model), clients, ran `airflow dags trigger stagger_nightly` on Airflow 3.1.8. Each attempt raised a `TypeError` for the argument `ds`.

## Cause

Such a run has no logical date, and so no `ds`.

## Fix

The tasks take `dag_run`, and use its logical date or else its `run_after`. The current date would give a retry after midnight another key.

## Cost

None.

## Test

`python/tests/test_airflow_example.py`, which replaces Airflow with a stub.
