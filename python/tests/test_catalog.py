"""The catalog decides the current output at a path, whatever this machine's directory has."""

import io
import json
import shutil
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

import numpy as np
import pytest
from conftest import wait_until

import stagger
from stagger.catalog import OutputCatalog

GENERATION = 20
RECORDED_CENTROIDS = np.ones((2, 2), "f4")


@pytest.fixture(scope="module")
def points(tmp_path_factory):
    file = tmp_path_factory.mktemp("catalog") / "points.npy"
    np.save(file, np.random.default_rng(1).normal(size=(20, 2)).astype("f4"))
    return file


@pytest.fixture(scope="module")
def download(cluster, points):
    request = stagger.define_kmeans(points, k=2)
    return stagger.Client(cluster.directory).run_job(request, points.with_name("download"))


def export_on_workers(client, job_id, location):
    body = {"location": str(location), "options": {"on-workers": "true"}}
    client._run_export(f"/v1/jobs/{job_id}/exports", body)


def test_outputs_are_listed_and_deleted(client, download, points, tmp_path, monkeypatch):
    monkeypatch.setattr("stagger.catalog.PAGE_SIZE", 2)
    locations = [str(tmp_path / name) for name in ["01", "02 a&b+c%", "03", "04 é", "05"]]
    for location in locations:
        export_on_workers(client, download.job.id, location)
    (tmp_path / "link").symlink_to(tmp_path)

    client.delete_output(tmp_path / "link/05")
    client.delete_output(locations[4])
    client.delete_output(locations[1])

    expected = [locations[index] for index in (0, 2, 3)]
    records = client.list_outputs(tmp_path)
    assert [record.path for record in records] == expected
    assert [record for record in client.list_outputs() if record.path in locations] == records
    assert (records[0].job.id, records[0].has_centroids) == (download.job.id, True)
    assert client.find_latest_output(tmp_path).location == locations[3]
    assert client.find_latest_output(tmp_path, before="03").location == locations[0]
    with pytest.raises(stagger.StaggerError, match=r"NOT_FOUND.*has been deleted"):
        client.submit_job(stagger.define_kmeans(points, k=2, warm_start=locations[4]))
    with pytest.raises(stagger.StaggerError, match=r"NOT_FOUND.*no output on the workers"):
        client.delete_output(download)
    wait_until(lambda: not Path(locations[4]).exists())
    client.export_result(download.job.id, locations[4])
    assert client.find_latest_output(tmp_path).location == locations[4]


@pytest.mark.parametrize("name", ["published", "copy"])
def test_export_refuses_a_directory_with_a_generation(client, download, points, tmp_path, name):
    export_on_workers(client, download.job.id, tmp_path / "published")
    shutil.copytree(tmp_path / "published", tmp_path / "copy")

    with pytest.raises(stagger.StaggerError, match=r"CONFLICT.*_GENERATION"):
        client.run_job(stagger.define_kmeans(points, k=2), tmp_path / name, overwrite=True)
    with pytest.raises(stagger.StaggerError, match=r"CONFLICT.*_GENERATION"):
        client.export_result(download.job.id, tmp_path / name, overwrite=True)

    assert (tmp_path / name / "_GENERATION").exists()


def create_catalog(location, fields, worker_files=()):
    """Return a catalog with one record of `fields`, such as only an earlier release leaves."""
    record = {"path": str(location), "generation": GENERATION, "state": "CURRENT"}
    record |= {"hasCentroids": True, "publishing": False} | fields

    def send_request(_, url):
        query = parse_qs(urlsplit(url).query)
        if "generation" in query:
            file = io.BytesIO()
            np.save(file, RECORDED_CENTROIDS)
            return file.getvalue()
        if "/unrecorded" in url:
            return 0 if url.endswith("count") else []
        is_first_page = "parent" in query and "before" not in query
        return [record] if is_first_page or str(location) in query.get("path", ()) else []

    return OutputCatalog(
        send_request, lambda location: location in worker_files, lambda *_: [], set
    )


def create_directory(download, location, generation):
    """`generation` is None for no directory, and 0 for a download."""
    if generation is not None:
        shutil.copytree(download, location)
    if generation:
        (location / "_GENERATION").write_text(f"{generation}\n")


def read_centroids(catalog, location):
    source = stagger.define_kmeans(dataset="points", k=2, warm_start=location).init_source
    return catalog.read_centroids(str(location), source.local_version, bool(source.local_shape))


