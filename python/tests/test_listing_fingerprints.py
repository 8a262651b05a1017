import pytest

import stagger
from stagger.fingerprints import _matches_version


def test_listing_has_the_file_count(client, tmp_path, monkeypatch):
    (tmp_path / "edges.csv").write_text("1,2\n2,1\n")
    source = stagger.Input(tmp_path / "edges.csv", file_count=1)
    bodies_by_path = {}
    send_request = client._send_request

    def record_request(method, path, body=None):
        bodies_by_path[path] = body
        return send_request(method, path, body)

    monkeypatch.setattr(client, "_send_request", record_request)
    client.run_job(stagger.define_pagerank(source), tmp_path / "output", key="file-count")

    assert bodies_by_path["/v1/listings"]["fileCount"] == "1"


def test_retry_accepts_the_copies_of_a_host_that_has_returned(client, tmp_path, monkeypatch):
    edges = tmp_path / "edges.csv"
    edges.write_text("1,2\n2,1\n")
    request = stagger.define_pagerank(edges)
    job_id = client.run_job(request, tmp_path / "output", key="returned").job.id
    send_request = client._send_request

    def add_newer_copy(method, path, body=None):
        document = send_request(method, path, body)
        if path == "/v1/listings":
            while document["state"] != "COMPLETE":
                document = send_request("GET", f"/v1/jobs/{document['id']}?waitMillis=1000")
            document |= {"inputDigest": 1.0, "hostDigest other": 1.0}
            for name in document.get("inputVersions", {}):
                document["inputVersions"][name] += " 00000001"
        return document

    monkeypatch.setattr(client, "_send_request", add_newer_copy)
    assert client.run_job(request, tmp_path / "output", key="returned").job.id == job_id
    edges.touch()
    with pytest.raises(stagger.StaggerError, match="CONFLICT"):
        client.run_job(request, tmp_path / "output", key="returned")


def test_versions_without_a_common_copy_match_only_by_checksums():
    assert _matches_version("a:1 01", "a:1 02")
    assert _matches_version("a:1 01", "a 01 02")
    assert not _matches_version("a:1 01", "a:2 01")
    assert not _matches_version("a:1 01", "a 02")
    assert not _matches_version("a:1 01", "b 01")


def test_two_failed_listings_do_not_prove_an_unchanged_input(client, tmp_path, monkeypatch):
    directory = tmp_path / "edges"
    directory.mkdir()
    (directory / "part-0.csv").write_text("1,2\n2,1\n")
    (directory / "_MANIFEST").write_text("part-0.csv\npart-1.csv\n")
    request = stagger.define_pagerank(directory)
    submit_job = client._submit_job

    def complete_input_and_submit(*arguments):
        (directory / "part-1.csv").write_text("2,3\n3,1\n")
        return submit_job(*arguments)

    monkeypatch.setattr(client, "_submit_job", complete_input_and_submit)
    client.run_job(request, tmp_path / "output", key="failed-listings")
    (directory / "part-2.csv").write_text("3,4\n4,1\n")

    with pytest.raises(stagger.StaggerError, match="CONFLICT"):
        client.run_job(request, tmp_path / "output", key="failed-listings")


@pytest.mark.parametrize("overwrite", [False, True])
def test_retry_compares_the_shards_of_the_hosts_that_are_up(
    client, tmp_path, monkeypatch, overwrite
):
    """Adds a second host with a shard to the cluster's replies."""
    edges = tmp_path / "edges.csv"
    edges.write_text("1,2\n2,1\n")
    other_worker = {"host": "other", "state": "UP"}
    send_request = client._send_request

    def add_host(method, path, body=None):
        document = send_request(method, path, body)
        if path == "/v1/cluster":
            document["workers"].append(other_worker)
        elif path == "/v1/listings":
            while document["state"] != "COMPLETE":
                document = send_request("GET", f"/v1/jobs/{document['id']}?waitMillis=1000")
            if other_worker["state"] == "UP":
                document |= {"inputDigest": 1.0, "hostDigest other": 1.0}
            elif body.get("acceptLostShards") != "other":
                document |= {"state": "FAILED", "error": {"code": "REFUSED", "message": "down"}}
        return document

    def run_job():
        request, key = stagger.define_pagerank(edges), f"host-down-{overwrite}"
        return client.run_job(request, tmp_path / "output", key=key, overwrite=overwrite)

    monkeypatch.setattr(client, "_send_request", add_host)
    job_id = run_job().job.id
    other_worker["state"] = "DOWN"
    assert run_job().job.id == job_id
    edges.write_text("1,2\n2,3\n3,1\n")
    with pytest.raises(stagger.StaggerError, match="CONFLICT"):
        run_job()


def test_repeated_submission_needs_no_listing(client, tmp_path, monkeypatch):
    edges = tmp_path / "edges.csv"
    edges.write_text("1,2\n2,1\n")
    request, key = stagger.define_pagerank(edges), "submitted-twice"
    job = client.submit_job(request, key=key)
    send_request = client._send_request

    def refuse_listings(method, path, body=None):
        if path == "/v1/listings":
            raise stagger.StaggerError("REFUSED", "a host with shards is down")
        return send_request(method, path, body)

    monkeypatch.setattr(client, "_send_request", refuse_listings)

    assert client.submit_job(request, key=key).id == job.id
    with pytest.raises(stagger.StaggerError, match="CONFLICT"):
        client.submit_job(stagger.define_pagerank(edges, damping=0.5), key=key)
