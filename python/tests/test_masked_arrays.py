"""A masked value is a missing one, and never its fill value."""

import numpy as np
import pytest
from test_notebook_arguments import use_cluster  # noqa: F401

import stagger

POINTS = np.ma.masked_equal([[0, 0, 1], [0, 1, -9999], [9, 9, 1]], -9999)


@pytest.mark.parametrize("columns", [None, [1, 2]])
def test_a_masked_coordinate_is_refused(columns):
    with pytest.raises(stagger.StaggerError, match="masked"):
        stagger.kmeans(POINTS, 2, columns=columns)


def test_a_masked_column_may_be_left_out():
    labels = stagger.kmeans(POINTS, 2, columns=[0, 1]).labels

    assert labels[0] == labels[1] != labels[2]


def test_a_masked_centroid_is_refused():
    with pytest.raises(stagger.StaggerError, match="masked"):
        stagger.define_assign("points.npy", centroids=POINTS)


def test_a_list_of_masked_rows_is_refused():
    with pytest.raises(stagger.StaggerError, match="masked"):
        stagger.kmeans(list(POINTS), 2)
