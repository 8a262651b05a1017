import pickle
import signal

import numpy as np
import pandas as pd
import pytest
from conftest import wait_until
from pyarrow import fs

import stagger

PAGE_COUNT = 300


def write_night(directory, ids, seed):
    random = np.random.default_rng(seed)
    sources = np.repeat(np.arange(PAGE_COUNT), 5)
    targets = random.integers(PAGE_COUNT, size=len(sources))
    vectors = random.normal(size=(PAGE_COUNT, 8)) * random.uniform(1, 50, size=(PAGE_COUNT, 1))
    directory.mkdir()
    pd.DataFrame({"src": ids[sources], "dst": ids[targets]}).to_parquet(directory / "links.parquet")
    pages = pd.DataFrame({"id": ids, "embedding": list(vectors.astype(np.float32))})
    pages.to_parquet(directory / "pages.parquet")
    matrix = np.eye(PAGE_COUNT)
    np.add.at(matrix, (targets, sources), -0.85 / 5)
    return pages.assign(expected=np.linalg.solve(matrix, np.full(PAGE_COUNT, 0.15 / PAGE_COUNT)))


def define_endless_job(directory):
    (directory / "edges.tsv").write_text("1 2\n2 3\n3 1\n4 1\n")
    return stagger.JobRequest(
        "pagerank", "graph", directory / "edges.tsv", parameters={"rounds": 10**6}, sync="barrier"
    )


@pytest.mark.parametrize(("id_type", "output_format"), [(np.int64, "parquet"), (np.uint64, "tsv")])
def test_two_nights_join_back_by_hashed_id(client, tmp_path, id_type, output_format):
    ids = np.random.default_rng(0).integers(2**64, size=PAGE_COUNT, dtype=np.uint64).view(id_type)
    for seed, date in enumerate(["02-01", "02-03"]):
        pages = write_night(tmp_path / date, ids, seed)
        previous_topics = stagger.find_latest_output(tmp_path / "topics", before=date)
        assert (previous_topics is None) == (seed == 0)
        pagerank = stagger.define_pagerank(
            stagger.Input(tmp_path / date / "links.parquet", columns=["src", "dst"]),
            warm_start=stagger.find_latest_output(tmp_path / "ranks", before=date),
        )
        kmeans = stagger.define_kmeans(
            stagger.Input(tmp_path / date / "pages.parquet", columns="embedding", id_column="id"),
            k=5,
            metric="cosine",
            warm_start=previous_topics,
        )
        progress = []
        ranks = client.run_job(
            pagerank,
            tmp_path / "ranks" / date,
            output_format=output_format,
            on_progress=progress.append,
        )
        topics = client.run_job(kmeans, tmp_path / "topics" / date, output_format=output_format)

        assert progress[-1].state == "COMPLETE"
        assert ranks.job.metrics["errorBound"] <= 1e-6
        joined = pages.merge(ranks.read_table("ranks"), on="id").merge(
            topics.read_table("assignments"), on="id", suffixes=("_rank", "_topic")
        )
        assert len(joined) == PAGE_COUNT
        assert (joined.value_rank - joined.expected).abs().sum() < 1e-6
        similarities = np.stack(joined.embedding) @ topics.read_array("centroids").T
        np.testing.assert_array_equal(joined.value_topic, similarities.argmax(axis=1))
    np.testing.assert_array_equal(
        topics.read_array("initial-centroids"), previous_topics.read_array("centroids")
    )


