"""The client and the workers see different files at one path, as separate machines do."""

import shutil
import subprocess
from functools import partial

import numpy as np
import pytest

import stagger


@pytest.fixture
def disk(tmp_path, monkeypatch):
    """A link to each process's working directory. The client's is `tmp_path`."""
    monkeypatch.chdir(tmp_path)
    (tmp_path / "disk").symlink_to("/proc/self/cwd")
    return tmp_path / "disk"


def export_clusters(cluster, points, output):
    """Return the id of the job."""
    options = ["--output", output, "--output-on-workers", "--overwrite"]
    return cluster.run_command("kmeans", "--k", "3", "--input", points, *options)["id"]


def test_warm_start_reads_the_generation_of_the_workers(cluster, client, tmp_path, disk):
    run_command = partial(cluster.run_command, working_directory=tmp_path)
    outputs = cluster.directory.parent / "clusters"
    points = tmp_path / "points.npy"
    generator = np.random.default_rng(1)
    (tmp_path / "run.toml").write_text(
        f"[kmeans]\ninput = '{points}'\nk = 3\noutput-on-workers = true\n"
        f"output = '{disk}/clusters/{{date}}'\nwarm-start = '{disk}/clusters/{{previous-date}}'"
    )

    def run_night(date):
        np.save(points, generator.normal(size=(100, 4)).astype("f4"))
        run_command("run", "run.toml", "--date", date, "--overwrite")

    run_night("2027-01-01")
    shutil.copytree(outputs, tmp_path / "replaced")
    run_night("2027-01-01")
    expected = np.load(outputs / "2027-01-01/centroids.npy")

    run_night("2027-01-03")
    (part,) = (outputs / "2027-01-03/initial-centroids").iterdir()
    assert np.array_equal(np.load(part), expected)

    (tmp_path / "replaced").rename(tmp_path / "clusters")
    location = disk / "clusters/2027-01-01"
    for init in [location, location / "centroids.npy"]:
        options = ["--k", "3", "--init", init, "--output", "plain", "--overwrite"]
        run_command("kmeans", "--input", points, *options)
        assert np.array_equal(np.load("plain/initial-centroids.npy"), expected)
    output = client.run_job(stagger.define_kmeans(points, k=3, warm_start=location), "python")
    assert np.array_equal(output.read_array("initial-centroids"), expected)


def test_warm_start_is_kept_if_only_the_clients_table_is_empty(cluster, tmp_path, disk):
    edges = tmp_path / "edges.csv"
    edges.write_text("src,dst\n1,2\n2,3\n3,1\n4,1\n")
    run_pagerank = partial(
        cluster.run_command, "pagerank", "--input", edges, working_directory=tmp_path
    )
    run_pagerank("--output", disk / "converged", "--output-on-workers")
    (tmp_path / "converged/ranks").mkdir(parents=True)

    run_pagerank("--rounds", "1", "--warm-start", disk / "converged/ranks", "--output", "next")

    expected, actual = (
        stagger.Output(location).read_table("ranks").sort_values("id").value
        for location in [cluster.directory.parent / "converged", "next"]
    )
    assert np.allclose(actual, expected, atol=1e-5)


@pytest.mark.parametrize("language", ["java", "python"])
def test_warm_start_keeps_a_copy_with_a_higher_generation(
    cluster, client, tmp_path, disk, language
):
    run_command = partial(cluster.run_command, working_directory=tmp_path)
    points, name = tmp_path / "points.npy", f"latest-{language}"
    command = ["kmeans", "--k", "3", "--input", points]
    for seed, root in enumerate([cluster.directory.parent, tmp_path]):
        np.save(points, np.random.default_rng(seed).normal(size=(100, 4)).astype("f4"))
        run_command(*command, "--output", f"night-{seed}", "--output-on-workers")
        shutil.copytree(f"night-{seed}", root / name)

    if language == "java":
        run_command(*command, "--init", disk / name, "--output", "next")
    else:
        client.run_job(stagger.define_kmeans(points, k=3, warm_start=disk / name), "next")

    assert np.array_equal(np.load("next/initial-centroids.npy"), np.load("night-1/centroids.npy"))


