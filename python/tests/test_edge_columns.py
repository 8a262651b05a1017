"""The id columns of edges in memory are found beside an index or a weight of any type."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from test_notebook import assert_ranks, name_edges, solve_ranks
from test_notebook_arguments import DAYS, use_cluster  # noqa: F401

import stagger

LINKS = pd.DataFrame(name_edges(range(5))).set_axis(["page", "link"], axis=1)
WEIGHTS = np.arange(1, 8)


@pytest.mark.parametrize(
    ("edges", "ids"),
    [
        (LINKS.rename_axis("edge_id"), range(5)),
        (pa.Table.from_pandas(LINKS.rename_axis("edge_id")), range(5)),
        (LINKS.set_index(pd.DatetimeIndex(DAYS[:1] * 7, name="time")), range(5)),
        (pd.DataFrame(name_edges(DAYS), pd.Index([1] * 7, name="batch"))[["dst", "src"]], DAYS),
    ],
)
def test_an_index_of_row_labels_is_ignored(edges, ids):
    assert_ranks(stagger.pagerank(edges), ids, solve_ranks())


@pytest.mark.parametrize(
    "edges",
    [
        LINKS.assign(clicks=WEIGHTS).set_index("page"),
        LINKS.rename_axis("sourceId"),
        LINKS.assign(clicks=WEIGHTS, views=WEIGHTS).groupby(["page", "link"]).sum(),
    ],
)
def test_an_index_that_may_hold_ids_needs_columns(edges):
    with pytest.raises(stagger.StaggerError, match=r"expected 2 columns.*columns="):
        stagger.pagerank(edges)


def test_numpy_integers_of_several_widths_stay_integers():
    ranks = stagger.pagerank([(np.int32(1), np.int64(2)), (np.int64(3), np.int32(2))])

    assert ranks["id"].tolist() == [2, 1, 3]


def test_the_columns_of_a_dict_may_be_dicts():
    assert_ranks(stagger.pagerank(LINKS.to_dict()), range(5), solve_ranks())


def test_the_columns_of_a_dict_need_equal_row_labels():
    with pytest.raises(stagger.StaggerError, match="row labels"):
        stagger.pagerank({"src": LINKS["page"], "dst": LINKS["link"].iloc[::-1]})


def test_pairs_may_be_numpy_dates():
    first, second = np.datetime64("2027-01-01"), np.datetime64("2027-01-02")

    ranks = stagger.pagerank([(first, second)])

    assert ranks["id"].tolist() == [second, first]


@pytest.mark.parametrize("name", ["child", "id", "node_idx", "page_index", "row"])
@pytest.mark.parametrize("convert", [pd.DataFrame, pa.Table.from_pandas])
def test_a_unique_index_of_sources_needs_columns(name, convert):
    tree = pd.DataFrame({name: [1, 2, 3], "parent": [0, 0, 1], "depth": [1, 1, 2]})

    with pytest.raises(stagger.StaggerError, match="columns="):
        stagger.pagerank(convert(tree.set_index(name)))


def test_vertices_with_text_in_an_unnamed_index_are_refused():
    pages = pd.DataFrame({"title": ["Home", "Shop"]}, index=["a.org", "d.org"])

    with pytest.raises(stagger.StaggerError, match="may be in the unnamed index"):
        stagger.pagerank([("a.org", "b.org")], vertices=pages)


def test_vertices_may_keep_the_row_numbers_of_a_selection():
    pages = pd.DataFrame({"url": ["c.org", "d.org"]}, index=[7, 3])

    ranks = stagger.pagerank([("a.org", "b.org")], vertices=pages)

    assert sorted(ranks["id"]) == ["a.org", "b.org", "c.org", "d.org"]


@pytest.mark.parametrize(
    ("teleport", "message"),
    [
        (["13", "25"], "must map ids to numbers"),
        ([("1", 1), ("2", 1), ("1", 2)], "2 rows for id 1"),
    ],
)
def test_teleport_needs_one_number_for_each_id(teleport, message):
    with pytest.raises(stagger.StaggerError, match=message):
        stagger.pagerank([("1", "2"), ("2", "13"), ("13", "25")], teleport=teleport)


def test_one_id_column_may_have_fractions_beside_integer_weights():
    edges = pd.DataFrame({"src": [0.5, 0.5], "dst": [1, 2], "weight": [1, 3]})

    assert stagger.pagerank(edges, weighted=True)["id"].tolist() == [2, 1, 0.5]


def test_a_fraction_may_be_a_vertex_of_weighted_integer_edges():
    edges = pd.DataFrame(name_edges(range(5))).assign(weight=WEIGHTS)

    ranks = stagger.pagerank(edges, weighted=True, vertices=[0.5])

    assert_ranks(ranks, [*range(5), 0.5], solve_ranks(6, WEIGHTS))


def test_a_column_may_be_selected_twice():
    ranks = stagger.pagerank(LINKS, columns=["page", "link", "link"], weighted=True)

    assert_ranks(ranks, range(5), solve_ranks(5, LINKS["link"].to_numpy()))


@pytest.mark.parametrize(
    ("sources", "targets", "expected_ids"),
    [([1, 2], ["2|3", "3"], [3, 2, 1]), (["1", "02"], ["02|2", "2"], ["2", "02", "1"])],
)
def test_joined_targets_get_the_type_of_the_sources(sources, targets, expected_ids):
    edges = pd.DataFrame({"src": sources, "dst": targets})

    assert stagger.pagerank(edges, target_separator="pipe")["id"].tolist() == expected_ids


def test_names_of_values_need_columns():
    edges = LINKS.set_axis(["user", "score"], axis=1)

    with pytest.raises(stagger.StaggerError, match=r"named like a value.*columns="):
        stagger.pagerank(edges)
    assert_ranks(stagger.pagerank(edges, columns=["user", "score"]), range(5), solve_ranks())
