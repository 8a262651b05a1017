import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from pyarrow import parquet

import stagger

ROW_COUNT = 500
ZERO_ROW = 123


def write_float16_points(path, *, uses_dictionary):
    vectors = np.random.default_rng(0).normal(size=(ROW_COUNT, 37)).astype(np.float16)
    vectors[ZERO_ROW] = 0
    embedding = pa.FixedSizeListArray.from_arrays(pa.array(vectors.ravel()), vectors.shape[1])
    table = pa.table({"id": [f"doc-{row}" for row in range(ROW_COUNT)], "embedding": embedding})
    parquet.write_table(table, path, use_dictionary=uses_dictionary)
    return vectors.astype(np.float64)


@pytest.mark.parametrize("output_format", ["parquet", "tsv"])
def test_assign_matches_numpy_and_sampled_kmeans(client, tmp_path, output_format):
    path = tmp_path / "points.parquet"
    vectors = write_float16_points(path, uses_dictionary=output_format == "tsv")
    points = stagger.Input(path, columns="embedding", id_column="id")
    kmeans = stagger.define_kmeans(points, k=7, sample_per_cluster=20, distances=True)
    clusters = client.run_job(kmeans, tmp_path / "clusters", output_format=output_format)

    assign = stagger.define_assign(points, centroids=clusters, distances=True)
    labels = client.run_job(assign, tmp_path / "labels", output_format=output_format)

    assert clusters.job.metrics["sampledRows"] == 140
    ids = [f"doc-{row}" for row in range(ROW_COUNT)]
    table = labels.read_table("assignments").set_index("id").loc[ids]
    distances = ((vectors[:, None] - clusters.read_array("centroids")) ** 2).sum(axis=2)
    np.testing.assert_array_equal(table["value"], distances.argmin(axis=1))
    np.testing.assert_allclose(table["distance"], distances.min(axis=1), rtol=1e-6)
    expected = clusters.read_table("assignments").set_index("id").loc[ids]
    pd.testing.assert_frame_equal(table, expected)


def test_zero_vector_is_a_bad_row_under_cosine(client, tmp_path):
    path = tmp_path / "points.parquet"
    vectors = write_float16_points(path, uses_dictionary=False)

    def define_job(max_bad_rows):
        options = {"max-bad-rows": max_bad_rows}
        points = stagger.Input(path, columns="embedding", id_column="id", options=options)
        return stagger.define_assign(points, centroids=vectors[:3], metric="cosine")

    with pytest.raises(stagger.StaggerError, match=rf"points\.parquet.*'doc-{ZERO_ROW}' is a zero"):
        client.run_job(define_job(0), tmp_path / "labels")
    table = client.run_job(define_job(1), tmp_path / "labels").read_table("assignments")

    assert set(table["id"]) == {f"doc-{row}" for row in range(ROW_COUNT) if row != ZERO_ROW}
