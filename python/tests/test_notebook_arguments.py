"""Each argument of stagger.pagerank and stagger.kmeans takes effect, or is refused."""

import datetime
import decimal
import uuid

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from conftest import STAGGER
from test_notebook import EDGES, POINTS, assert_ranks, name_edges, solve_ranks

import stagger

DAYS = [datetime.date(2027, 1, day) for day in range(1, 6)]
FRACTIONS = [0.5, 1.0, 2.5, 1e300, -3.0]


@pytest.fixture(autouse=True)
def use_cluster(cluster, monkeypatch):
    monkeypatch.setenv("STAGGER_CLUSTER", str(cluster.directory))
    monkeypatch.setenv("STAGGER_SKIP_CDS", "1")


def create_edges(ids, id_type=None):
    return pa.table({name: pa.array(values, id_type) for name, values in name_edges(ids).items()})


@pytest.mark.parametrize(
    ("ids", "id_type"),
    [
        (range(5), pa.int8()),
        (["NA", "1e+05", "007", "7", " a\t"], pa.string()),
        (DAYS, None),
        (FRACTIONS, None),
        ([decimal.Decimal(index) / 2 for index in range(5)], pa.decimal128(3, 1)),
        ([uuid.UUID(int=index) for index in range(5)], None),
    ],
)
def test_weighted_edges_follow_their_names_and_keep_the_type_of_their_ids(ids, id_type):
    weights = np.arange(7) + 0.5
    edges = create_edges(ids, id_type).append_column("weight", [weights])

    ranks = stagger.pagerank(edges.select([2, 1, 0]), weighted=True, teleport={ids[3]: 2})

    assert ranks["id"].type == edges["src"].type
    assert_ranks(ranks, ids, solve_ranks(5, weights, [0, 0, 0, 1, 0]))


@pytest.mark.parametrize(
    "edges",
    [
        zip(*name_edges("abcde").values(), strict=True),
        pl.LazyFrame(name_edges("abcde")),
        create_edges("abcde", pa.string_view()),
    ],
)
def test_iterators_lazy_frames_and_views_are_edges(edges):
    assert_ranks(stagger.pagerank(edges), "abcde", solve_ranks())


def test_pairs_of_uuids_give_uuids():
    source, target = uuid.UUID(int=1), uuid.UUID(int=2)

    assert stagger.pagerank([(source, target)])["id"].tolist() == [target, source]


def test_vertices_and_teleport_may_be_files_or_tables(tmp_path):
    vertices, teleport = pd.DataFrame({"id": ["f"]}), pd.DataFrame({"weight": [2.0], "id": ["f"]})
    vertices.to_parquet(tmp_path / "vertices.parquet")
    teleport.to_parquet(tmp_path / "teleport.parquet")

    for keywords in [
        {"vertices": str(tmp_path / "vertices.parquet"), "teleport": teleport},
        {"vertices": vertices, "teleport": tmp_path / "teleport.parquet"},
    ]:
        ranks = stagger.pagerank(create_edges("abcde"), **keywords)

        assert_ranks(ranks, "abcdef", [0, 0, 0, 0, 0, 1])


def test_python_integers_may_be_unsigned():
    ids = [2**63 + index for index in range(6)]

    ranks = stagger.pagerank(create_edges(ids, pa.uint64()), vertices=ids[5:], teleport={ids[0]: 1})

    assert_ranks(ranks, ids, solve_ranks(6, teleport=[1, 0, 0, 0, 0, 0]))


@pytest.mark.parametrize("ids", [list("edcba"), [4.0, 3.0, 2.0, 1.0, 0.0]])
def test_an_output_is_a_warm_start_of_edges_in_memory(client, tmp_path, ids):
    edges = pd.DataFrame(name_edges(ids))
    edges.to_parquet(tmp_path / "edges.parquet")
    request = stagger.define_pagerank(tmp_path / "edges.parquet", tolerance=1e-9)
    output = client.run_job(request, tmp_path / "ranks")

    assert_ranks(stagger.pagerank(edges, warm_start=output, rounds=1), ids, solve_ranks())


def test_numbered_ids_match_a_warm_start_in_memory():
    warm_start = pd.DataFrame({"id": DAYS, "rank": solve_ranks()})[::-1]

    ranks = stagger.pagerank(create_edges(DAYS), warm_start=warm_start, rounds=1)

    assert_ranks(ranks, DAYS, solve_ranks())


