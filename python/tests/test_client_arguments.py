"""Warm starts that hold nothing, and arguments that a job cannot use."""

import shutil
import uuid
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from test_catalog import export_on_workers

import stagger


@pytest.fixture
def edges(tmp_path):
    (tmp_path / "edges.csv").write_text("src,dst\n1,2\n2,3\n")
    return tmp_path / "edges.csv"


@pytest.fixture
def points(tmp_path):
    np.save(tmp_path / "points.npy", np.random.default_rng(1).normal(size=(20, 2)))
    return tmp_path / "points.npy"


def test_an_empty_directory_gives_a_cold_start(client, edges, points, tmp_path):
    (tmp_path / "empty").mkdir()
    pagerank = stagger.define_pagerank(edges, warm_start=tmp_path / "empty")
    kmeans = stagger.define_kmeans(points, k=2, warm_start=tmp_path / "empty")

    ranks = client.run_job(pagerank, tmp_path / "ranks", key=f"{tmp_path.name}-ranks")
    clusters = client.run_job(kmeans, tmp_path / "clusters", key=f"{tmp_path.name}-clusters")

    assert len(ranks.read_table("ranks")) == 3
    assert clusters.read_array("centroids").shape == (2, 2)
    assert client.submit_job(pagerank, key=ranks.job.idempotency_key).id == ranks.job.id
    assert client.submit_job(kmeans, key=clusters.job.idempotency_key).id == clusters.job.id


def test_latest_output_skips_recorded_ranks_that_no_machine_has(client, edges, tmp_path):
    job = client.run_job(stagger.define_pagerank(edges), tmp_path / "ranks/01").job
    export_on_workers(client, job.id, tmp_path / "ranks/02")
    assert client.find_latest_output(tmp_path / "ranks").location == str(tmp_path / "ranks/02")

    shutil.rmtree(tmp_path / "ranks/02")

    assert client.find_latest_output(tmp_path / "ranks").location == str(tmp_path / "ranks/01")


def test_top_is_refused_for_labels_before_the_job_runs(client, points, tmp_path):
    request = stagger.define_kmeans(points, k=2)

    with pytest.raises(stagger.StaggerError, match="INVALID_INPUT: top selects"):
        client.run_job(request, tmp_path / "clusters", top=3)
    assert not any(job.input == str(points) for job in client.list_jobs())
    job = client.wait_for_job(client.submit_job(request).id)
    with pytest.raises(stagger.StaggerError, match="INVALID_INPUT: top selects"):
        client.export_result(job.id, tmp_path / "clusters", top=3)


def test_a_keyword_of_an_input_is_not_replaced_by_its_options():
    with pytest.raises(stagger.StaggerError, match="columns is both a keyword and in options"):
        stagger.Input("edges.csv", columns="dst,src", options={"columns": "src,dst"})


def test_an_unknown_type_of_ids_is_refused(client, edges, tmp_path):
    output = client.run_job(stagger.define_pagerank(edges), tmp_path / "ranks", top=1)

    with pytest.raises(stagger.StaggerError, match="INVALID_INPUT: ids must be"):
        output.read_table("ranks", ids="str")
    with pytest.raises(stagger.StaggerError, match="INVALID_INPUT: ids must be"):
        output.read_top(ids="str")


def test_a_parquet_export_extracts_no_native_library(cluster, client, edges, tmp_path):
    client.run_job(stagger.define_pagerank(edges), tmp_path / "ranks", output_format="parquet")

    for node in cluster.run_command("cluster", "status")["nodes"]:
        assert Path(f"/proc/{node['pid']}/maps").read_text().count("snappyjava") == 0


def test_centroids_are_refused_for_the_same_columns_in_another_order(client, tmp_path):
    frame = pd.DataFrame(np.random.default_rng(1).normal(size=(20, 2)), columns=["x", "y"])
    frame.to_parquet(tmp_path / "first.parquet")
    frame[["y", "x"]].to_parquet(tmp_path / "second.parquet")
    first = client.run_job(stagger.define_kmeans(tmp_path / "first.parquet", k=2), tmp_path / "01")
    export_on_workers(client, first.job.id, tmp_path / "02")
    shutil.rmtree(tmp_path / "02")

    for request in [
        stagger.define_assign(tmp_path / "second.parquet", centroids=first),
        stagger.define_kmeans(tmp_path / "second.parquet", k=2, warm_start=first),
        stagger.define_kmeans(tmp_path / "second.parquet", k=2, warm_start=tmp_path / "02"),
    ]:
        with pytest.raises(stagger.StaggerError, match=r"INVALID_INPUT.*another order"):
            client.run_job(request, tmp_path / "labels", key=str(uuid.uuid4()))
        with pytest.raises(stagger.StaggerError, match=r"INVALID_INPUT.*another order"):
            client.submit_job(request)

    points = stagger.Input(tmp_path / "second.parquet", columns=["x", "y"])
    labels = client.run_job(stagger.define_assign(points, centroids=first), tmp_path / "labels")
    assert np.array_equal(labels.read_array("assignments"), first.read_array("assignments"))


def test_hidden_output_has_the_status_from_after_its_export(client, points, tmp_path, monkeypatch):
    job = client.run_job(stagger.define_kmeans(points, k=2), tmp_path / "first").job
    statuses = [job.model_copy(update={"rounds": -1})]
    get_status = client._get_known_job
    monkeypatch.setattr(
        client, "_get_known_job", lambda job_id: statuses.pop() if statuses else get_status(job_id)
    )
    monkeypatch.setattr(stagger.client, "_lacks_output", lambda _: True)

    assert client.export_result(job.id, tmp_path / "second").job.rounds == job.rounds


def test_arrays_of_an_output_on_the_workers_need_every_slice(cluster, client, points, tmp_path):
    expected = client.run_job(stagger.define_kmeans(points, k=3), tmp_path / "shared")
    options = ["--output", tmp_path / "sliced", "--output-on-workers", "--output-format=parquet"]
    cluster.run_command("job", "result", expected.job.id, *options)
    assert len(stagger.Output(tmp_path / "sliced").read_table("cluster-sizes")) == 3
    export_on_workers(client, expected.job.id, tmp_path / "arrays")
    output = stagger.Output(tmp_path / "arrays")

    for name in ("assignments", "cluster-sizes", "initial-centroids"):
        assert np.array_equal(output.read_array(name), expected.read_array(name))
    directory = tmp_path / "arrays/assignments"
    for starts in ([0], [10], [0, 5]):
        shutil.rmtree(directory)
        directory.mkdir()
        for start in starts:
            np.save(directory / f"part-{start:012}.npy", np.zeros(10, "i4"))
        with pytest.raises(stagger.StaggerError, match=r"NOT_FOUND.*every machine's parts"):
            output.read_array("assignments")
