"""A refusal must not hide an earlier job that may still be accepted."""

import numpy as np

import stagger


def test_retry_with_a_refused_upload_awaits_the_unaccepted_job(client, tmp_path, monkeypatch):
    points = np.random.default_rng(1).normal(size=(20, 2)).astype("f4")
    np.save(tmp_path / "points.npy", points)
    request = stagger.define_kmeans(tmp_path / "points.npy", k=2, warm_start=points[:2])
    job = client.submit_job(request, key=str(tmp_path))
    unaccepted = job.model_copy(update={"accepted": False, "state": "RUNNING"})

    def refuse_upload(*_):
        raise stagger.StaggerError("REFUSED", "one failure domain answers")

    monkeypatch.setattr(client, "list_jobs", lambda: [unaccepted])
    monkeypatch.setattr(client, "_upload_and_submit", refuse_upload)

    assert client.submit_job(request, key=str(tmp_path)).id == job.id
