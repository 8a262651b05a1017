from http import HTTPStatus
from http.server import BaseHTTPRequestHandler

import pytest

import stagger


@pytest.fixture
def pending_statuses(start_s3_mock):
    """The next responses of a mock S3 server, which then has no objects."""
    statuses = []

    class Handler(BaseHTTPRequestHandler):
        def do_HEAD(self):
            self.send_error(statuses.pop() if statuses else HTTPStatus.NOT_FOUND)

        def do_GET(self):
            self.do_HEAD()

    start_s3_mock(Handler)
    return statuses


def test_request_is_retried_during_an_outage(pending_statuses):
    pending_statuses += [HTTPStatus.SERVICE_UNAVAILABLE] * 6

    assert stagger.find_output("s3://bucket/out") is None
    assert not pending_statuses


@pytest.mark.parametrize("read_location", [stagger.find_output, stagger.find_latest_output])
def test_failed_request_raises_stagger_error(pending_statuses, read_location):
    pending_statuses.append(HTTPStatus.FORBIDDEN)

    with pytest.raises(stagger.StaggerError, match=r"UNAVAILABLE.*Forbidden"):
        read_location("s3://bucket/out")


def test_missing_bucket_is_no_empty_parent(pending_statuses):
    with pytest.raises(stagger.StaggerError, match=r"UNAVAILABLE.*s3://bucket/out"):
        stagger.find_latest_output("s3://bucket/out")