@pytest.mark.parametrize("is_download_later", [False, True])
def test_warm_start_names_both_a_download_and_an_export(
    cluster, client, tmp_path, disk, is_download_later
):
    points, location = tmp_path / "points.npy", disk / f"ordered-{is_download_later}/01"
    run_kmeans = partial(
        cluster.run_command, "kmeans", "--k", "3", "--input", points, working_directory=tmp_path
    )
    exports = [["--output", "download"], ["--output", location, "--output-on-workers"]]
    job_ids = []
    for seed, options in enumerate(exports[::-1] if is_download_later else exports):
        np.save(points, np.random.default_rng(seed).normal(size=(100, 4)).astype("f4"))
        job_ids.append(run_kmeans(*options)["id"])
    shutil.copytree("download", location)

    with pytest.raises(subprocess.CalledProcessError) as java_failure:
        run_kmeans("--init", location, "--output", "java")
    with pytest.raises(stagger.StaggerError, match="CONFLICT") as submission_failure:
        client.submit_job(stagger.define_kmeans(points, k=3, warm_start=location))
    with pytest.raises(stagger.StaggerError, match="CONFLICT") as search_failure:
        stagger.find_latest_output(location.parent)

    for message in [java_failure.value.output, submission_failure.value, search_failure.value]:
        assert all(job_id in str(message) for job_id in job_ids)


def test_night_starts_from_an_output_that_only_the_workers_have(cluster, client, tmp_path, disk):
    points, parent = tmp_path / "points.npy", disk / "topics"
    job_ids = {}
    for seed, name in enumerate(["01", "02", "03", "04"]):
        np.save(points, np.random.default_rng(seed).normal(size=(100, 4)).astype("f4"))
        job_ids[name] = export_clusters(cluster, points, parent / name)
    expected = np.load(cluster.directory.parent / "topics/02/centroids.npy")
    client.delete_output(parent / "03")
    client.delete_job(job_ids["02"])
    shutil.rmtree(cluster.directory.parent / "topics/02")

    latest = stagger.find_latest_output(parent, before="04")
    output = client.run_job(stagger.define_kmeans(points, k=3, warm_start=latest), "next")

    assert np.array_equal(output.read_array("initial-centroids"), expected)
    assert (latest.location, latest.job.id) == (str(parent / "02"), job_ids["02"])
    assert client.find_latest_output(parent, before="01") is None
    with pytest.raises(stagger.StaggerError, match="NOT_FOUND: only the workers"):
        latest.read_array("centroids")


def test_download_on_a_worker_is_no_output_on_the_workers(cluster, client, tmp_path, disk):
    points, outputs = tmp_path / "points.npy", cluster.directory.parent / "downloads"
    np.save(points, np.random.default_rng(1).normal(size=(100, 4)).astype("f4"))
    cluster.run_command("kmeans", "--k", "3", "--input", points, "--output", outputs / "01")
    (outputs / "02").mkdir()
    (outputs / "02/job.json").write_text("{}")

    assert client.find_latest_output(outputs).location == str(outputs / "01")
    assert client.find_latest_output(disk / "downloads", before="01") is None
    for _ in ("missing parent", "empty parent"):
        with pytest.raises(stagger.StaggerError, match=r"UNAVAILABLE.*downloads/01.*this machine"):
            client.find_latest_output(disk / "downloads", before="02")
        (tmp_path / "downloads").mkdir(exist_ok=True)
    with pytest.raises(stagger.StaggerError, match=r"NOT_FOUND: warm_start .*downloads/01"):
        client.submit_job(stagger.define_kmeans(points, k=3, warm_start=disk / "downloads/01"))


def test_night_that_is_a_link_only_on_the_workers_is_not_skipped(cluster, client, tmp_path, disk):
    np.save(tmp_path / "points.npy", np.random.default_rng(1).normal(size=(100, 4)).astype("f4"))
    request = stagger.define_kmeans(tmp_path / "points.npy", k=3)
    job_id = client.run_job(request, tmp_path / "linked/01").job.id
    worker_nights = cluster.directory.parent / "linked"
    worker_nights.mkdir()
    (worker_nights / "02").symlink_to(client.export_result(job_id, tmp_path / "target").location)

    assert client.find_latest_output(disk / "linked", before="02").job.id == job_id
    with pytest.raises(stagger.StaggerError, match=r"UNAVAILABLE.*linked/02.*this machine"):
        client.find_latest_output(disk / "linked")


