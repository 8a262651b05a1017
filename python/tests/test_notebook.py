"""stagger.pagerank and stagger.kmeans, against plain references."""

import subprocess
import uuid

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import stagger

EDGES = np.array([(0, 1), (0, 2), (1, 2), (2, 0), (3, 2), (3, 2), (2, 4)])
POINTS = np.random.default_rng(1).normal(size=(200, 5)).astype("f4")


@pytest.fixture(autouse=True)
def use_cluster(cluster, monkeypatch):
    monkeypatch.setenv("STAGGER_CLUSTER", str(cluster.directory))
    monkeypatch.setenv("STAGGER_SKIP_CDS", "1")


def solve_ranks(vertex_count=5, weights=1.0, teleport=None):
    teleport = np.full(vertex_count, 1 / vertex_count) if teleport is None else np.array(teleport)
    matrix = np.zeros((vertex_count, vertex_count))
    np.add.at(matrix, (EDGES[:, 1], EDGES[:, 0]), weights)
    matrix[:, matrix.sum(axis=0) == 0] = teleport[:, None]
    matrix /= matrix.sum(axis=0)
    return np.linalg.solve(np.eye(vertex_count) - 0.85 * matrix, 0.15 * teleport)


def assert_ranks(ranks, ids, expected):
    rows = pa.table(ranks).to_pydict()
    assert rows["rank"] == sorted(rows["rank"], reverse=True)
    assert dict(zip(rows["id"], rows["rank"], strict=True)) == pytest.approx(
        dict(zip(ids, expected, strict=True)), abs=1e-6
    )


def name_edges(ids):
    return {"src": [ids[index] for index in EDGES[:, 0]], "dst": [ids[i] for i in EDGES[:, 1]]}


@pytest.mark.parametrize(
    ("create_table", "ids"),
    [
        (pd.DataFrame, ["NA", "", "007", "7", " a\t"]),
        (lambda data: pd.DataFrame(data, dtype="category"), list("abcde")),
        (lambda data: pd.DataFrame(data, dtype="uint64"), [2**64 - 1, 1, 2, 3, 4]),
        (pl.DataFrame, list("abcde")),
        (pa.table, [uuid.UUID(int=index).bytes for index in range(5)]),
        (pa.table, [-5, 1, 2, 3, 2**62]),
    ],
)
def test_ranks_keep_the_ids_and_the_kind_of_table(create_table, ids):
    edges = create_table(name_edges(ids))

    ranks = stagger.pagerank(edges)

    assert type(ranks) is type(edges)
    assert_ranks(ranks, ids, solve_ranks())


def test_weights_teleport_and_isolated_vertices():
    weights = np.arange(1.0, 8.0)
    edges = pd.DataFrame({"other": 0, "w": weights, **name_edges("abcde")})

    ranks = stagger.pagerank(
        edges,
        columns=["src", "dst", "w"],
        weighted=True,
        teleport=pd.Series({"f": 1, "a": 3}),
        vertices={"f"},
    )

    assert_ranks(ranks, "abcdef", solve_ranks(6, weights, [0.75, 0, 0, 0, 0, 0.25]))


@pytest.mark.parametrize("top", [2, 100])
def test_top_returns_the_highest_ranks(top):
    ranks = stagger.pagerank(pd.DataFrame(name_edges("abcde")), top=top)

    expected = np.sort(solve_ranks())[::-1][:top]
    assert ranks["rank"].tolist() == pytest.approx(expected, abs=1e-6)
    assert ranks["id"][0] == "c"


def test_client_exports_the_highest_ranks(cluster, tmp_path):
    np.savetxt(tmp_path / "edges.txt", EDGES, "%d", header="no header")
    client = stagger.Client(cluster.directory)
    arguments = (stagger.define_pagerank(tmp_path / "edges.txt"), tmp_path / "ranks")

    output = client.run_job(*arguments, key="top", top=2)

    ranks = output.read_table("ranks").set_index("id")["value"]
    assert output.read_top()["value"].tolist() == ranks.nlargest(2).tolist()
    assert output.read_top()["id"][0] == ranks.idxmax()
    assert client.run_job(*arguments, key="top", top=2).job.id == output.job.id
    with pytest.raises(stagger.StaggerError, match=r"CONFLICT.*top is 9"):
        client.run_job(*arguments, key="top", top=9)
    assert len(client.run_job(*arguments, key="top", top=9, overwrite=True).read_top()) == 5
    assert client.run_job(*arguments, key="top", top=9).job.id == output.job.id


def test_paths_run_without_a_cluster_and_show_progress(tmp_path, monkeypatch, capsys):
    monkeypatch.delenv("STAGGER_CLUSTER")
    (tmp_path / "more").mkdir()
    np.savetxt(tmp_path / "first.txt", EDGES[:3], "%d")
    np.savetxt(tmp_path / "more/second.txt", EDGES[3:], "%d")

    ranks = stagger.pagerank([tmp_path / "first.txt", tmp_path / "more"], teleport={0: 1, 3: 1})

    assert_ranks(ranks, range(5), solve_ranks(teleport=[0.5, 0, 0, 0.5, 0]))
    log = capsys.readouterr().err
    assert "pagerank" in log
    assert "incubator" not in log


