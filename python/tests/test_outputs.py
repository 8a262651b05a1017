import shutil

import pytest

import stagger


@pytest.fixture
def outputs(client, tmp_path):
    """Two outputs, of three and of four vertices."""
    results = []
    for name, edges in [("first", "1,2\n2,3\n"), ("second", "5,6\n7,8\n")]:
        (tmp_path / f"{name}.csv").write_text(f"src,dst\n{edges}")
        request = stagger.define_pagerank(tmp_path / f"{name}.csv")
        results.append(client.run_job(request, tmp_path / name, output_format="tsv"))
    return results


def replace_output(target, source):
    shutil.rmtree(target)
    shutil.copytree(source, target)


def test_output_that_is_replaced_during_a_read_raises(outputs, monkeypatch):
    first, second = outputs
    read_part = stagger.Output._read_part

    def read_part_and_replace(*arguments):
        part = read_part(*arguments)
        replace_output(first, second)
        return part

    monkeypatch.setattr(stagger.Output, "_read_part", read_part_and_replace)
    with pytest.raises(stagger.StaggerError, match="CONFLICT"):
        first.read_table("ranks")


def test_output_that_was_replaced_after_opening_raises(outputs):
    first, second = outputs
    replace_output(first, second)
    with pytest.raises(stagger.StaggerError, match="CONFLICT"):
        first.read_table("ranks")


def test_one_machine_of_an_output_on_the_workers_raises(outputs, tmp_path):
    (tmp_path / "first/_GENERATION").write_text("1\n")
    assert len(outputs[0].read_table("ranks")) == 3
    shutil.rmtree(tmp_path / "first/ranks")
    (tmp_path / "first/ranks").mkdir()
    (tmp_path / "first/ranks/part-00000.tsv").write_text("1\t0.2\n")
    with pytest.raises(stagger.StaggerError, match="1 rows"):
        outputs[0].read_table("ranks")


def test_wait_and_export_use_the_outage_timeout(cluster, outputs, tmp_path, monkeypatch):
    client = stagger.Client(cluster.directory, leader_timeout_seconds=0)
    find_leader = client._connection._find_leader
    failures = []

    def find_leader_after_failures():
        if failures:
            raise failures.pop()
        return find_leader()

    monkeypatch.setattr(client._connection, "_find_leader", find_leader_after_failures)
    job_id = outputs[0].job.id
    failures.append(stagger.StaggerError("UNAVAILABLE", "no leader"))
    assert client.wait_for_job(job_id).state == "COMPLETE"
    failures.append(stagger.StaggerError("UNAVAILABLE", "no leader"))
    assert client.export_result(job_id, tmp_path / "copy").job.id == job_id


def test_export_that_another_job_overwrites_raises(client, outputs, tmp_path, monkeypatch):
    first, second = outputs
    poll_job = client._poll_job

    def wait_and_overwrite(*arguments):
        job = poll_job(*arguments)
        replace_output(tmp_path / "copy", second)
        return job

    monkeypatch.setattr(client, "_poll_job", wait_and_overwrite)
    with pytest.raises(stagger.StaggerError, match="CONFLICT"):
        client.export_result(first.job.id, tmp_path / "copy")


def test_tsv_ids_that_are_not_utf8_keep_their_bytes(client, tmp_path):
    (tmp_path / "edges.csv").write_bytes(b"src,dst\ncaf\xe9,caf\xe8\ncaf\xc3\xa9,7\n")
    edges = stagger.Input(tmp_path / "edges.csv", options={"ids": "string"})
    output = client.run_job(stagger.define_pagerank(edges), tmp_path / "ranks", output_format="tsv")

    for ids in ["auto", "string"]:
        ranks = output.read_table("ranks", ids=ids)
        assert list(ranks.columns) == ["id", "value"]
        assert sorted(ranks.id) == ["7", "caf\xe9", "caf\udce8", "caf\udce9"]
        assert ranks.value.sum() == pytest.approx(1)


def test_latest_output_is_that_of_the_workers(cluster, tmp_path, monkeypatch):
    # The link gives the client and the workers different directories at one path.
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("STAGGER_CLUSTER", str(cluster.directory))
    (tmp_path / "disk").symlink_to("/proc/self/cwd")
    (tmp_path / "edges.csv").write_text("src,dst\n1,2\n2,3\n")
    parent = tmp_path / "disk/nightly-ranks"
    for date in ["01-01", "01-02"]:
        options = ["--output", parent / date, "--output-on-workers"]
        cluster.run_command("pagerank", "--input", tmp_path / "edges.csv", *options)
    shutil.copytree(cluster.directory.parent / "nightly-ranks/01-01", parent / "01-01")

    assert stagger.find_latest_output(parent).location == str(parent / "01-02")
