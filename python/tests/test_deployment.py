"""Runs the commands of the Helm chart and of the Slurm script as processes on loopback hosts."""

import json
import os
import random
import re
import socket
import ssl
import subprocess
import tarfile
from contextlib import ExitStack
from pathlib import Path

import pytest
import urllib3
import yaml
from conftest import STAGGER, wait_until

import stagger

DEPLOY = STAGGER.parents[1] / "deploy"
ENVIRONMENT = {**os.environ, "STAGGER_SKIP_CDS": "1", "STAGGER_JAVA_OPTIONS": "-XX:MaxRAM=2g"}
POOL = {"replicas": 2, "cpu": 2, "memory": "1Gi", "disk": "1Gi"}


@pytest.fixture
def hosts():
    """Loopback addresses that no other test uses."""
    prefix = f"127.{random.SystemRandom().randrange(1, 255)}.{os.getpid() % 256}"
    return [f"{prefix}.{index}" for index in range(1, 10)]


def render_objects(values):
    command = ["helm", "template", "stagger", DEPLOY / "helm", "--namespace=search", "-f", "-"]
    values = json.dumps({"image": "stagger"} | values)
    text = subprocess.run(command, input=values, text=True, capture_output=True, check=True).stdout
    return [item for item in yaml.safe_load_all(text) if item]


def render_chart(values):
    workloads = [item for item in render_objects(values) if "template" in item["spec"]]
    return sorted(workloads, key=lambda item: item["metadata"]["name"])


def start_pod(processes, workload, index, host, node_name, secret_directory):
    """Runs the init container, then starts the container. `host` stands in for its addresses."""
    name = f"{workload['metadata']['name']}-{index}"
    disk = secret_directory.with_name(name)
    disk.mkdir(exist_ok=True)
    spec = workload["spec"]["template"]["spec"]
    (container,) = spec["containers"]
    fields = {
        "metadata.labels['apps.kubernetes.io/pod-index']": str(index),
        "metadata.name": name,
        "spec.nodeName": node_name,
        "status.podIP": host,
    }
    variables = {
        item["name"]: fields[item["valueFrom"]["fieldRef"]["fieldPath"]]
        for item in container["env"]
    }

    def expand_argument(text):
        text = re.sub(r"\$\((\w+)\)", lambda match: variables[match[1]], text)
        text = text.replace(f"{name}.{workload['spec'].get('serviceName')}.search.svc", host)
        return text.replace("/var/lib/stagger", str(disk)).replace(
            "/etc/stagger", str(secret_directory)
        )

    subprocess.run(list(map(expand_argument, spec["initContainers"][0]["command"])), check=True)
    arguments = list(map(expand_argument, container["args"]))
    if container["name"] == "worker":
        arguments += [f"--bind-host={host}", "--worker-memory=400m", "--worker-threads=2"]
    environment = ENVIRONMENT | {"KUBERNETES_SERVICE_HOST": host}
    process = processes.enter_context(subprocess.Popen([STAGGER, *arguments], env=environment))
    processes.callback(process.kill)
    return process


def get_probe_status(workload, probe, host):
    request = workload["spec"]["template"]["spec"]["containers"][0][probe]["httpGet"]
    # Like the kubelet, a probe has no token and does not verify the certificate.
    pool = urllib3.PoolManager(cert_reqs=ssl.CERT_NONE)
    url = f"{request['scheme'].lower()}://{host}:{request['port']}{request['path']}"
    try:
        response = pool.request("GET", url, retries=False)
    except urllib3.exceptions.HTTPError:
        return None
    assert not response.data
    return response.status


def test_chart_passes_the_linter():
    subprocess.run(["helm", "lint", "--strict", DEPLOY / "helm", "--set=image=x"], check=True)


def test_chart_refuses_pools_with_and_without_a_failure_domain():
    pools = [POOL | {"name": "a", "failureDomain": "zone-a"}, POOL | {"name": "b"}]

    with pytest.raises(subprocess.CalledProcessError) as failure:
        render_chart({"workerPools": pools})

    assert "failureDomain in every worker pool" in failure.value.stderr