def test_final_slash_selects_the_s3_prefix(client, s3_filesystem, tmp_path):
    if s3_filesystem is None:
        pytest.skip("weed is not on the path")
    for name, rows in [("edges/part.tsv", b"1 2\n2 3\n"), ("object", b"8 9\n9 8\n")]:
        with s3_filesystem.open_output_stream(f"bucket/slash/{name}") as file:
            file.write(rows)

    with pytest.raises(stagger.JobFailedError):
        client.run_job(stagger.define_pagerank("s3://bucket/slash/object/"), tmp_path / "object")
    for location in ["s3://bucket/slash/edg*/", "s3://bucket/slash/edges/"]:
        request = stagger.define_pagerank(location)
        output = client.run_job(request, tmp_path / "ranks", overwrite=True)
        assert output.job.input == location
        assert sorted(output.read_table("ranks").id) == [1, 2, 3]

    # Earlier releases submitted neither the final slash nor fingerprints.
    job = client._submit_job(stagger.define_pagerank("s3://bucket/slash/edges"), "slash", 0, {})
    assert client.submit_job(request, key="slash").id == job.id
    assert client.run_job(request, tmp_path / "repeated", key="slash").job.id == job.id
    client.delete_job(job.id)
    assert client.run_job(request, tmp_path / "repeated", key="slash").job.id == job.id


def test_exports_to_a_new_s3_prefix_and_warm_starts_from_it(client, s3_filesystem):
    if s3_filesystem is None:
        pytest.skip("weed is not on the path")
    with s3_filesystem.open_output_stream("bucket/rows.tsv") as file:
        file.write(b"1 2\n2 3\n3 1\n40 1\n")
    for date in ["02-01", "02-02"]:
        previous_ranks = stagger.find_latest_output("s3://bucket/ranks", before=date)
        previous_topics = stagger.find_latest_output("s3://bucket/topics", before=date)
        pagerank = stagger.define_pagerank("s3://bucket/ro*.tsv", warm_start=previous_ranks)
        kmeans = stagger.define_kmeans("s3://bucket/rows.tsv", k=2, warm_start=previous_topics)
        ranks = client.run_job(pagerank, f"s3://bucket/ranks/{date}")
        topics = client.run_job(kmeans, f"s3://bucket/topics/{date}")
        assert sorted(ranks.read_table("ranks").id) == [1, 2, 3, 40]
        assert sorted(topics.read_array("cluster-sizes")) == [1, 3]
    assert previous_ranks.location == "s3://bucket/ranks/02-01"
    assert client.export_result(ranks.job.id, ranks).job == ranks.job
    assert not [
        path
        for path in s3_filesystem.get_file_info(fs.FileSelector("bucket", recursive=True))
        if path.is_file and "_stagger" in path.path
    ]


def test_string_ids_come_back_unchanged(client, tmp_path):
    ids = ["007", "7", "NA", 'a"b', '"c', "#d", "e\tf", "g\nh", " é "]
    pd.DataFrame({"src": ids, "dst": ids[::-1]}).to_parquet(tmp_path / "links.parquet")
    options = {"ids": "string", "trim": False}
    request = stagger.define_pagerank(stagger.Input(tmp_path / "links.parquet", options=options))
    output = client.run_job(request, tmp_path / "output", output_format="tsv")
    assert sorted(output.read_table("ranks").id) == sorted(ids)


def test_repeated_key_attaches_and_another_job_needs_overwrite(client, tmp_path):
    points = np.random.default_rng(1).normal(size=(50, 3))
    np.save(tmp_path / "points.npy", points)
    request = stagger.define_kmeans(tmp_path / "points.npy", k=2, warm_start=points[:2])
    output = tmp_path / "output"
    first = client.run_job(request, output, key="repeated")
    assert client.run_job(request, output, key="repeated").job == first.job
    assert client.run_job(request, tmp_path / "copy", key="repeated").job == first.job
    assert client.export_result(first.job.id, output).job == first.job
    assert first.read_array("assignments").shape == (50,)
    (output / "notes.txt").touch()
    with pytest.raises(stagger.StaggerError, match=r"notes\.txt"):
        client.export_result(first.job.id, output)
    with pytest.raises(stagger.StaggerError, match="CONFLICT"):
        client.run_job(stagger.define_kmeans(tmp_path / "points.npy", k=3), output, key="repeated")
    with pytest.raises(stagger.StaggerError, match="already exists"):
        client.run_job(request, output)
    assert stagger.Output(output).job.id == first.job.id
    assert client.run_job(request, output, overwrite=True).job.id != first.job.id