@pytest.mark.parametrize(
    ("edges", "options", "message"),
    [
        (
            pd.DataFrame({"a": [1], "b": [2], "c": [3]}),
            {},
            "expected 2 columns.*columns=.*indexes from 0",
        ),
        (pd.DataFrame({"a": [1, None], "b": [2, 3]}), {}, "row index 1, column 'a' is null"),
        (pd.DataFrame({"a": [1, "x"], "b": [2, 3]}), {}, "'a' has mixed types"),
        (pd.DataFrame({"a": ["1"], "b": [1]}), {}, "different types"),
        (EDGES, {"teleport": {9: 1}}, "id '9' of the teleport input is not in the graph"),
        (EDGES, {"damping": 2}, "damping"),
        (EDGES, {"dumping": 0.5}, "--dumping.*in Python: dumping="),
        (EDGES, {"top": 0}, "top must be at least 1"),
        (["missing-a", "missing-b"], {}, "missing-a"),
    ],
)
def test_bad_edges_are_refused_with_their_cause(edges, options, message):
    with pytest.raises(stagger.StaggerError, match=f"INVALID_INPUT.*{message}"):
        stagger.pagerank(edges, **options)


def test_kmeans_of_an_array_and_of_its_shards_is_lloyds_algorithm(tmp_path):
    centroids = POINTS[:4]
    for round_index in range(4):
        labels = ((POINTS[:, None].astype("f8") - centroids) ** 2).sum(axis=2).argmin(axis=1)
        if round_index < 3:
            centroids = np.array([POINTS[labels == i].mean(0, "f8") for i in range(4)], "f4")
    np.save(tmp_path / "z.npy", POINTS[:70])
    np.save(tmp_path / "a.npy", POINTS[70:])

    for points in [pd.DataFrame(POINTS), [tmp_path / "z.npy", tmp_path / "a.npy"]]:
        result = stagger.kmeans(points, 4, init=POINTS[:4], max_rounds=3, progress=False)

        assert np.array_equal(result.centroids, centroids)
        assert np.array_equal(result.labels, labels)


def test_kmeans_returns_the_ids_of_a_file(tmp_path):
    frame = pd.DataFrame({"url": list("abc"), "embedding": [[0.0, 1.0], [9.0, 1.0], [0.5, 1.0]]})
    frame.to_parquet(tmp_path / "pages.parquet")

    result = stagger.kmeans(tmp_path / "pages.parquet", 2, id_column="url", init=[[0, 1], [9, 1]])

    assert dict(zip(result.ids, result.labels, strict=True)) == {"a": 0, "b": 1, "c": 0}


@pytest.mark.parametrize("create_table", [pd.DataFrame, pl.DataFrame, pa.table])
def test_kmeans_of_a_vector_column_keeps_the_row_order(create_table):
    urls = [f"page-{index}" for index in range(len(POINTS))]
    table = create_table({"url": urls, "title": urls, "embedding": POINTS.tolist()})

    result = stagger.kmeans(table, 4, columns="embedding", id_column="url")

    distances = ((POINTS[:, None].astype("f8") - result.centroids) ** 2).sum(axis=2)
    assert np.array_equal(result.labels, distances.argmin(axis=1))
    assert result.ids.tolist() == urls


@pytest.mark.parametrize(
    ("data", "options", "message"),
    [
        ({"url": ["a"], "x": [1.0]}, {}, "'url' has type STRING"),
        ({"x": [1], "vector": [[1.0]]}, {}, "'x' does not look like a coordinate.*beside a list"),
        ({"vector": [[1.0], [2.0, 3.0]]}, {}, "length 2, but must be of length 1"),
        ({"vector": [[1.0], None]}, {}, "row index 1, column 'vector' is null"),
        ({"vector": [[1.0, None]]}, {}, "row index 0, column 'vector' is null"),
        ({"x": [1.0]}, {"id_column": "url"}, "one column 'url'"),
        ({"x": [1.0]}, {"id_column": "x"}, "no column of coordinates"),
    ],
)
def test_bad_points_are_refused_with_their_cause(data, options, message):
    with pytest.raises(stagger.StaggerError, match=f"INVALID_INPUT.*{message}"):
        stagger.kmeans(pd.DataFrame(data), 1, **options)


def test_top_is_refused_for_a_job_without_ranks(cluster, tmp_path):
    job_id = stagger.kmeans(POINTS, 2).job.id

    with pytest.raises(subprocess.CalledProcessError) as failure:
        cluster.run_command("job", "result", job_id, "--top=3", f"--output={tmp_path}/out")

    assert b"is no pagerank job" in failure.value.stdout


def test_launch_failure_has_the_log_as_its_message(tmp_path, monkeypatch):
    (tmp_path / "stagger").write_text("echo 'Stagger needs JDK 25' >&2; exit 2")
    monkeypatch.setattr("stagger.engine.find_launch_script", lambda: tmp_path / "stagger")

    with pytest.raises(stagger.StaggerError, match="needs JDK 25"):
        stagger.kmeans(POINTS, 2)


def test_input_and_attachment_come_from_s3(cluster, s3_filesystem, tmp_path):
    if s3_filesystem is None:
        pytest.skip("weed is not on the path")
    with s3_filesystem.open_output_stream("bucket/notebook/points.npy") as stream:
        np.save(stream, POINTS)
    with s3_filesystem.open_output_stream("bucket/notebook/init") as stream:
        stream.write(POINTS[:4].tobytes())
    points = "s3://bucket/notebook/points.npy"
    arguments = ["--algorithm=kmeans", "--parameter=k=4", f"--input={points}"]
    arguments += ["--attachment=init=s3://bucket/notebook/init", f"--output={tmp_path}/out"]

    cluster.run_command("submit", *arguments)

    expected = stagger.kmeans(points, 4, init=POINTS[:4]).centroids
    assert np.array_equal(np.load(tmp_path / "out/centroids.npy"), expected)
