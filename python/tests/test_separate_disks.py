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
    options = ["--output", output, "--output-on-workers", "--overwrite"]
    cluster.run_command("kmeans", "--k", "3", "--input", points, *options)
    return stagger.Output(output)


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
def test_warm_start_reads_the_later_of_a_download_and_an_export(
    cluster, client, tmp_path, disk, is_download_later
):
    points, name = tmp_path / "points.npy", f"ordered-{is_download_later}"
    run_kmeans = partial(
        cluster.run_command, "kmeans", "--k", "3", "--input", points, working_directory=tmp_path
    )
    exports = [([], tmp_path), (["--output-on-workers"], cluster.directory.parent)]
    for seed, (options, root) in enumerate(exports[::-1] if is_download_later else exports):
        np.save(points, np.random.default_rng(seed).normal(size=(100, 4)).astype("f4"))
        run_kmeans("--output", disk / name, "--overwrite", *options)
        expected = np.load(root / name / "centroids.npy")

    run_kmeans("--init", disk / name, "--output", "java")
    client.run_job(stagger.define_kmeans(points, k=3, warm_start=disk / name), "python")

    actual = [np.load(f"{output}/initial-centroids.npy") for output in ["java", "python"]]
    assert [np.array_equal(centroids, expected) for centroids in actual] == [True, True]


def test_night_starts_from_an_output_that_only_the_workers_have(cluster, client, tmp_path, disk):
    points, outputs = tmp_path / "points.npy", cluster.directory.parent / "topics"
    np.save(points, np.random.default_rng(1).normal(size=(100, 4)).astype("f4"))
    first = export_clusters(cluster, points, tmp_path / "first")
    for name in ["01", "02", "03", "04"]:
        shutil.copytree(first, outputs / name)
    job_file = outputs / "03/job.json"
    job_file.write_text(job_file.read_text().replace('"COMPLETE"', '"RUNNING"'))

    latest = stagger.find_latest_output(disk / "topics", before="04")
    output = client.run_job(stagger.define_kmeans(points, k=3, warm_start=latest), "next")

    assert np.array_equal(output.read_array("initial-centroids"), first.read_array("centroids"))
    assert (latest.location, latest.job.id) == (str(disk / "topics/02"), first.job.id)
    assert client.find_latest_output(disk / "topics", before="01") is None


def test_night_starts_from_a_download_on_a_worker(cluster, client, tmp_path, disk):
    points, outputs = tmp_path / "points.npy", cluster.directory.parent / "downloads"
    np.save(points, np.random.default_rng(1).normal(size=(100, 4)).astype("f4"))
    cluster.run_command("kmeans", "--k", "3", "--input", points, "--output", outputs / "01")
    (outputs / "02").mkdir()
    (outputs / "02/job.json").write_text("{}")

    latest = client.find_latest_output(disk / "downloads")

    assert latest is not None
    output = client.run_job(stagger.define_kmeans(points, k=3, warm_start=latest), "next")
    expected = np.load(outputs / "01/centroids.npy")
    assert np.array_equal(output.read_array("initial-centroids"), expected)


def test_warm_start_checks_the_shape_of_the_latest_export(cluster, client, tmp_path, disk):
    points, location = tmp_path / "points.npy", disk / "resized"
    np.save(points, np.random.default_rng(1).normal(size=(100, 4)).astype("f4"))
    command = ["kmeans", "--input", points, "--output", location]
    cluster.run_command(*command, "--k", "3", working_directory=tmp_path)
    with pytest.raises(stagger.StaggerError, match=r"shape \(3, 4\), but k is 5"):
        client.submit_job(stagger.define_kmeans(points, k=5, warm_start=location))
    cluster.run_command(*command, "--k", "5", "--output-on-workers")

    output = client.run_job(stagger.define_kmeans(points, k=5, warm_start=location), "next")

    expected = np.load(cluster.directory.parent / "resized/centroids.npy")
    assert np.array_equal(output.read_array("initial-centroids"), expected)


def test_warm_start_rejects_a_higher_generation_that_this_machine_published(
    cluster, client, tmp_path, disk
):
    points, location = tmp_path / "points.npy", disk / "rolled-back"
    np.save(points, np.random.default_rng(1).normal(size=(100, 4)).astype("f4"))
    published = tmp_path / location.name
    export_clusters(cluster, points, published)
    shutil.copytree(published, cluster.directory.parent / location.name)
    export_clusters(cluster, points, published)

    with pytest.raises(stagger.StaggerError, match="higher _GENERATION"):
        client.submit_job(stagger.define_kmeans(points, k=3, warm_start=location))
    # The command also looks up its real path, so that must be one which no worker may read.
    private_directory = cluster.directory / "credentials/client"
    private_directory.mkdir()
    published.rename(private_directory / location.name)
    options = ["--k", "3", "--input", points, "--init", location, "--detach"]
    with pytest.raises(subprocess.CalledProcessError) as failure:
        cluster.run_command("kmeans", *options, working_directory=private_directory)
    assert b"higher _GENERATION" in failure.value.output


def test_warm_start_takes_missing_centroids_from_the_workers(
    cluster, client, tmp_path, disk, monkeypatch
):
    points = tmp_path / "points.npy"
    np.save(points, np.random.default_rng(1).normal(size=(100, 4)).astype("f4"))
    whole = export_clusters(cluster, points, cluster.directory.parent / "released")
    shutil.copytree(whole, "released", ignore=shutil.ignore_patterns("centroids*"))
    request = stagger.define_kmeans(points, k=3, warm_start=disk / "released")

    output = client.run_job(request, "next")

    assert np.array_equal(output.read_array("initial-centroids"), whole.read_array("centroids"))
    # The status of a lookup while the only host with the centroids is down.
    fields = {"lacksCentroids": 1, "schemas": {"generation": whole.read_generation()}}
    monkeypatch.setattr(client, "_run_lookup", lambda _: output.job.model_copy(update=fields))
    with pytest.raises(stagger.StaggerError, match="no worker that is up has its centroids"):
        client.submit_job(request)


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
