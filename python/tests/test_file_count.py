import pytest

import stagger


@pytest.fixture
def shards(tmp_path):
    directory = tmp_path / "edges"
    directory.mkdir()
    (directory / "a.csv").write_text("1,2\n2,1\n")
    (directory / "b.csv").write_text("2,3\n3,1\n")
    return directory


@pytest.mark.parametrize("file_count", [1, 3, 0, "all"])
def test_wrong_file_count_is_refused(client, shards, tmp_path, file_count):
    request = stagger.define_pagerank(stagger.Input(shards, file_count=file_count))
    with pytest.raises(stagger.StaggerError, match=r"INVALID_INPUT.*file-count"):
        client.submit_job(request, key=tmp_path.name)


def test_file_count_accepts_a_known_loss(client, shards, tmp_path):
    (shards / "_MANIFEST").write_text("a.csv\nb.csv\nlost.csv\n")
    with pytest.raises(stagger.StaggerError, match=r"lost\.csv"):
        client.submit_job(stagger.define_pagerank(shards))

    request = stagger.define_pagerank(stagger.Input(shards, file_count=2))
    output = client.run_job(request, tmp_path / "output", key="known-loss")

    assert sorted(output.read_table("ranks").id) == [1, 2, 3]
    assert client.run_job(request, output, key="known-loss").job.id == output.job.id


@pytest.mark.parametrize("file_count", [2, "any"])
def test_added_file_count_keeps_the_job_of_a_key(client, shards, tmp_path, file_count):
    first = client.run_job(stagger.define_pagerank(shards), tmp_path / "output", key=tmp_path.name)
    request = stagger.define_pagerank(stagger.Input(shards, file_count=file_count))

    assert client.run_job(request, first, key=tmp_path.name).job.id == first.job.id


@pytest.mark.parametrize(
    ("first_count", "second_count"), [(2, 3), (2, None), (2, "any"), ("any", None), (None, 3)]
)
def test_other_file_count_is_a_conflict(client, shards, tmp_path, first_count, second_count):
    def run_job(file_count):
        request = stagger.define_pagerank(stagger.Input(shards, file_count=file_count))
        client.run_job(request, tmp_path / "output", key=str(tmp_path))

    run_job(first_count)

    with pytest.raises(stagger.StaggerError, match="CONFLICT"):
        run_job(second_count)


def test_removed_option_names_file_count():
    with pytest.raises(stagger.StaggerError, match=r"INVALID_INPUT.*pass file_count"):
        stagger.Input("edges", options={"accept-lost-shards": "host-3"})
