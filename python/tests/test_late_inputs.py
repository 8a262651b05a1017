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
    [
        ("vertices", "7", "8"),
        pytest.param(
            "teleport",
            "1,1.0",
            "2,1.0",
            marks=pytest.mark.xfail(strict=True, reason="The difference may be a skipped job.json"),
        ),
    ],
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


@pytest.mark.xfail(
    strict=True, raises=stagger.StaggerError, reason="A listing has the job.json that a job skips"
)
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
