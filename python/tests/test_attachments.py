import numpy as np

import stagger


def test_initial_centroids_may_span_several_blocks(client, tmp_path, monkeypatch):
    monkeypatch.setattr("stagger.client.MAX_BLOCK_BYTES", 100)
    monkeypatch.setattr("stagger.client.ATTACHMENT_BLOCK_BYTES", 70)
    points = np.random.default_rng(0).normal(size=(200, 6)).astype(np.float32)
    np.save(tmp_path / "points.npy", points)
    request = stagger.define_kmeans(
        tmp_path / "points.npy", k=20, max_rounds=1, warm_start=points[:20]
    )

    output = client.run_job(request, tmp_path / "output")

    np.testing.assert_array_equal(output.read_array("initial-centroids"), points[:20])
