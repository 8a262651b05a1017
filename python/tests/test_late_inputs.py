"""A queued job reads files that the listing at its submission has not found."""

from functools import partial

import pytest

import stagger


def write_before_submission(client, monkeypatch, path, text):
    """Write `path` between the client's listing and the job's."""
    submit_job = client._submit_job

    def write_and_submit(*arguments):
        path.parent.mkdir(exist_ok=True)
        path.write_text(text)
        return submit_job(*arguments)

    monkeypatch.setattr(client, "_submit_job", write_and_submit)


@pytest.mark.parametrize("overwrite", [False, True])
@pytest.mark.parametrize(
    ("argument", "first_row", "second_row"),
    [("edges", "1,2", "2,3"), ("vertices", "7", "8"), ("teleport", "1,1.0", "2,1.0")],
)
def test_input_that_was_missing_at_submission_is_compared(
    client, tmp_path, monkeypatch, argument, first_row, second_row, overwrite
):
    (tmp_path / "edges.csv").write_text("1,2\n2,1\n")
    arguments = {"edges": tmp_path / "edges.csv", argument: tmp_path / "late"}
    request, key = stagger.define_pagerank(**arguments), f"late-{argument}-{overwrite}"
    run_job = partial(client.run_job, request, tmp_path / "output", key=key, overwrite=overwrite)
    write_before_submission(client, monkeypatch, tmp_path / "late/a.csv", f"{first_row}\n")
    job_id = run_job().job.id

    assert run_job().job.id == job_id
    (tmp_path / "late/b.csv").write_text(f"{second_row}\n")
    with pytest.raises(stagger.StaggerError, match=r"CONFLICT.*late"):
        run_job()


def test_input_is_compared_with_the_files_that_the_job_has_read(client, tmp_path, monkeypatch):
    (tmp_path / "edges").mkdir()
    (tmp_path / "edges/a.csv").write_text("1,2\n2,1\n")
    request = stagger.define_pagerank(tmp_path / "edges")
    run_job = partial(client.run_job, request, tmp_path / "output", key="late-second-file")
    write_before_submission(client, monkeypatch, tmp_path / "edges/b.csv", "2,3\n")
    job_id = run_job().job.id

    assert run_job().job.id == job_id
    (tmp_path / "edges/b.csv").unlink()
    with pytest.raises(stagger.StaggerError, match=r"CONFLICT.*edges"):
        run_job()


@pytest.mark.parametrize(
    ("argument", "first_row", "second_row"),
    [("vertices", "7", "8"), ("teleport", "1,1.0", "2,1.0")],
)
def test_side_input_is_compared_with_the_files_that_the_job_has_read(
    client, tmp_path, monkeypatch, argument, first_row, second_row
):
    (tmp_path / "edges.csv").write_text("1,2\n2,1\n")
    (tmp_path / "side").mkdir()
    (tmp_path / "side/a.csv").write_text(f"{first_row}\n")
    request = stagger.define_pagerank(tmp_path / "edges.csv", **{argument: tmp_path / "side"})
    run_job = partial(client.run_job, request, tmp_path / "output", key=f"transient-{argument}")
    write_before_submission(client, monkeypatch, tmp_path / "side/b.csv", f"{second_row}\n")
    run_job()
    (tmp_path / "side/b.csv").unlink()

    with pytest.raises(stagger.StaggerError, match=r"CONFLICT.*side"):
        run_job()


@pytest.mark.parametrize("suffix", ["", "/runs/01", "/runs/01/*", "/runs/01/*.csv", "/runs/"])
def test_listing_of_vertex_values_skips_a_job_file_at_any_depth(client, tmp_path, suffix):
    (tmp_path / "runs/01").mkdir(parents=True)
    (tmp_path / "runs/01/a.csv").write_text("1,1.0\n")
    request = stagger.define_pagerank(dataset="graph", teleport=f"{tmp_path}{suffix}")
    expected = client._compute_fingerprints(request)
    (tmp_path / "runs/01/job.json").write_text("{}")

    assert f"{tmp_path}{suffix}".removesuffix("/") in expected
    assert client._compute_fingerprints(request) == expected


