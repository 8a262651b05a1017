"""A repeated call compares shards on the machines' own disks, some of which are down."""

import pytest

import stagger
from stagger.fingerprints import VERSION_PREFIX, _has_same_input
from stagger.status import JobStatus

LOCATION = "/data/links"
READ_VERSION = "read 0a@a 0b@b 0c@c"
SUBMITTED_LISTING = {LOCATION: "1.0 a=1 b=2 c=3", VERSION_PREFIX + LOCATION: READ_VERSION}


def compare_input(submitted_fingerprints, listing, version):
    """Compare a listing with a job that has read shards of the hosts a, b and c."""
    job = JobStatus.model_construct(
        fingerprints=submitted_fingerprints, inputVersions={"input": READ_VERSION}
    )
    current = {LOCATION: listing, VERSION_PREFIX + LOCATION: version}
    return _has_same_input(job, "input", LOCATION, current)


@pytest.mark.parametrize("submitted_fingerprints", [{}, SUBMITTED_LISTING])
@pytest.mark.parametrize(
    ("listing", "version"),
    [
        pytest.param("2.0 a=1 b=0 c=3", "other 0a@a 0c@c", id="all-hosts-up"),
        pytest.param("2.0 a=1 b=0", "other 0a@a", id="another-host-down"),
        pytest.param("2.0 a=1 b=1", "other 0a", id="only-copies-remain"),
        pytest.param("2.0 a=1 b=2 d=4", "other 0a@a 0b@b 0d@d", id="added-shard"),
    ],
)
def test_other_shards_of_a_host_that_is_up_are_a_change(submitted_fingerprints, listing, version):
    assert not compare_input(submitted_fingerprints, listing, version)


def test_late_input_is_unchanged_while_a_host_is_down():
    assert compare_input({}, "2.0 a=1 b=2", "other 0a@a 0b@b")


def test_input_is_unchanged_while_the_host_with_the_latest_copy_is_down():
    # The `hostDigest` of each host includes the latest modification time among the copies.
    assert compare_input(SUBMITTED_LISTING, "2.0 a=4 b=5", "other 0a@a 0b@b")


def test_late_input_is_unchanged_while_a_host_is_down_and_another_has_no_shard():
    assert compare_input({}, "2.0 a=1 b=2 d=0", "other 0a@a 0b@b")


def test_repeated_call_does_not_wait_for_a_host_that_is_declared_down(
    client, tmp_path, monkeypatch
):
    """Adds a host that is DOWN after the first listing's submission, and delays that listing."""
    (tmp_path / "edges.csv").write_text("1,2\n2,1\n")
    request = stagger.define_pagerank(tmp_path / "edges.csv")
    client.run_job(request, tmp_path / "output", key="crashed-host")
    worker = {"host": "other", "state": "UP"}
    polls_until_timeout = 10
    waiting_listing = {}
    send_request = client._connection.send_request

    def add_crashed_host(method, path, body=None, **options):
        nonlocal polls_until_timeout
        if method == "GET" and waiting_listing and waiting_listing["id"] in path:
            polls_until_timeout -= 1
            refusal = {"state": "FAILED", "error": {"code": "REFUSED", "message": "down"}}
            return waiting_listing | ({} if polls_until_timeout > 0 else refusal)
        document = send_request(method, path, body, **options)
        if path == "/v1/cluster":
            document["workers"].append(worker)
        elif path == "/v1/listings" and "acceptLostShards" not in body:
            worker["state"] = "DOWN"
            waiting_listing.update(document)
        return document

    monkeypatch.setattr(client._connection, "send_request", add_crashed_host)
    client.run_job(request, tmp_path / "output", key="crashed-host")

    assert polls_until_timeout > 0