def test_no_disk_limit_of_a_pod_is_hidden_from_its_worker():
    _, pool = render_chart({"workerPools": [POOL | {"name": "spot", "ephemeral": True}]})

    (volume,) = [
        item for item in pool["spec"]["template"]["spec"]["volumes"] if item["name"] == "data"
    ]

    assert "emptyDir" not in volume
    claim = volume["ephemeral"]["volumeClaimTemplate"]["spec"]
    assert claim["resources"]["requests"]["storage"] == POOL["disk"]


@pytest.mark.parametrize("grace_seconds", [30, 900])
def test_rollouts_and_node_drains_wait_for_each_handover(grace_seconds):
    spot = POOL | {"name": "spot", "ephemeral": True, "gracePeriodSeconds": grace_seconds}
    values = {"workerPools": [spot, POOL | {"name": "stored"}]}
    _, *pools = render_chart(values)
    deployment = pools[0]["spec"]
    (container,) = deployment["template"]["spec"]["containers"]

    assert deployment["strategy"]["rollingUpdate"] == {"maxUnavailable": 0, "maxSurge": 1}
    delay_seconds = container["readinessProbe"]["initialDelaySeconds"]
    assert grace_seconds <= delay_seconds < deployment["progressDeadlineSeconds"]
    pod_labels = [pool["spec"]["template"]["metadata"]["labels"].items() for pool in pools]
    assert [
        item["spec"]["maxUnavailable"]
        for item in render_objects(values)
        if item["kind"] == "PodDisruptionBudget"
        and all(item["spec"]["selector"]["matchLabels"].items() <= labels for labels in pod_labels)
    ] == [1]


def test_systemd_waits_longer_than_a_handover():
    timeouts = re.findall(r"(?m)^TimeoutStopSec=(\d+)$", (DEPLOY / "stagger.service").read_text())

    assert [int(timeout) > 120 for timeout in timeouts] == [True]


def test_a_failed_node_does_not_end_the_allocation():
    assert re.search(r"(?m)^#SBATCH .*--no-kill", (DEPLOY / "stagger.sbatch").read_text())


@pytest.mark.parametrize(
    ("java_options", "arguments"),
    [("-Xlog:gc", []), ("-Xmx300m", []), ("-verbose:gc -Xmx300m", ["--worker-memory=4g"])],
)
def test_worker_starts_with_java_options(tmp_path, hosts, java_options, arguments):
    initialization = ["cluster", "init", "--coordinator-hosts", hosts[0]]
    subprocess.run([STAGGER, *initialization, "--cluster", tmp_path], check=True)
    command = [STAGGER, "worker", "--cluster", tmp_path, "--failure-domain=a", "--warm-up=false"]
    command += [f"--host={hosts[1]}", f"--bind-host={hosts[1]}", "--worker-threads=2", *arguments]
    environment = ENVIRONMENT | {"STAGGER_JAVA_OPTIONS": java_options}

    def is_listening():
        with socket.socket() as client:
            return client.connect_ex((hosts[1], 7410)) == 0

    with subprocess.Popen(command, env=environment) as worker:
        try:
            wait_until(lambda: worker.poll() is not None or is_listening())
            assert worker.poll() is None
        finally:
            worker.kill()


