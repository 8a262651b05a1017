# The packages and tools that bin/test-python installs.
dependencies:
  - python=3.12
  - botocore
  - kubernetes-helm
  - mypy
  - numpy
  - pandas
  - pandas-stubs
  - pip
  - polars
  - pyarrow
  - pydantic
  - pytest
  - pytest-xdist
  - pyyaml
  - ruff
  - setuptools
  - urllib3
