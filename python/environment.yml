# The packages and tools that bin/test-python installs.
dependencies:
  - python=3.12
  - botocore
  - mypy
  - numpy
  - pandas
  - pandas-stubs
  - pyarrow
  - pydantic
  - pytest
  - ruff
  - urllib3
