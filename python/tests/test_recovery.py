import hashlib
import json
import uuid
from pathlib import Path

import numpy as np
import pytest
from pyarrow import fs

import stagger


def interrupt_local_overwrite(location, _):
    """Leave what a kill between two renames does."""
    target = Path(location)
    target_id = uuid.UUID(bytes=hashlib.md5(target.name.encode()).digest(), version=3)
    staging = target.with_name(".stagger-staging-1")
    (staging / f"claim-{target_id}").mkdir(parents=True)
    (staging / "target-name").write_text(target.name)
    target.rename(staging / f"previous-{target_id}")


def interrupt_s3_overwrite(location, filesystem):
    """Leave what a kill during the copies does."""
    path = location.removeprefix("s3://")
    job_json = filesystem.open_input_file(f"{path}/job.json").read().decode()
    for entry in filesystem.get_file_info(fs.FileSelector(path, recursive=True)):
        if entry.is_file:
            name = entry.path.removeprefix(path)
            filesystem.copy_file(entry.path, f"{path}/_stagger-staging-1/content{name}")
    contents = {
        "_stagger-incomplete": json.dumps(
            {"owner": "1", "revoked": [], "replacedJobFile": job_json}
        ),
        f"ranks/_stagger-incomplete-{10**17}": "",
        f"ranks/part-00000{10**17}.tsv": "1\t0.5\n",
    }
    for name, content in contents.items():
        with filesystem.open_output_stream(f"{path}/{name}") as file:
            file.write(content.encode())
    filesystem.delete_file(f"{path}/job.json")


@pytest.mark.parametrize("is_on_s3", [False, True])
def test_interrupted_overwrite_is_read_whole_and_replaced(
    client, s3_filesystem, tmp_path, is_on_s3
):
    if is_on_s3 and s3_filesystem is None:
        pytest.skip("weed is not on the PATH")
    location = "s3://bucket/interrupted" if is_on_s3 else str(tmp_path / "out")
    edges = tmp_path / "edges.csv"
    edges.write_text("src,dst\n1,2\n2,3\n")
    first = client.run_job(stagger.define_pagerank(edges), location, output_format="tsv")
    expected = first.read_table("ranks")
    (interrupt_s3_overwrite if is_on_s3 else interrupt_local_overwrite)(location, s3_filesystem)

    assert stagger.Output(location).read_table("ranks").equals(expected)
    assert stagger.find_output(location) is None

    request = stagger.define_pagerank(edges, warm_start=location)
    second = client.run_job(request, location, overwrite=True)
    assert stagger.find_output(location).job.id == second.job.id


def run_nights(client, tmp_path, parent):
    """Return the outputs `01`, `02` and `03`, which have different centroids."""
    outputs = []
    for seed, name in enumerate(["01", "02", "03"]):
        np.save(tmp_path / "points.npy", np.random.default_rng(seed).normal(size=(20, 2)))
        request = stagger.define_kmeans(tmp_path / "points.npy", k=2)
        outputs.append(client.run_job(request, f"{parent}/{name}"))
    return outputs


@pytest.mark.parametrize("is_on_s3", [False, True])
def test_night_starts_from_an_interrupted_overwrite(client, s3_filesystem, tmp_path, is_on_s3):
    if is_on_s3 and s3_filesystem is None:
        pytest.skip("weed is not on the PATH")
    parent = "s3://bucket/interrupted-nights" if is_on_s3 else str(tmp_path / "nights")
    first, second, _ = run_nights(client, tmp_path, parent)
    expected = second.read_array("centroids")
    interrupt_overwrite = interrupt_s3_overwrite if is_on_s3 else interrupt_local_overwrite
    interrupt_overwrite(second.location, s3_filesystem)

    latest = client.find_latest_output(parent, before="03")

    request = stagger.define_kmeans(tmp_path / "points.npy", k=2, warm_start=latest)
    output = client.run_job(request, tmp_path / "next")
    assert np.array_equal(output.read_array("initial-centroids"), expected)
    assert client.find_latest_output(parent, before="02").location == first.location
    assert client.find_latest_output(parent).location == f"{parent}/03"


def test_night_without_a_whole_output_on_s3_is_not_skipped(client, s3_filesystem, tmp_path):
    if s3_filesystem is None:
        pytest.skip("weed is not on the PATH")
    latest = run_nights(client, tmp_path, "s3://bucket/rollback")[-1]
    interrupt_s3_overwrite(latest.location, s3_filesystem)
    s3_filesystem.delete_file("bucket/rollback/03/_stagger-staging-1/content/job.json")

    with pytest.raises(stagger.StaggerError, match=r"UNAVAILABLE.*rollback/03; export it again"):
        client.find_latest_output("s3://bucket/rollback")
    assert stagger.find_output(latest) is None


def test_night_that_an_earlier_release_has_hidden_is_not_skipped(client, tmp_path):
    parent = tmp_path / "nights"
    _, second, third = run_nights(client, tmp_path, parent)
    interrupt_local_overwrite(third.location, None)
    (parent / ".stagger-staging-1/target-name").unlink()

    with pytest.raises(stagger.StaggerError, match=r"UNAVAILABLE.*previous-.*move it back"):
        client.find_latest_output(parent, before="04")
    assert client.find_latest_output(parent, before="03").location == second.location
