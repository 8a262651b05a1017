"""No conversion of data in memory changes the value of an id."""

import datetime
import decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import stagger
from stagger.tables import convert_column, convert_table, open_table
from stagger.vertex_ids import IdCodec, IdTable

LARGE_ID = 2**60 + 1
TIMESTAMP = pd.Timestamp("2027-01-01 00:00:00.000000001")


def convert_first_column(data):
    return convert_table(open_table(data, "edges"), "edges")[0].to_pylist()


@pytest.mark.parametrize("missing", [None, np.nan, pd.NA])
@pytest.mark.parametrize("value", [7, LARGE_ID, np.int64(LARGE_ID), 2**63 + 1, TIMESTAMP])
def test_a_missing_id_does_not_change_the_other_ids(value, missing):
    for data in [[(value, 1), (missing, 2)], {"src": [value, missing], "dst": [1, 2]}]:
        ids = convert_first_column(data)

        assert ids == [value, None]
        assert not isinstance(ids[0], float)


def test_a_masked_id_does_not_change_the_other_ids():
    edges = np.ma.masked_equal([[LARGE_ID, 1], [0, 2]], 0)

    assert convert_first_column(edges) == [LARGE_ID, None]


def test_a_missing_id_in_an_index_does_not_change_the_other_ids():
    index = pd.MultiIndex([[LARGE_ID], [1, 2]], [[0, -1], [0, 1]], names=["src", "dst"])

    assert convert_first_column(pd.DataFrame(index=index)) == [LARGE_ID, None]


@pytest.mark.parametrize("value", [TIMESTAMP, TIMESTAMP.tz_localize("CET"), pd.Timedelta(1)])
def test_a_list_keeps_nanoseconds(value):
    assert convert_column([value], "vertices").to_pylist() == [value]


@pytest.mark.parametrize(
    "ids",
    [
        [LARGE_ID, 0.5],
        [np.int64(LARGE_ID), np.uint64(2**63 + 1)],
        [np.int64(LARGE_ID), np.float64(1)],
        [0.1, np.float32(0.5)],
        [datetime.date(2027, 1, 1), datetime.datetime(2027, 1, 1, 12)],
        [
            datetime.datetime(2027, 1, 1),
            datetime.datetime(2027, 1, 1, tzinfo=datetime.timezone.utc),
        ],
        ["a", b"a"],
    ],
)
def test_mixed_ids_are_kept_or_refused(ids):
    try:
        converted_ids = convert_first_column([(value, 1) for value in ids])
    except stagger.StaggerError as error:
        assert "mixed types" in error.message
    else:
        assert converted_ids == [getattr(value, "item", lambda v=value: v)() for value in ids]


def test_decimal_ids_are_not_rounded_to_the_floats_of_another_column():
    edges = pa.table({"src": [decimal.Decimal(LARGE_ID)], "dst": [0.5]})

    with pytest.raises(stagger.StaggerError, match="different types"):
        IdCodec({"input": IdTable(edges, edges.column_names)})
