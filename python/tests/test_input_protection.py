"""Replacing an output must not delete an input of its job."""

import shutil
from pathlib import Path

import pytest

from stagger import JobStatus, StaggerError, define_assign, define_kmeans, define_pagerank
from stagger.input_protection import check_input_survives


@pytest.fixture
def root(tmp_path: Path) -> Path:
    for name in ("out/edges.tsv", "out/seeds/a.tsv", "out/ranks/part-00000.tsv", "links/other.tsv"):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text("1\t2\n")
    (tmp_path / "links/link.tsv").symlink_to(tmp_path / "out/edges.tsv")
    (tmp_path / "latest").symlink_to(tmp_path / "out")
    return tmp_path


@pytest.mark.parametrize(
    ("source", "is_main_input"),
    [
        ("latest/edges.tsv", True),
        ("{o,x}*/edges.tsv", True),
        ("links", True),
        (".", True),
        ("out/seeds", False),
        ("out/seeds/a.tsv", False),
    ],
)
def test_refuses_an_input_in_the_output(root: Path, source: str, is_main_input: bool) -> None:
    with pytest.raises(StaggerError, match="contains the input"):
        check_input_survives(
            f"{root}/{source}", f"{root}/out", is_main_input=is_main_input, overwrite=True
        )


def test_a_warm_start_may_read_the_replaced_table(root: Path) -> None:
    check_input_survives(f"{root}/out/ranks", f"{root}/out", is_main_input=False, overwrite=True)
    with pytest.raises(StaggerError, match="contains the input"):
        check_input_survives(f"{root}/out/ranks", f"{root}/out", is_main_input=True, overwrite=True)


@pytest.mark.parametrize("on_workers", ["false", "true"])
@pytest.mark.parametrize("is_main_input", [False, True])
def test_export_over_http_keeps_an_input(client, tmp_path, is_main_input, on_workers):
    edges, output = tmp_path / "edges.csv", tmp_path / "output"
    edges.write_text("a,b\n1,2\n2,3\n")
    client.run_job(define_pagerank(edges), output)
    source = output / "source.csv"
    source.write_text("a,b\n1,2\n" if is_main_input else "id,weight\n1,0.5\n")
    (tmp_path / "link.csv").symlink_to(source)
    request = define_pagerank(edges, teleport=tmp_path / "link.csv")
    job = client.submit_job(define_pagerank(source) if is_main_input else request)
    client.wait_for_job(job.id)

    body = {"location": str(output), "options": {"overwrite": "true", "on-workers": on_workers}}
    export = client._send_request("POST", f"/v1/jobs/{job.id}/exports", body)

    with pytest.raises(StaggerError, match=r"INVALID_INPUT.*replacing the output would delete"):
        client._wait_until(JobStatus.model_validate(export), lambda job: job.has_ended, None)
    assert source.exists()


@pytest.mark.parametrize("is_nested", [False, True])
def test_an_export_keeps_the_centroids_that_its_job_has_read(client, tmp_path, is_nested):
    points, output = tmp_path / "points.csv", tmp_path / "output"
    points.write_text("x,y\n0.5,1.5\n7.5,3.5\n2.5,9.5\n")
    client.run_job(define_kmeans(points, k=2), output)
    client.run_job(define_kmeans(points, k=2, warm_start=output), output, overwrite=True)
    source = shutil.copytree(output, output / "archive") if is_nested else output
    if is_nested:
        request = define_kmeans(points, k=2, warm_start=source)
    else:
        request = define_assign(points, centroids=source)

    with pytest.raises(StaggerError, match="contains the input"):
        client.run_job(request, output, overwrite=True)
    job = client.wait_for_job(client.submit_job(request).id)
    with pytest.raises(StaggerError, match="contains the input"):
        client.export_result(job.id, output, overwrite=True)

    assert (source / "centroids.npy").exists()