def test_listing_rejects_an_unknown_role(client, tmp_path):
    with pytest.raises(stagger.StaggerError, match=r"INVALID_INPUT.*role"):
        client._send_request("POST", "/v1/listings", {"location": str(tmp_path), "role": "other"})


def test_warm_start_is_compared_only_by_the_rank_table(client, tmp_path):
    edges, start = tmp_path / "edges.csv", tmp_path / "start"
    edges.write_text("1,2\n2,1\n")
    client.run_job(stagger.define_pagerank(edges), start)
    (start / "notes.txt").write_text("not read")
    request = stagger.JobRequest(
        "pagerank", "graph", edges, parameters={"rounds": 1}, vertex_values={"warm-start": start}
    )
    run_job = partial(client.run_job, request, tmp_path / "output", key="output-as-warm-start")

    assert run_job().job.id == run_job().job.id


def test_repeated_call_attaches_to_a_queued_job_after_a_file_has_landed(
    client, tmp_path, monkeypatch
):
    (tmp_path / "edges").mkdir()
    (tmp_path / "edges/a.csv").write_text("1,2\n2,1\n")
    request = stagger.define_pagerank(tmp_path / "edges")
    write_before_submission(client, monkeypatch, tmp_path / "edges/b.csv", "2,3\n")
    job = client.submit_job(request, key="queued")
    queued_job = job.model_copy(update={"state": "QUEUED", "accepted": False, "inputVersions": {}})
    monkeypatch.setattr(client, "list_jobs", lambda: [queued_job])

    assert client.run_job(request, tmp_path / "output", key="queued").job.id == job.id


def test_output_is_an_unchanged_side_input(client, tmp_path):
    edges = tmp_path / "edges.csv"
    edges.write_text("1,2\n2,1\n")
    client.run_job(stagger.define_pagerank(edges), tmp_path / "seeds")
    request = stagger.define_pagerank(edges, teleport=tmp_path / "seeds")
    run_job = partial(client.run_job, request, tmp_path / "output", key="output-as-teleport")

    assert run_job().job.id == run_job().job.id


def test_side_input_with_a_job_file_is_compared_with_the_files_that_the_job_has_read(
    client, tmp_path, monkeypatch
):
    edges, seeds = tmp_path / "edges.csv", tmp_path / "seeds"
    edges.write_text("1,2\n2,1\n")
    seeds.mkdir()
    (seeds / "job.json").write_text("{}")
    (seeds / "a.tsv").write_text("1\t1.0\n")
    request = stagger.define_pagerank(edges, teleport=seeds)
    run_job = partial(client.run_job, request, tmp_path / "output", key="transient-job-file")
    write_before_submission(client, monkeypatch, seeds / "b.tsv", "2\t1.0\n")
    run_job()
    (seeds / "b.tsv").unlink()

    with pytest.raises(stagger.StaggerError, match=r"CONFLICT.*seeds"):
        run_job()


def test_output_that_was_missing_at_submission_is_an_unchanged_side_input(
    client, tmp_path, monkeypatch
):
    edges = tmp_path / "edges.csv"
    edges.write_text("1,2\n2,1\n")
    client.run_job(stagger.define_pagerank(edges), tmp_path / "ranks", key="late-output-source")
    submit_job = client._submit_job

    def link_and_submit(*arguments):
        if not (tmp_path / "seeds").exists():
            (tmp_path / "seeds").symlink_to(tmp_path / "ranks")
        return submit_job(*arguments)

    monkeypatch.setattr(client, "_submit_job", link_and_submit)
    request = stagger.define_pagerank(edges, teleport=tmp_path / "seeds")
    run_job = partial(client.run_job, request, tmp_path / "output", key="late-output")
    job_id = run_job().job.id

    assert run_job().job.id == job_id
