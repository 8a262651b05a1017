apiVersion: v2
name: stagger
description: A cluster engine for PageRank, k-means and other iterative jobs
type: application
version: 0.2.0
