import bz2
import gzip
import io
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

import stagger

PART = b"3\t3.79E-5\n4\t0.25\n"
CENTROIDS = np.arange(1000.0)
LISTING = (
    b"<ListBucketResult><CommonPrefixes><Prefix>runs/01/</Prefix></CommonPrefixes>"
    b"</ListBucketResult>"
)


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
def pending_truncations(job_json, monkeypatch):
    """For each next response of a mock S3 server, whether it ends after its status line."""
    truncations = []
    array_file = io.BytesIO()
    np.save(array_file, CENTROIDS)
    bodies = {"job.json": job_json, "centroids.npy": array_file.getvalue()}

    class Handler(BaseHTTPRequestHandler):
        def do_HEAD(self):
            self.wfile.write(b"HTTP/1.1 200 OK\r\n")
            if truncations and truncations.pop(0):
                return
            body = bodies.get(self.path.rpartition("/")[2], LISTING)
            self.wfile.write(b"Connection: close\r\nContent-Length: %d\r\n\r\n" % len(body))
            if self.command == "GET":
                self.wfile.write(body)

        def do_GET(self):
            self.do_HEAD()

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "test-key")
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "test-secret")
        monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        threading.Thread(target=server.serve_forever).start()
        yield truncations
        server.shutdown()


def test_truncated_header_of_any_response_is_retried(pending_truncations):
    for request_index in range(25):
        pending_truncations[:] = [False] * request_index + [True]
        output = stagger.find_latest_output("s3://bucket/runs")
        assert output is not None
        assert np.array_equal(output.read_array("centroids"), CENTROIDS)
    assert pending_truncations


@pytest.mark.xfail(strict=True, reason="PyArrow reports a truncated header as an empty listing")
def test_consecutive_truncated_listings_are_retried(pending_truncations):
    pending_truncations += [True] * 3
    assert stagger.find_latest_output("s3://bucket/runs") is not None