@pytest.mark.parametrize(
    ("edges", "keywords", "message"),
    [
        (create_edges(DAYS), {"warm_start": "yesterday"}, "needs ids that a file can have"),
        (create_edges(DAYS), {"teleport": {datetime.date.min: 1}}, r"date\(1, 1, 1\).*no vertex"),
        (create_edges([*DAYS[:4], None]), {}, "edges.*'dst' is null"),
        (create_edges(FRACTIONS), {"teleport": pa.table({"id": [1.0], "x": [2.0]})}, "a mapping"),
        (pa.table({"n": [1], "a": DAYS[:1], "b": DAYS[:1]}), {"weighted": True}, "'b'"),
        (create_edges(DAYS).append_column("n", [range(7)]), {}, "expected 2 columns"),
        (EDGES, {"teleport": [1, 2]}, "teleport must map ids to numbers"),
        (EDGES, {"tuning": ["a=1"]}, "tuning must be a string"),
        (7, {}, "edges must be a table or rows"),
    ],
)
def test_unusable_arguments_are_refused(edges, keywords, message):
    with pytest.raises(stagger.StaggerError, match=f"INVALID_INPUT.*{message}"):
        stagger.pagerank(edges, **keywords)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("distances", True),
        ("output", "clusters"),
        ("output_format", "tsv"),
        ("overwrite", True),
        ("input", "other.npy"),
        ("header", False),
        ("quotes", "none"),
        ("idempotency_key", "night"),
        ("ids", "string"),
    ],
)
def test_keywords_without_an_effect_are_refused(name, value):
    with pytest.raises(stagger.StaggerError, match=f"INVALID_INPUT: {name}= is not supported"):
        stagger.kmeans(pd.DataFrame(POINTS), 2, **{name: value})


def test_columns_of_an_array_count_from_zero():
    result = stagger.kmeans(POINTS, 1, columns=[2, 1])

    assert result.centroids[0] == pytest.approx(POINTS[:, [2, 1]].mean(axis=0), abs=1e-6)


def test_a_missing_point_id_is_refused():
    table = pd.DataFrame({"x": [0.5, 1.5], "key": pd.array([2**60 + 1, None], "Int64")})

    with pytest.raises(stagger.StaggerError, match="'key' has missing values"):
        stagger.kmeans(table, 1, id_column="key")


def test_a_large_table_of_float16_vectors_keeps_its_row_order(monkeypatch):
    monkeypatch.setattr("stagger.workspace.ROW_GROUP_BYTES", 30)
    points = POINTS.astype("f2")
    table = pd.DataFrame({"vector": list(points)}, pd.RangeIndex(5, 205, name="key"))

    result = stagger.kmeans(table, 4, id_column="key")

    distances = ((points[:, None].astype("f8") - result.centroids) ** 2).sum(axis=2)
    assert result.job.metrics["inputFileCount"] > 10
    assert np.array_equal(result.labels, distances.argmin(axis=1))
    assert result.ids.tolist() == list(range(5, 205))


def test_a_list_may_have_numbered_shards(tmp_path):
    paths = [tmp_path / f"train-{index:05}-of-00002.txt" for index in range(2)]
    for path, edges in zip(paths, [EDGES[:3], EDGES[3:]], strict=True):
        np.savetxt(path, edges, "%d")

    assert_ranks(stagger.pagerank(paths), range(5), solve_ranks())


def test_a_list_is_uploaded_if_a_worker_sees_its_links_but_may_not_read_them(tmp_path, monkeypatch):
    paths = [tmp_path / "first.txt", tmp_path / "second.txt"]
    for path, edges in zip(paths, [EDGES[:3], EDGES[3:]], strict=True):
        np.savetxt(path, edges, "%d")
    (tmp_path / "stagger").write_text(
        f"""[[ $* == *--upload=always* ]] && exec bash {STAGGER} "$@"
        printf '{{"error": {{"code": "PATH_NOT_VISIBLE", "message": "%s"}}}}' "$*"; exit 2"""
    )
    monkeypatch.setattr("stagger.engine.find_launch_script", lambda: tmp_path / "stagger")

    assert_ranks(stagger.pagerank(paths), range(5), solve_ranks())
    with pytest.raises(stagger.StaggerError, match="PATH_NOT_VISIBLE"):
        stagger.pagerank(paths, upload="never")


def test_an_interrupt_cancels_the_job(client, monkeypatch, caplog):
    class InterruptedStream:
        def write(self, _):
            jobs.extend(job for job in client.list_jobs() if job.parameters.get("rounds") == rounds)
            if jobs:
                raise KeyboardInterrupt

    jobs, rounds = [], "1000000"
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("sys.stderr", InterruptedStream())
        stagger.pagerank(EDGES, rounds=rounds)

    try:
        assert client.get_job(jobs[0].id).state == "CANCELLED"
        assert jobs[0].id in caplog.text
    finally:
        client.cancel_job(jobs[0].id)
