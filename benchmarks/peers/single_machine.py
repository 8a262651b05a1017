"""Runs one single-machine peer, and prints the seconds from reading the files to the answer.

Usage: single_machine.py networkit EDGE_DIRECTORY
       single_machine.py scikit-learn POINT_DIRECTORY INITIAL_CENTROIDS MAX_ROUNDS
"""

import os
import sys
import time
from multiprocessing.pool import ThreadPool
from pathlib import Path

import networkit
import numpy
import pandas
from sklearn.cluster import KMeans

CORE_COUNT = len(os.sched_getaffinity(0))


def read_parts(directory, read_file):
    with ThreadPool(CORE_COUNT) as pool:
        return numpy.vstack(pool.map(read_file, sorted(Path(directory).glob("part-*"))))


def read_edge_file(path):
    return pandas.read_table(path, names=["source", "target"], dtype="uint64").values


def run_networkit(directory):
    networkit.setNumberOfThreads(CORE_COUNT)
    sources, targets = numpy.ascontiguousarray(read_parts(directory, read_edge_file).T)
    vertex_count = 1 + int(max(sources.max(), targets.max()))
    graph = networkit.GraphFromCoo((sources, targets), n=vertex_count, directed=True)
    centrality = networkit.centrality
    ranks = centrality.PageRank(
        graph, tol=1e-6, distributeSinks=centrality.SinkHandling.DistributeSinks
    )
    ranks.norm = centrality.Norm.L1_NORM
    return f"{ranks.run().numberOfIterations()} rounds"


def run_scikit_learn(directory, initial_centroid_file, max_rounds):
    centroids = numpy.load(initial_centroid_file)
    model = KMeans(len(centroids), init=centroids, max_iter=int(max_rounds), tol=0, copy_x=False)
    model.fit(read_parts(directory, numpy.load))
    return f"{model.n_iter_} rounds, inertia {model.inertia_}"


if __name__ == "__main__":
    run_peer = {"networkit": run_networkit, "scikit-learn": run_scikit_learn}[sys.argv[1]]
    start_time = time.monotonic()
    summary = run_peer(*sys.argv[2:])
    print(time.monotonic() - start_time, summary)