def test_export_succeeds_although_this_machine_lacks_its_directory(cluster, client, tmp_path, disk):
    np.save(tmp_path / "points.npy", np.random.default_rng(1).normal(size=(100, 4)).astype("f4"))

    output = client.run_job(stagger.define_kmeans(tmp_path / "points.npy", k=3), disk / "unmounted")

    assert stagger.Output(cluster.directory.parent / "unmounted").job.id == output.job.id
    with pytest.raises(stagger.StaggerError, match="NOT_FOUND: only the workers"):
        output.read_array("centroids")


def test_assign_refuses_a_download_that_an_export_has_replaced(cluster, client, tmp_path, disk):
    points = tmp_path / "points.npy"
    np.save(points, np.random.default_rng(1).normal(size=(100, 4)).astype("f4"))
    client.run_job(stagger.define_kmeans(points, k=3), tmp_path / "superseded")
    request = stagger.define_assign(points, centroids=disk / "superseded")
    client.wait_for_job(client.submit_job(request).id)
    job_id = export_clusters(cluster, points, disk / "superseded")

    with pytest.raises(stagger.StaggerError, match=f"CONFLICT.*{job_id}"):
        client.submit_job(request)


def test_warm_start_checks_the_shape_of_the_latest_export(cluster, client, tmp_path, disk):
    points, location = tmp_path / "points.npy", disk / "resized"
    np.save(points, np.random.default_rng(1).normal(size=(100, 4)).astype("f4"))
    command = ["kmeans", "--input", points, "--output", location]
    cluster.run_command(*command, "--k", "3", working_directory=tmp_path)
    with pytest.raises(stagger.StaggerError, match=r"shape \(3, 4\), but k is 5"):
        client.submit_job(stagger.define_kmeans(points, k=5, warm_start=location))
    shutil.rmtree(tmp_path / "resized")
    cluster.run_command(*command, "--k", "3", "--output-on-workers")
    shutil.copytree(cluster.directory.parent / "resized", tmp_path / "resized")
    cluster.run_command(*command, "--k", "5", "--output-on-workers", "--overwrite")

    output = client.run_job(stagger.define_kmeans(points, k=5, warm_start=location), "next")

    expected = np.load(cluster.directory.parent / "resized/centroids.npy")
    assert np.array_equal(output.read_array("initial-centroids"), expected)


def test_warm_start_rejects_a_higher_generation_that_this_machine_published(
    cluster, client, tmp_path, disk
):
    points, location = tmp_path / "points.npy", disk / "rolled-back"
    np.save(points, np.random.default_rng(1).normal(size=(100, 4)).astype("f4"))
    recorded_id = export_clusters(cluster, points, location)
    # The rename keeps the inode, as if this machine had published an export without a record.
    unrecorded_id = export_clusters(cluster, points, tmp_path / "unrecorded")
    (tmp_path / "unrecorded").rename(tmp_path / location.name)

    with pytest.raises(stagger.StaggerError, match=f"CONFLICT.*{unrecorded_id}.*{recorded_id}"):
        client.submit_job(stagger.define_kmeans(points, k=3, warm_start=location))
    options = ["--k", "3", "--input", points, "--init", location, "--detach"]
    with pytest.raises(subprocess.CalledProcessError) as failure:
        cluster.run_command("kmeans", *options, working_directory=tmp_path)
    assert unrecorded_id.encode() in failure.value.output


def test_warm_start_takes_missing_centroids_from_the_catalog(cluster, client, tmp_path, disk):
    points, whole = tmp_path / "points.npy", cluster.directory.parent / "released"
    np.save(points, np.random.default_rng(1).normal(size=(100, 4)).astype("f4"))
    export_clusters(cluster, points, disk / "released")
    shutil.copytree(whole, "released", ignore=shutil.ignore_patterns("centroids*"))

    output = client.run_job(
        stagger.define_kmeans(points, k=3, warm_start=disk / "released"), "next"
    )

    assert np.array_equal(output.read_array("initial-centroids"), np.load(whole / "centroids.npy"))


