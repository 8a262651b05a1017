"""Ids that are not UTF-8, or too long for the defaults of Arrow."""

import pyarrow as pa
import pyarrow.parquet as pq

import stagger
from stagger import tables
from stagger.notebook import _read_sorted_ranks


def test_one_binary_part_is_read_with_the_others(client, tmp_path):
    (tmp_path / "edges.csv").write_text("src,dst\na,b\n")
    output = client.run_job(stagger.define_pagerank(tmp_path / "edges.csv"), tmp_path / "out")
    part = pq.read_table(next((tmp_path / "out/ranks").glob("part-*")))
    schema = part.schema.set(0, part.schema.field("id").with_type(pa.binary()))
    part = pa.table({"id": [b"caf\xe9"], "value": [1.0]}, schema)
    pq.write_table(part, tmp_path / "out/ranks/part-99999.parquet")

    for ids in ("auto", "string"):
        assert sorted(output.read_table("ranks", ids=ids)["id"]) == ["a", "b", "caf\udce9"]
    for top in (None, 2):
        ranks = _read_sorted_ranks(tmp_path / "out/ranks", top)
        assert ranks["id"][:2].to_pylist() == [b"caf\xe9", b"b"]


def test_ranks_are_sorted_with_64_bit_offsets(tmp_path):
    pq.write_table(pa.table({"id": ["a"], "value": [1.0]}), tmp_path / "part-00000.parquet")

    assert _read_sorted_ranks(tmp_path, None)["id"].type == pa.large_string()


def test_a_dictionary_is_decoded_with_64_bit_offsets():
    column = tables.decode_dictionary(
        pa.chunked_array([pa.array(["b", "a", "b"]).dictionary_encode()])
    )

    assert (column.type, column.to_pylist()) == (pa.large_string(), ["b", "a", "b"])


def test_a_tsv_row_may_have_2_mib(client, tmp_path):
    ids = ['"' * (1 << 20), "b"]
    pq.write_table(pa.table({"src": ids[:1], "dst": ids[1:]}), tmp_path / "edges.parquet")
    request = stagger.define_pagerank(tmp_path / "edges.parquet")

    output = client.run_job(request, tmp_path / "out", output_format="tsv", top=2)

    assert set(output.read_table("ranks")["id"]) == set(output.read_top()["id"]) == set(ids)
