import shutil
from functools import partial

import pytest

import stagger


class TaskKilledError(Exception):
    pass


def kill_task(job):
    if job.accepted:
        raise TaskKilledError


@pytest.fixture
def edges(tmp_path):
    path = tmp_path / "edges.csv"
    path.write_text("a,b\n1,2\n2,3\n3,1\n4,1\n")
    return path


def test_other_arguments_conflict(client, tmp_path, edges):
    (tmp_path / "seeds.csv").write_text("id,weight\n4,1.0\n")
    source = stagger.Input(edges, columns="a,b")
    client.run_job(stagger.define_pagerank(source), tmp_path / "output", key="arguments")
    for request in [
        stagger.define_pagerank(source, teleport=tmp_path / "seeds.csv"),
        stagger.define_pagerank(stagger.Input(edges, columns="b,a")),
    ]:
        with pytest.raises(stagger.StaggerError, match="CONFLICT"):
            client.run_job(request, tmp_path / "output", key="arguments")


@pytest.mark.parametrize("overwrite", [False, True])
def test_changed_input_conflicts_and_deleted_input_does_not(client, tmp_path, edges, overwrite):
    def run_job():
        request = stagger.define_pagerank(edges)
        key = f"changed-{overwrite}"
        return client.run_job(request, tmp_path / "output", key=key, overwrite=overwrite)

    first = run_job()
    edges.write_text("a,b\n1,2\n2,1\n")
    with pytest.raises(stagger.StaggerError, match=r"CONFLICT.*edges\.csv"):
        run_job()
    edges.unlink()
    assert run_job().job.id == first.job.id


def test_input_that_fails_a_check_conflicts_and_emptied_input_does_not(client, tmp_path, edges):
    directory = tmp_path / "edges"
    directory.mkdir()
    part = edges.rename(directory / "part-00000.csv")
    request = stagger.define_pagerank(directory)
    first = client.run_job(request, tmp_path / "output", key="unlistable")
    part.write_text("a,b\n1,2\n2,1\n")
    (directory / "_temporary/0").mkdir(parents=True)
    shutil.copy(part, directory / "_temporary/0/part-00001.csv")
    with pytest.raises(stagger.StaggerError, match=r"CONFLICT.*edges"):
        client.run_job(request, tmp_path / "output", key="unlistable")
    shutil.rmtree(directory)
    directory.mkdir()
    assert client.run_job(request, tmp_path / "output", key="unlistable").job.id == first.job.id


def test_export_keeps_a_side_input_in_the_output(client, tmp_path, edges):
    client.run_job(stagger.define_pagerank(edges), tmp_path / "output")
    seeds = tmp_path / "output/seeds.csv"
    seeds.write_text("id,weight\n4,1.0\n")
    job = client.run_job(stagger.define_pagerank(edges, teleport=seeds), tmp_path / "other").job
    with pytest.raises(stagger.StaggerError, match="contains the input"):
        client.export_result(job.id, tmp_path / "output", overwrite=True)
    assert seeds.exists()


def test_retry_attaches_after_a_backfill(client, tmp_path, edges):
    def run_night(date, on_progress=None):
        warm_start = stagger.find_latest_output(tmp_path / "ranks", before=date)
        request = stagger.define_pagerank(edges, warm_start=warm_start)
        output = tmp_path / "ranks" / date
        return client.run_job(request, output, key=f"backfill-{date}", on_progress=on_progress)

    run_night("01")
    with pytest.raises(TaskKilledError):
        run_night("03", kill_task)
    shutil.copytree(tmp_path / "ranks/01", tmp_path / "ranks/02")

    assert run_night("03").job.idempotency_key == "backfill-03"


@pytest.mark.parametrize("algorithm", ["pagerank", "kmeans"])
@pytest.mark.parametrize(("first", "second"), [("parquet", "tsv"), ("tsv", "parquet")])
def test_other_output_format_conflicts(client, tmp_path, edges, algorithm, first, second):
    (tmp_path / "points.csv").write_text("x,y\n0.5,1.5\n2.5,1.5\n")
    request = stagger.define_pagerank(edges)
    if algorithm == "kmeans":
        request = stagger.define_kmeans(tmp_path / "points.csv", k=1)
    run_job = partial(client.run_job, request, tmp_path / "output", key=f"{algorithm}-{first}")
    job_id = run_job(output_format=first).job.id
    assert run_job(output_format=first).job.id == job_id
    with pytest.raises(stagger.StaggerError, match=r"CONFLICT.*output_format"):
        run_job(output_format=second)
    assert run_job(output_format=second, overwrite=True).job.id == job_id


def test_repeated_call_finds_a_later_attempt_after_a_deletion(client, tmp_path, edges):
    request = stagger.define_pagerank(tmp_path / "late.csv")
    run_job = partial(client.run_job, request, tmp_path / "output", key="deleted", overwrite=True)
    with pytest.raises(stagger.JobFailedError) as failure:
        run_job()
    edges.rename(tmp_path / "late.csv")
    second_job = run_job().job
    client.delete_job(failure.value.job.id)

    assert second_job.idempotency_key == "deleted/2"
    assert run_job().job.id == second_job.id


def test_callers_key_with_a_number_is_no_later_attempt(client, edges):
    client.submit_job(stagger.define_pagerank(edges), key="numbered/2")

    assert client._find_attempt("numbered", set()) == ("numbered", None)


def test_coordinator_that_has_stopped_leading_forwards_no_request(client, cluster, monkeypatch):
    leader_url = client._connection._find_leader()
    follower_url = next(url for url in client._connection._urls if url != leader_url)
    former_leader_client = stagger.Client(cluster.directory, leader_timeout_seconds=0)
    monkeypatch.setattr(former_leader_client._connection, "_find_leader", lambda: follower_url)
    with pytest.raises(stagger.StaggerError, match="UNAVAILABLE"):
        former_leader_client.delete_job("job-0")


def test_repeated_call_runs_again_after_its_result_has_expired(client, tmp_path, edges):
    request = stagger.define_pagerank(edges)
    run_job = partial(client.run_job, request, tmp_path / "output", key="expired")
    expected = run_job().read_table("ranks")
    for index in range(20):
        client.run_job(request, tmp_path / f"later-{index}")

    second = run_job(overwrite=True)
    assert second.job.idempotency_key == "expired/2"
    shutil.rmtree(tmp_path / "output")
    third = run_job()
    assert third.job.id == second.job.id
    assert sorted(third.read_table("ranks").id) == sorted(expected.id)


def test_repeated_call_runs_again_after_its_result_is_lost(cluster, client, tmp_path, edges):
    earlier_names = {block.name for block in cluster.directory.rglob("*.block")}
    run_job = partial(client.run_job, stagger.define_pagerank(edges), tmp_path / "out", key="lost")
    run_job()
    cluster.run_command("cluster", "stop")
    for block in cluster.directory.rglob("*.block"):
        if block.name not in earlier_names:
            block.unlink()
    cluster.run_command("cluster", "start")

    assert run_job(overwrite=True).job.idempotency_key == "lost/2"
