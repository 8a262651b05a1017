import bz2
import gzip
import io
from http.server import BaseHTTPRequestHandler
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

import stagger

PART = b"3\t3.79E-5\n4\t0.25\n"
CENTROIDS = np.arange(1000.0)
LISTING_PAGES = [
    b"<IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken>"
    b"<CommonPrefixes><Prefix>runs/01/</Prefix></CommonPrefixes>",
    b"<IsTruncated>false</IsTruncated><CommonPrefixes><Prefix>runs/02/</Prefix></CommonPrefixes>",
]
STATUS_LINE = b"HTTP/1.1 200 OK\r\n"


@pytest.fixture(scope="module")
def job_json(cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("incomplete-reads")
    (directory / "edges.csv").write_text("src,dst\n1,2\n3,4\n")
    request = stagger.define_pagerank(directory / "edges.csv")
    output = stagger.Client(cluster.directory).run_job(request, directory / "output")
    return Path(output, "job.json").read_bytes()


@pytest.fixture
def output(job_json, tmp_path):
    (tmp_path / "job.json").write_bytes(job_json)
    (tmp_path / "ranks").mkdir()
    (tmp_path / "ranks/part-00000.tsv").write_text("1\t0.5\n2\t0.25\n")
    return stagger.Output(tmp_path)


@pytest.mark.parametrize(
    "contents_by_suffix",
    [
        {".gz": gzip.compress(PART)},
        {".bz2": bz2.compress(PART)},
        {".zst": pa.compress(PART, "zstd", asbytes=True)},
        {"": PART, ".gz": gzip.compress(PART)[:15]},
    ],
)
def test_compressed_part_is_read_once(output, contents_by_suffix):
    for suffix, content in contents_by_suffix.items():
        Path(output, f"ranks/part-00001.tsv{suffix}").write_bytes(content)
    Path(output, "ranks/part-00002.tsv.gz").write_bytes(gzip.compress(b""))
    assert list(output.read_table("ranks").id) == [1, 2, 3, 4]


@pytest.mark.parametrize(
    ("suffix", "content"),
    [
        ("", PART[:-2]),
        ("", PART[:10]),
        ("", b""),
        (".gz", gzip.compress(PART[:-2])),
        (".gz", gzip.compress(PART)[:15]),
    ],
    ids=["value", "row", "empty", "before-compression", "after-compression"],
)
def test_truncated_part_raises(output, suffix, content):
    Path(output, f"ranks/part-00001.tsv{suffix}").write_bytes(content)
    with pytest.raises(stagger.StaggerError):
        output.read_table("ranks")


@pytest.mark.parametrize(("algorithm", "name"), [(b"kmeans", "cluster-sizes"), (b"custom", "top")])
def test_summary_table_may_have_fewer_rows(job_json, tmp_path, algorithm, name):
    (tmp_path / "job.json").write_bytes(job_json.replace(b"pagerank", algorithm))
    (tmp_path / name).mkdir()
    (tmp_path / name / "part-00000.tsv").write_text("0\t4\n")
    assert len(stagger.Output(tmp_path).read_table(name)) == 1


@pytest.fixture
def pending_truncations(job_json, start_s3_mock, monkeypatch):
    """For each next response of a mock S3 server, the byte count after which it ends, or None."""
    truncations = []
    array_file = io.BytesIO()
    np.save(array_file, CENTROIDS)
    bodies = {"job.json": job_json, "centroids.npy": array_file.getvalue()}

    class Handler(BaseHTTPRequestHandler):
        def do_HEAD(self):
            entries = LISTING_PAGES["continuation-token" in self.path]
            if "prefix=runs%2F02%2Fjob.json" in self.path:
                entries = b"<IsTruncated>false</IsTruncated>"
                entries += b"<Contents><Key>runs/02/job.json</Key></Contents>"
            listing = b"<ListBucketResult>%b</ListBucketResult>" % entries
            body = bodies.get(self.path.rpartition("/")[2], listing)
            response = STATUS_LINE + b"Connection: close\r\n"
            response += b"Last-Modified: Sat, 09 Jan 2027 10:00:00 GMT\r\n"
            response += b'ETag: "1"\r\nContent-Length: %d\r\n\r\n' % len(body)
            response += body if self.command == "GET" else b""
            self.wfile.write(response[: truncations.pop(0) if truncations else None])

        def do_GET(self):
            self.do_HEAD()

    start_s3_mock(Handler)
    monkeypatch.setattr("time.sleep", lambda _: None)
    return truncations


def assert_latest_output_is_read():
    output = stagger.find_latest_output("s3://bucket/runs")
    assert output is not None
    assert output.location == "s3://bucket/runs/02"
    assert np.array_equal(output.read_array("centroids"), CENTROIDS)


def test_truncated_header_of_any_response_is_retried(pending_truncations):
    for request_index in range(25):
        pending_truncations[:] = [None] * request_index + [len(STATUS_LINE)]
        assert_latest_output_is_read()
    assert pending_truncations


@pytest.mark.filterwarnings("ignore:tzname")
def test_truncation_at_any_byte_is_retried(pending_truncations):
    for byte_count in [*range(130), *range(130, 300, 17)]:
        pending_truncations[:] = [byte_count, None] * 20
        assert_latest_output_is_read()
        assert pending_truncations


@pytest.mark.parametrize("request_index", range(8))
def test_consecutive_truncated_listings_are_retried(pending_truncations, request_index):
    pending_truncations += [None] * request_index + [len(STATUS_LINE)] * 3
    assert_latest_output_is_read()
    assert not pending_truncations


@pytest.mark.parametrize("request_index", range(8))
def test_lasting_truncation_raises(pending_truncations, request_index):
    pending_truncations += [None] * request_index + [len(STATUS_LINE)] * 100
    with pytest.raises(stagger.StaggerError, match="UNAVAILABLE"):
        assert_latest_output_is_read()