def test_cancelled_job_runs_again_under_its_key(client, tmp_path):
    job = client.submit_job(define_endless_job(tmp_path), key="cancelled")
    assert client.cancel_job(job.id).state == "CANCELLED"
    with pytest.raises(stagger.JobFailedError) as failure:
        client.wait_for_job(job.id)
    assert pickle.loads(pickle.dumps(failure.value)).code == "CANCELLED"
    request = stagger.define_pagerank(tmp_path / "edges.tsv")
    output = client.run_job(request, tmp_path / "output", key="cancelled")
    assert output.job.idempotency_key == "cancelled/2"


def test_errors_name_their_cause(client, tmp_path):
    with pytest.raises(stagger.JobFailedError, match=r"PATH_NOT_VISIBLE.*missing"):
        client.submit_job(stagger.define_pagerank(tmp_path / "missing"))
    with pytest.raises(stagger.StaggerError, match=r"NOT_FOUND.*a/b c"):
        client.get_job("a/b c")
    with pytest.raises(stagger.StaggerError, match=r"client\.json"):
        stagger.Client(tmp_path)


def test_straggler_and_trace_survive_a_full_restart(cluster, client, tmp_path):
    job_id = client.submit_job(define_endless_job(tmp_path)).id
    wait_until(lambda: client.get_job(job_id).rounds > 0)
    cluster.send_signal("worker-2", signal.SIGSTOP)
    try:
        wait_until(
            lambda: any(worker.paused_seconds > 3 for worker in client.get_job(job_id).stragglers)
        )
        expected = client.cancel_job(job_id).stragglers
    finally:
        cluster.send_signal("worker-2", signal.SIGCONT)
    cluster.run_command("cluster", "stop")
    with pytest.raises(stagger.StaggerError, match="UNAVAILABLE"):
        stagger.Client(cluster.directory, leader_timeout_seconds=0).list_jobs()
    cluster.run_command("cluster", "start")

    assert expected[0].worker == "worker-2"
    assert client.get_job(job_id).stragglers == expected
    events = cluster.run_command("job", "trace", job_id)["traceEvents"]
    assert any(event["name"] == "paused" for event in events)
    assert any(event["ph"] == "X" for event in events)


def test_warm_starts_from_a_tsv_output_with_any_string_ids(client, tmp_path):
    ids = ["NA", "null", "#a", "two\nlines"]
    edges = stagger.Input(tmp_path / "edges.parquet", options={"ids": "string"})
    pd.DataFrame({"src": ids, "dst": ids[1:] + ids[:1]}).to_parquet(edges.location)
    first = client.run_job(stagger.define_pagerank(edges), tmp_path / "first", output_format="tsv")
    second = client.run_job(stagger.define_pagerank(edges, warm_start=first), tmp_path / "second")
    assert sorted(second.read_table("ranks").id) == sorted(ids)


def test_overwrite_on_s3_replaces_and_deletes_arrays(client, s3_filesystem, tmp_path):
    if s3_filesystem is None:
        pytest.skip("weed is not on the path")
    rows, location = tmp_path / "rows.tsv", "s3://bucket/arrays"
    rows.write_text("1 2\n2 3\n3 1\n40 1\n")
    client.run_job(stagger.define_kmeans(rows, k=2), location)
    s3_filesystem.open_output_stream("bucket/arrays/cluster-sizes.npy").close()

    topics = client.run_job(stagger.define_kmeans(rows, k=3), location, overwrite=True)
    assert len(topics.read_array("cluster-sizes")) == 3
    client.run_job(stagger.define_pagerank(rows), location, overwrite=True)

    entries = s3_filesystem.get_file_info(fs.FileSelector("bucket/arrays", recursive=True))
    assert {entry.path.split("/")[2] for entry in entries if entry.is_file} == {"job.json", "ranks"}
