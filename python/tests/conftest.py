import fcntl
import json
import os
import shutil
import socket
import subprocess
import threading
import time
from contextlib import ExitStack, contextmanager, nullcontext
from dataclasses import dataclass
from http.server import HTTPServer
from pathlib import Path

import pytest
from pyarrow import fs

import stagger

STAGGER = Path(__file__).parents[2] / "bin" / "stagger"


def wait_until(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


@contextmanager
def lock_free_ports():
    """Keep parallel test processes from choosing a port that one has chosen but not yet bound."""
    with Path(__file__).open() as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield


@dataclass
class LocalCluster:
    directory: Path

    def run_command(self, *arguments, working_directory=None):
        command = [STAGGER, *arguments, "--cluster", self.directory, "--json"]
        environment = {**os.environ, "STAGGER_SKIP_CDS": "1"}
        working_directory = working_directory or self.directory.parent
        with lock_free_ports() if arguments[:2] == ("cluster", "start") else nullcontext():
            output = subprocess.check_output(command, env=environment, cwd=working_directory)
        return json.loads(output)

    def send_signal(self, node_id, signal_number):
        nodes = self.run_command("cluster", "status")["nodes"]
        os.kill(next(node["pid"] for node in nodes if node["id"] == node_id), signal_number)


def create_seaweed_command(directory):
    """Return the command of an S3 server on the loopback interface, and its port."""
    credentials = [{"accessKey": "test-key", "secretKey": "test-secret"}]
    identity = {"name": "test", "actions": ["Admin"], "credentials": credentials}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    command = ["weed", "server", "-s3", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-dir=."]
    command += ["-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=64"]
    command += [
        "-volume.minFreeSpace=0",
        "-volume.max=32",
        "-s3.port.iceberg=0",
        "-s3.config=s3.json",
    ]
    with ExitStack() as reservations:
        for service in ["master", "volume", "filer", "s3"]:
            for option in ["port.grpc", "port"]:
                listener = reservations.enter_context(socket.create_server(("127.0.0.1", 0)))
                port = listener.getsockname()[1]
                command.append(f"-{service}.{option}={port}")
    return command, port


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@pytest.fixture(scope="session", autouse=True)
def isolate_aws_environment():
    """No test uses the developer's credentials, endpoint or proxy, or a metadata service."""
    with pytest.MonkeyPatch.context() as patch:
        for name in list(os.environ):
            if name.startswith(("AWS_", "STAGGER_S3_")):
                patch.delenv(name)
        patch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        patch.setenv("no_proxy", "127.0.0.1")
        yield


@pytest.fixture
def start_http_server():
    """Return a function that serves a handler class on the loopback interface, with its URL."""
    with ExitStack() as servers:

        def start_server(handler_class):
            server = servers.enter_context(HTTPServer(("127.0.0.1", 0), handler_class))
            threading.Thread(target=server.serve_forever, args=[0.01]).start()
            servers.callback(server.shutdown)
            return f"http://127.0.0.1:{server.server_port}"

        yield start_server


@pytest.fixture
def start_s3_mock(start_http_server, monkeypatch):
    """Return a function that makes a handler class the client's S3 endpoint."""

    def start_mock(handler_class):
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", start_http_server(handler_class))
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "test-key")
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "test-secret")

    return start_mock


@pytest.fixture(scope="session")
def s3_filesystem(tmp_path_factory, isolate_aws_environment):
    """A SeaweedFS server with the bucket `bucket`, or None if `weed` is not on the path."""
    if not shutil.which("weed"):
        assert os.environ.get("CI") != "true", "CI=true requires weed on the PATH"
        yield None
        return
    directory = tmp_path_factory.mktemp("seaweed")
    with ExitStack() as resources:
        with lock_free_ports():
            command, port = create_seaweed_command(directory)
            server = subprocess.Popen(command, cwd=directory, stderr=subprocess.DEVNULL)
            resources.enter_context(server)
            resources.callback(server.kill)
            wait_until(lambda: is_listening(port))
        url = f"http://127.0.0.1:{port}"
        patch = resources.enter_context(pytest.MonkeyPatch.context())
        patch.setenv("AWS_ENDPOINT_URL_S3", url)
        patch.setenv("AWS_ACCESS_KEY_ID", "test-key")
        patch.setenv("AWS_SECRET_ACCESS_KEY", "test-secret")
        filesystem = fs.S3FileSystem(
            access_key="test-key",
            secret_key="test-secret",
            region="us-east-1",
            endpoint_override=url,
            allow_bucket_creation=True,
        )
        filesystem.create_dir("bucket")
        yield filesystem


@pytest.fixture(scope="session")
def cluster(tmp_path_factory, s3_filesystem):
    cluster = LocalCluster(tmp_path_factory.mktemp("stagger") / "cluster")
    try:
        cluster.run_command("cluster", "start", "--workers", "4", "--worker-threads", "1")
        yield cluster
    finally:
        cluster.run_command("cluster", "stop")


@pytest.fixture
def client(cluster):
    return stagger.Client(cluster.directory)


@pytest.fixture(autouse=True)
def reset_latest_client():
    stagger.Client._latest_instance = None