@pytest.mark.filterwarnings("ignore::urllib3.exceptions.InsecureRequestWarning")
def test_rendered_pods_run_a_job(tmp_path, hosts):
    pools = [POOL | {"name": "spot", "ephemeral": True}, POOL | {"name": "stored"}]
    coordinators, *worker_pools = render_chart({"workerPools": pools})
    cluster = tmp_path / "prod"
    initialization = ["cluster", "init", "--coordinator-hosts", ",".join(hosts[:3])]
    initialization += ["--allowed-root", tmp_path]
    subprocess.run([STAGGER, *initialization, "--cluster", cluster], check=True)
    secret = tmp_path / "secret"
    secret.mkdir()
    with tarfile.open(secret / "cluster.tar.gz", "w:gz") as archive:
        archive.add(cluster, ".")
    (tmp_path / "edges.txt").write_text("1 2\n2 1\n")

    with ExitStack() as processes:
        start_pod(processes, coordinators, 0, hosts[0], "node-0", secret)
        wait_until(lambda: get_probe_status(coordinators, "livenessProbe", hosts[0]) == 200)
        assert get_probe_status(coordinators, "readinessProbe", hosts[0]) == 503
        for index in (1, 2):
            start_pod(processes, coordinators, index, hosts[index], f"node-{index}", secret)
        wait_until(lambda: get_probe_status(coordinators, "readinessProbe", hosts[0]) == 200)
        client = stagger.Client(cluster)
        request = stagger.define_pagerank(tmp_path / "edges.txt")
        waiting = [STAGGER, "cluster", "wait", "--cluster", cluster, "--workers"]

        for pool, host in zip(worker_pools, hosts[3:5], strict=True):
            worker = start_pod(processes, pool, 0, host, "node-0", secret)
        status = [STAGGER, "cluster", "status", "--cluster", cluster, "--json"]
        wait_until(lambda: subprocess.run(status, capture_output=True).stdout.count(b"node-0") == 2)
        with pytest.raises(stagger.StaggerError, match="failure domain"):
            client.submit_job(request)

        start_pod(processes, worker_pools[0], 1, hosts[5], "node-1", secret)
        subprocess.run([*waiting, "3"], check=True)
        ranks = client.run_job(request, tmp_path / "ranks").read_table("ranks")

        assert ranks["value"].tolist() == pytest.approx([0.5, 0.5], abs=1e-6)
        # The pod's process is the JVM itself, with a heap that fits in the worker's memory.
        assert "-Xmx352m" in Path(f"/proc/{worker.pid}/cmdline").read_text().split("\0")


@pytest.mark.parametrize("command", [["worker"], ["cluster", "start"]])
def test_worker_in_a_container_needs_a_failure_domain(tmp_path, hosts, command):
    initialization = ["cluster", "init", "--coordinator-hosts", hosts[0]]
    subprocess.run([STAGGER, *initialization, "--cluster", tmp_path], check=True)

    result = subprocess.run(
        [STAGGER, *command, "--cluster", tmp_path, "--host", hosts[1]],
        env=ENVIRONMENT | {"KUBERNETES_SERVICE_HOST": hosts[2]},
        capture_output=True,
        text=True,
        timeout=120,
    )

    assert result.returncode == 2
    assert "needs --failure-domain" in result.stderr


def test_batch_script_runs_a_night_and_removes_its_cluster(tmp_path, hosts):
    scripts = {
        "scontrol": 'tr , "\\n" <<<"$3"',
        "srun": """
            while [[ $1 == --* ]]; do shift; done
            # Like srun, this answers SIGTERM by killing its tasks.
            trap 'kill -KILL $(jobs -p); exit 1' TERM
            for host in ${SLURM_JOB_NODELIST//,/ }; do
              STAGGER_START_OPTIONS="--bind-host $host --worker-memory 400m" \\
                SLURMD_NODENAME=$host SLURM_CPUS_ON_NODE=2 "$@" &
            done
            wait
        """,
    }
    for name in ["bin", "tmp", "work"]:
        (tmp_path / name).mkdir()
    for name, script in scripts.items():
        (tmp_path / "bin" / name).write_text(f"#!/usr/bin/env bash\n{script}\n")
        (tmp_path / "bin" / name).chmod(0o755)
    work = tmp_path / "work"
    (work / "edges.txt").write_text("1 2\n2 1\n")
    (work / "night.toml").write_text('[pagerank]\ninput = "edges.txt"\noutput = "ranks"\n')
    variables = {
        "PATH": f"{tmp_path / 'bin'}:{STAGGER.parent}:{os.environ['PATH']}",
        "SLURM_JOB_NODELIST": ",".join(hosts[:3]),
        "TMPDIR": str(tmp_path / "tmp"),
    }

    command = [DEPLOY / "stagger.sbatch", "night.toml"]
    subprocess.run(command, cwd=work, env=ENVIRONMENT | variables, check=True, timeout=300)

    assert json.loads((work / "ranks/job.json").read_text())["state"] == "COMPLETE"
    assert sorted(path.name for path in work.iterdir()) == ["edges.txt", "night.toml", "ranks"]
    assert not list((tmp_path / "tmp").iterdir())
