"""A table in memory selects the same columns, and gives the same result, as its Parquet file."""

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import stagger

LIBRARIES = ["pandas", "polars", "arrow"]
ROW_COUNT = 60
EDGE_NAMES = [("src", "dst"), ("from_url", "to_url"), ("source", "target"), ("page", "link")]
ID_TYPES = {
    "int32": lambda values: values.astype("int32"),
    "uint64": lambda values: values.astype("uint64") + np.uint64(2**63),
    "float": lambda values: values.astype("float64"),
    "string": lambda values: [f"page-{value}" for value in values],
    "category": lambda values: pd.Categorical([f"page-{value}" for value in values]),
}


@pytest.fixture(autouse=True)
def use_cluster(cluster, monkeypatch):
    monkeypatch.setenv("STAGGER_CLUSTER", str(cluster.directory))
    monkeypatch.setenv("STAGGER_SKIP_CDS", "1")


def choose_item(random, items):
    return items[random.integers(len(items))]


def create_table(library, frame, file):
    """Return `frame` in `library`, which has written it to `file`."""
    if library == "pandas":
        frame.to_parquet(file)
        return frame
    table = pa.Table.from_pandas(frame)
    if library == "arrow":
        pq.write_table(table, file)
        return table
    table = pl.from_arrow(table)
    table.write_parquet(file)
    return table


def shuffle_frame(random, frame):
    """Permute the columns, and in half of the cases the rows, which pandas stores as an index."""
    frame = frame[random.permutation(frame.columns)]
    return frame.sample(frac=1, random_state=random) if random.random() < 0.5 else frame


def call_job(function, source, **keywords):
    """Return None if the input is refused."""
    try:
        return function(source, progress=False, **keywords)
    except stagger.StaggerError as error:
        assert error.code == "INVALID_INPUT"
        return None


@pytest.mark.parametrize("seed", range(12))
def test_edges_in_memory_are_read_like_their_file(seed, tmp_path):
    random = np.random.default_rng(seed)
    convert_ids = ID_TYPES[list(ID_TYPES)[seed % len(ID_TYPES)]]
    source, target = choose_item(random, EDGE_NAMES)
    frame = pd.DataFrame(
        {
            source: convert_ids(random.integers(0, 15, ROW_COUNT)),
            target: convert_ids(random.integers(0, 20, ROW_COUNT) ** 2 // 20),
        }
    )
    keywords = {"weighted": random.random() < 0.5, "tolerance": 1e-9}
    if keywords["weighted"]:
        frame[choose_item(random, ["weight", "clicks"])] = random.integers(1, 9, ROW_COUNT)
    if random.random() < 0.25:
        keywords["columns"] = list(frame.columns)
        frame["note"] = "text"
    frame = shuffle_frame(random, frame)
    if random.random() < 0.25:
        frame = frame.set_index(choose_item(random, [source, target]))
    table = create_table(LIBRARIES[seed % 3], frame, tmp_path / "edges.parquet")

    actual = call_job(stagger.pagerank, table, **keywords)

    expected = call_job(stagger.pagerank, tmp_path / "edges.parquet", **keywords)
    assert (actual is None) == (expected is None)
    if expected is not None:
        rows = pa.table(actual).to_pydict()
        assert dict(zip(rows["id"], rows["rank"], strict=True)) == pytest.approx(
            dict(zip(expected["id"].tolist(), expected["rank"], strict=True)), abs=2e-9
        )


@pytest.mark.parametrize("seed", range(9))
def test_points_in_memory_are_read_like_their_file(seed, tmp_path):
    random = np.random.default_rng(seed)
    points = random.normal(size=(ROW_COUNT, 4)).astype(choose_item(random, ["f4", "f8"]))
    is_vector = random.random() < 0.3
    frame = pd.DataFrame(
        {"vector": list(points)} if is_vector else dict(zip("wxyz", points.T, strict=True))
    )
    keywords = {"k": 3, "max_rounds": 2}
    if random.random() < 0.3:
        keywords["columns"] = random.permutation(frame.columns).tolist()
    init = frame.head(3)[random.permutation(frame.columns)]
    init.to_parquet(tmp_path / "init.parquet")
    if random.random() < 0.6:
        frame["id"] = random.permutation(ROW_COUNT) * 37
        keywords["id_column"] = choose_item(random, ["id", None])
    frame = shuffle_frame(random, frame)
    table = create_table(LIBRARIES[seed % 3], frame, tmp_path / "points.parquet")

    actual = call_job(stagger.kmeans, table, init=init, **keywords)

    file, init_file = tmp_path / "points.parquet", tmp_path / "init.parquet"
    expected = call_job(stagger.kmeans, file, warm_start=init_file, **keywords)
    assert (actual is None) == (expected is None)
    if expected is not None:
        assert np.array_equal(actual.centroids, expected.centroids)
        labels = [pd.Series(result.labels, result.ids).to_dict() for result in (actual, expected)]
        assert labels[0] == labels[1]
