import json
import os
import subprocess
from dataclasses import dataclass
from pathlib import Path

import pytest

import stagger

STAGGER = Path(__file__).parents[2] / "bin" / "stagger"


@dataclass
class LocalCluster:
    directory: Path

    def run_command(self, *arguments):
        command = [STAGGER, *arguments, "--cluster", self.directory, "--json"]
        environment = {**os.environ, "STAGGER_SKIP_CDS": "1"}
        return json.loads(subprocess.check_output(command, env=environment))

    def send_signal(self, node_id, signal_number):
        nodes = self.run_command("cluster", "status")["nodes"]
        os.kill(next(node["pid"] for node in nodes if node["id"] == node_id), signal_number)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    cluster = LocalCluster(tmp_path_factory.mktemp("stagger") / "cluster")
    try:
        cluster.run_command("cluster", "start", "--workers", "4", "--worker-threads", "1")
        yield cluster
    finally:
        cluster.run_command("cluster", "stop")


@pytest.fixture
def client(cluster):
    return stagger.Client(cluster.directory)