@pytest.mark.parametrize(
    ("generation", "expected_error"),
    [(None, "no centroids"), (19, "no centroids"), (20, None), (21, "CONFLICT"), (0, "CONFLICT")],
)
def test_record_without_centroids_needs_its_generation(
    download, tmp_path, generation, expected_error
):
    create_directory(download, tmp_path / "02", generation)
    catalog = create_catalog(tmp_path / "02", {"hasCentroids": False})

    if expected_error:
        with pytest.raises(stagger.StaggerError, match=expected_error):
            read_centroids(catalog, tmp_path / "02")
    else:
        assert read_centroids(catalog, tmp_path / "02") is None


@pytest.mark.parametrize("generation", [None, 0, 19, 21])
def test_other_directory_of_the_same_job_gets_the_recorded_centroids(
    download, tmp_path, generation
):
    create_directory(download, tmp_path / "02", generation)
    catalog = create_catalog(tmp_path / "02", {"jobId": download.job.id})

    assert np.array_equal(read_centroids(catalog, tmp_path / "02"), RECORDED_CENTROIDS)


@pytest.mark.parametrize("state", ["CURRENT", "REPLACED"])
def test_record_without_a_job_is_not_skipped(download, tmp_path, state):
    create_directory(download, tmp_path / "01", 0)
    catalog = create_catalog(tmp_path / "02", {"state": state, "hasCentroids": False})

    latest = catalog.find_latest_output(str(tmp_path), None)

    assert latest.location == str(tmp_path / "02")
    with pytest.raises(stagger.StaggerError, match=r"NOT_FOUND.*no job status"):
        _ = latest.job


def test_replaced_record_refuses_its_own_generation(download, tmp_path):
    create_directory(download, tmp_path / "02", GENERATION)
    catalog = create_catalog(tmp_path / "02", {"state": "REPLACED", "jobId": download.job.id})

    with pytest.raises(stagger.StaggerError, match=r"CONFLICT.*export it again"):
        read_centroids(catalog, tmp_path / "02")


def test_record_of_an_unfinished_job_is_skipped(download, tmp_path):
    create_directory(download, tmp_path / "01", 0)
    job = json.loads(Path(download, "job.json").read_bytes()) | {"state": "RUNNING"}
    catalog = create_catalog(tmp_path / "02", {"job": job})

    assert catalog.find_latest_output(str(tmp_path), None).location == str(tmp_path / "01")


@pytest.mark.parametrize(
    ("generation", "is_copy", "expected_name"),
    [
        (None, False, "01"),
        (20, False, "01"),
        (18, False, "01"),
        (19, False, "02"),
        (20, True, "02"),
        (21, False, "02"),
        (0, False, "02"),
    ],
)
def test_deleted_record_hides_only_its_published_directories(
    download, tmp_path, generation, is_copy, expected_name
):
    create_directory(download, tmp_path / "01", 0)
    create_directory(download, tmp_path / "02", generation)
    if generation:
        (tmp_path / "02/_INODE").write_text(f"{(tmp_path / '02').stat().st_ino + is_copy}\n")
    catalog = create_catalog(tmp_path / "02", {"state": "DELETED", "earlierGenerations": [18]})

    assert catalog.find_latest_output(str(tmp_path), None).location == str(tmp_path / expected_name)


def test_lookup_is_repeated_if_an_export_replaces_the_record(tmp_path):
    send_request = create_catalog(tmp_path / "02", {})._send_request
    errors = [stagger.StaggerError("CONFLICT", "another generation is current")]

    def fail_first_download(method, url):
        if "/centroids" in url and errors:
            raise errors.pop()
        return send_request(method, url)

    centroids = read_centroids(OutputCatalog(fail_first_download, bool, list, set), tmp_path / "02")

    assert np.array_equal(centroids, RECORDED_CENTROIDS)
    assert not errors


@pytest.mark.parametrize("code", ["REFUSED", "UNAVAILABLE"])
def test_search_raises_if_the_configured_cluster_fails(
    client, download, tmp_path, monkeypatch, code
):
    create_directory(download, tmp_path / "01", 0)

    def fail_request(*_, **__):
        raise stagger.StaggerError(code, "injected")

    monkeypatch.setattr(client._connection, "send_request", fail_request)

    with pytest.raises(stagger.StaggerError, match=code):
        stagger.find_latest_output(tmp_path)

    monkeypatch.setattr(stagger.Client, "_latest_instance", None)
    monkeypatch.delenv("STAGGER_CLUSTER", raising=False)
    assert stagger.find_latest_output(tmp_path).location == str(tmp_path / "01")