def test_an_export_keeps_a_warm_start_that_only_the_workers_have(cluster, client, tmp_path, disk):
    points, parent = tmp_path / "points.npy", disk / "parent"
    np.save(points, np.random.default_rng(1).normal(size=(100, 4)).astype("f4"))
    export_clusters(cluster, points, parent)
    export_clusters(cluster, points, parent / "archive")
    request = stagger.define_kmeans(points, k=3, warm_start=parent / "archive")
    job_id = client.wait_for_job(client.submit_job(request).id).id

    with pytest.raises(subprocess.CalledProcessError):
        cluster.run_command(
            "job", "result", job_id, "--output", parent, "--overwrite", "--output-on-workers"
        )

    assert (cluster.directory.parent / "parent/archive/job.json").exists()


def test_export_refuses_a_recorded_path_that_this_machine_lacks(cluster, client, tmp_path, disk):
    points, location = tmp_path / "points.npy", disk / "recorded"
    np.save(points, np.random.default_rng(1).normal(size=(100, 4)).astype("f4"))
    job_id = export_clusters(cluster, points, location)
    job_count = len(client.list_jobs())

    with pytest.raises(stagger.StaggerError, match=r"CONFLICT.*delete_output"):
        client.run_job(stagger.define_kmeans(points, k=3), location, overwrite=True)
    with pytest.raises(stagger.StaggerError, match="CONFLICT"):
        client.export_result(job_id, location, overwrite=True)

    assert len(client.list_jobs()) == job_count


def test_key_follows_the_input_of_the_workers(cluster, client, tmp_path, disk):
    worker_input = cluster.directory.parent / "keyed.csv"
    worker_input.write_text("src,dst\n1,2\n2,1\n")
    request = stagger.define_pagerank(disk / "keyed.csv")
    run_job = partial(client.run_job, request, "output", key="input-of-the-workers")
    job_id = run_job().job.id

    (tmp_path / "keyed.csv").write_text("src,dst\n7,8\n")
    assert run_job().job.id == job_id
    worker_input.write_text("src,dst\n1,2\n2,3\n3,1\n")
    with pytest.raises(stagger.StaggerError, match="CONFLICT"):
        run_job()


def test_run_has_the_same_key_on_each_machine(cluster, tmp_path, disk):
    (cluster.directory.parent / "shard.csv").write_text("src,dst\n1,2\n2,1\n")
    run_file = tmp_path / "run.toml"
    run_file.write_text(f"run-id = '1'\n[wcc]\ninput = '{disk}/shard.csv'\noutput = 'output'")

    first = cluster.run_command("run", run_file)
    second = cluster.run_command("run", run_file, working_directory=tmp_path)

    assert second["jobs"]["wcc"]["id"] == first["jobs"]["wcc"]["id"]


def test_run_recognizes_an_output_that_only_the_workers_have(cluster, client, tmp_path, disk):
    (tmp_path / "edges.csv").write_text("src,dst\n1,2\n2,1\n")
    (tmp_path / "run.toml").write_text(
        f"run-id = '1'\n[wcc]\ninput = 'edges.csv'\noutput = '{disk}/components'\n"
        "output-on-workers = true"
    )
    run_file = partial(cluster.run_command, "run", "run.toml", working_directory=tmp_path)
    client.delete_job(run_file()["jobs"]["wcc"]["id"])

    job_id = run_file()["jobs"]["wcc"]["id"]

    assert f'"{job_id}"' in (cluster.directory.parent / "components/job.json").read_text()


def test_run_recomputes_a_night_from_a_machine_without_a_part(cluster, client, tmp_path, disk):
    (tmp_path / "edges.csv").write_text("src,dst\n1,2\n2,3\n3,1\n4,1\n")
    run_file = tmp_path / "run.toml"
    run_file.write_text(
        "[pagerank]\ninput = 'edges.csv'\nrounds = 1\noutput-on-workers = true\n"
        f"output = '{disk}/rounds/{{date}}'\nwarm-start = '{disk}/rounds/{{previous-date}}'"
    )
    run_night = partial(cluster.run_command, "run", run_file, "--date")
    run_night("2027-01-01")
    client.delete_job(run_night("2027-01-02")["jobs"]["pagerank"]["id"])

    job_id = run_night("2027-01-02", working_directory=tmp_path)["jobs"]["pagerank"]["id"]

    assert f'"{job_id}"' in (cluster.directory.parent / "rounds/2027-01-02/job.json").read_text()
