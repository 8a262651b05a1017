"""Repeats accepted k-means submissions while the cluster refuses output lookups and uploads."""

import signal
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import numpy as np
import pytest
from conftest import wait_until

import stagger


def test_latest_output_is_found_with_one_failure_domain(cluster, tmp_path):
    cluster = replace(cluster, directory=tmp_path / "cluster")
    try:
        cluster.run_command("cluster", "start", "--workers", "2", "--coordinators", "1")
        client = stagger.Client(cluster.directory)
        cluster.send_signal("worker-1", signal.SIGKILL)
        wait_until(client._list_absent_hosts)

        assert client.find_latest_output(tmp_path / "topics") is None
    finally:
        cluster.run_command("cluster", "stop")


def test_repeated_key_returns_the_accepted_job(cluster, tmp_path):
    cluster = replace(cluster, directory=tmp_path / "cluster")
    points, warm_start = tmp_path / "points.npy", tmp_path / "yesterday"
    np.save(points, np.random.default_rng(1).normal(size=(100, 4)).astype("f4"))
    command = ["kmeans", "--k", "3", "--input", points]
    try:
        cluster.run_command("cluster", "start", "--workers", "2", "--coordinators", "1")
        client = stagger.Client(cluster.directory)
        cluster.run_command(*command, "--output", warm_start, "--output-on-workers")
        command += ["--warm-start", warm_start, "--idempotency-key", "java", "--detach"]
        java_job = client.wait_for_job(cluster.run_command(*command)["id"])
        request = stagger.define_kmeans(points, k=3, warm_start=warm_start)
        python_job = client.wait_for_job(client.submit_job(request, key="python").id)
        array_request = stagger.define_kmeans(points, k=3, warm_start=np.load(points)[:3])
        array_job = client.wait_for_job(client.submit_job(array_request, key="array").id)
        cluster.send_signal("worker-1", signal.SIGKILL)
        wait_until(client._list_absent_hosts)

        other_request = stagger.define_kmeans(points, k=3, max_rounds=1, warm_start=warm_start)
        # The cluster takes several seconds to refuse each lookup.
        with ThreadPoolExecutor() as executor:
            same, other = [
                executor.submit(stagger.Client(cluster.directory).submit_job, value, key="python")
                for value in (request, other_request)
            ]
            upload = executor.submit(client.submit_job, array_request, key="array")
            assert cluster.run_command(*command)["id"] == java_job.id
        assert upload.result().id == array_job.id
        assert same.result().id == python_job.id
        with pytest.raises(stagger.StaggerError, match="CONFLICT"):
            other.result()
    finally:
        cluster.run_command("cluster", "stop")
