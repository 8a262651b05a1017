"""Once a call knows its job, no error states that it was not accepted, or names another key."""

import pytest

import stagger
from stagger.connection import LeaderConnection


@pytest.fixture
def request_of_job(tmp_path):
    (tmp_path / "edges.csv").write_text("1,2\n2,1\n")
    return stagger.define_pagerank(tmp_path / "edges.csv")


@pytest.fixture
def client(cluster):
    return stagger.Client(cluster.directory, leader_timeout_seconds=0, outage_timeout_seconds=0)


def inject_errors(monkeypatch, url_part, codes):
    """Fail the next requests whose URL contains `url_part`, one for each of `codes`."""
    send_once = LeaderConnection._send_once

    def send_or_fail(connection, method, url, body, timeout_seconds):
        if codes and url_part in url:
            raise stagger.StaggerError(codes.pop(0), "injected")
        return send_once(connection, method, url, body, timeout_seconds)

    monkeypatch.setattr(LeaderConnection, "_send_once", send_or_fail)


@pytest.mark.parametrize("url_part", ["/v1/cluster", "/v1/listings", "?waitMillis=", "/exports"])
@pytest.mark.parametrize("code", ["REFUSED", "UNAVAILABLE", "UNAUTHENTICATED", "OUTCOME_UNKNOWN"])
def test_repeated_call_names_its_key(client, request_of_job, tmp_path, monkeypatch, url_part, code):
    key = tmp_path.name
    client.submit_job(request_of_job, key=key)
    inject_errors(monkeypatch, url_part, [code])

    with pytest.raises(stagger.StaggerError) as failure:
        client.run_job(request_of_job, tmp_path / "output", key=key)

    assert str(failure.value) == f"OUTCOME_UNKNOWN: injected. Retry with the key {key!r}"


@pytest.mark.parametrize("url_part", ["/v1/listings", "?waitMillis="])
def test_outage_before_the_submission_is_unavailable(client, request_of_job, monkeypatch, url_part):
    inject_errors(monkeypatch, url_part, ["OUTCOME_UNKNOWN"])

    with pytest.raises(stagger.StaggerError, match=r"^UNAVAILABLE: injected$"):
        client.submit_job(request_of_job, key="never-submitted")


def test_refused_export_is_retried(cluster, request_of_job, tmp_path, monkeypatch):
    inject_errors(monkeypatch, "/exports", ["REFUSED"])

    output = stagger.Client(cluster.directory).run_job(request_of_job, tmp_path / "output")

    assert len(output.read_table("ranks")) == 2


def test_rejected_token_after_a_lost_response_is_unknown(cluster, request_of_job, monkeypatch):
    inject_errors(monkeypatch, "/v1/jobs", ["OUTCOME_UNKNOWN", "UNAUTHENTICATED"])

    with pytest.raises(stagger.StaggerError, match=r"^OUTCOME_UNKNOWN.*Retry with the key"):
        stagger.Client(cluster.directory).submit_job(request_of_job)