@pytest.mark.parametrize("is_removed", [False, True])
def test_record_of_an_earlier_release_needs_a_directory(download, tmp_path, is_removed):
    create_directory(download, tmp_path / "01", 0)
    worker_files = [] if is_removed else [f"{tmp_path}/02/job.json"]
    catalog = create_catalog(tmp_path / "02", {"precedesCatalog": True}, worker_files)

    latest = catalog.find_latest_output(str(tmp_path), None)

    assert latest.location == str(tmp_path / ("01" if is_removed else "02"))
    if is_removed:
        with pytest.raises(stagger.StaggerError, match=r"NOT_FOUND.*no machine has"):
            read_centroids(catalog, tmp_path / "02")
    else:
        assert np.array_equal(read_centroids(catalog, tmp_path / "02"), RECORDED_CENTROIDS)


@pytest.mark.parametrize("prefix", ["2027-01-0", "run-"])
def test_unrecorded_night_of_an_earlier_release_is_not_skipped(download, tmp_path, prefix):
    create_directory(download, tmp_path / f"{prefix}1", 0)
    night = tmp_path / f"{prefix}2"
    job_files = [f"{tmp_path}/{prefix}{day}/job.json" for day in (2, 4)]

    def send_request(_, url):
        if url.endswith("count"):
            return len(job_files)
        return parse_qs(urlsplit(url).query)["path"] if "/unrecorded" in url else []

    catalog = OutputCatalog(send_request, job_files.__contains__, lambda *_: job_files, set)

    assert catalog.find_latest_output(str(tmp_path), f"{prefix}4").location == str(night)
    with pytest.raises(stagger.StaggerError, match="NOT_FOUND"):
        read_centroids(catalog, night)


def create_empty_catalog(list_job_files, *, has_running_worker=True):
    return OutputCatalog(lambda *_: [], bool, list_job_files, set, lambda: has_running_worker)


def test_failed_listing_fails_the_search_unless_no_worker_is_running(download, tmp_path):
    create_directory(download, tmp_path / "01", 0)

    def fail_listing(*_):
        raise stagger.StaggerError("INVALID_INPUT", "Input/output error")

    with pytest.raises(stagger.StaggerError, match="Input/output error"):
        create_empty_catalog(fail_listing).find_latest_output(str(tmp_path), "02")
    catalog = create_empty_catalog(fail_listing, has_running_worker=False)
    assert catalog.find_latest_output(str(tmp_path), "02").location == str(tmp_path / "01")


def test_entry_that_a_worker_cannot_list_fails_the_search_only_if_it_is_later(download, tmp_path):
    create_directory(download, tmp_path / "02", 0)
    catalog = create_empty_catalog(lambda *_: [f"{tmp_path}/01", f"{tmp_path}/03"])

    assert catalog.find_latest_output(str(tmp_path), "03").location == str(tmp_path / "02")
    with pytest.raises(stagger.StaggerError, match=r"UNAVAILABLE.*/03"):
        catalog.find_latest_output(str(tmp_path), "04")


def test_workers_report_whether_they_have_a_file(client, download):
    assert client._has_files(f"{download.location}/job.json")
    assert not client._has_files(f"{download.location}-missing/job.json")


@pytest.mark.parametrize("name", ["nights", "a [b] {c,d}*"])
def test_workers_name_the_job_files_in_a_directory(client, download, tmp_path, name):
    assert client._list_job_files(str(tmp_path / name)) == []
    create_directory(download, tmp_path / name / "run 1", 0)

    assert client._list_job_files(str(tmp_path / name)) == [f"{tmp_path}/{name}/run 1/job.json"]
    assert client._send_request("GET", "/v1/outputs/unrecorded-count") == 0


def test_link_that_leads_back_to_an_earlier_output_is_refused(client, download, points, tmp_path):
    link = tmp_path / "current"
    for name in ["v1", "v2", "v1"]:
        link.unlink(missing_ok=True)
        link.symlink_to(name)
        if not (tmp_path / name).exists():
            (tmp_path / name).mkdir()
            export_on_workers(client, download.job.id, link / "out")

    with pytest.raises(stagger.StaggerError, match=r"CONFLICT.*real path"):
        client.delete_output(link / "out")
    with pytest.raises(stagger.StaggerError, match=r"CONFLICT.*real path"):
        client.submit_job(stagger.define_kmeans(points, k=2, warm_start=link / "out"))
