"""Reads and lists S3 objects. Only a complete response proves that an object is absent or empty.

http.client takes a disconnect for the end of the header, and botocore converts the missing body to
an empty result. So a success without its required fields is retried like a lost connection.
"""

import time
from collections.abc import Callable, Iterator
from functools import partial
from http import HTTPStatus
from typing import Any, TypeVar

from botocore import exceptions
from botocore.parsers import ResponseParserError

from stagger.locations import S3_SCHEME
from stagger.s3_settings import get_client

# The delays sum to 51 s.
RETRY_DELAYS_SECONDS = tuple(0.05 * 2**exponent for exponent in range(10))
TRANSIENT_ERRORS = (
    exceptions.ConnectionError,
    exceptions.HTTPClientError,
    exceptions.IncompleteReadError,
    ResponseParserError,
    # An incomplete response, or a truncated date or number in its header.
    ValueError,
)

Result = TypeVar("Result")


def read_object(location: str) -> tuple[bytes, object]:
    """Return the content and the modification time, or raise FileNotFoundError."""
    bucket, key = _split_location(location)

    def send_request(client: Any) -> tuple[bytes, object]:
        response = client.get_object(Bucket=bucket, Key=key)
        content = response["Body"].read()
        is_chunked = "transfer-encoding" in response["ResponseMetadata"]["HTTPHeaders"]
        if not response.get("ETag") or not ("ContentLength" in response or is_chunked):
            raise ValueError("the response has no entity tag or no length")
        return content, response.get("LastModified")

    return _retry_request(location, send_request)


def has_object(location: str) -> bool:
    bucket, key = _split_location(location)
    if not key:
        return False
    try:
        response = _retry_request(location, lambda s3: s3.head_object(Bucket=bucket, Key=key))
    except FileNotFoundError:
        return False
    if response.get("ETag"):
        return True
    # The header is truncated, or the server has answered for a directory.
    page = next(_list_pages(location, {"Bucket": bucket, "Prefix": key, "MaxKeys": 1}))
    return any(entry["Key"] == key for entry in page.get("Contents", ()))


def list_children(directory: str) -> Iterator[tuple[str, int | None]]:
    """Yield the name and size of each object in `directory`. A prefix has the size None."""
    bucket, key = _split_location(directory)
    prefix = f"{key.removesuffix('/')}/" if key else ""
    for page in _list_pages(directory, {"Bucket": bucket, "Prefix": prefix, "Delimiter": "/"}):
        children = [(entry["Key"], entry["Size"]) for entry in page.get("Contents", ())]
        children += [(entry["Prefix"], None) for entry in page.get("CommonPrefixes", ())]
        for child, size in children:
            if name := child.removeprefix(prefix).removesuffix("/"):
                yield name, size


def _list_pages(location: str, parameters: dict[str, Any]) -> Iterator[dict[str, Any]]:
    while True:
        page = _retry_request(location, partial(_request_page, parameters))
        yield page
        if not page["IsTruncated"]:
            return
        parameters = parameters | {"ContinuationToken": page["NextContinuationToken"]}


def _request_page(parameters: dict[str, Any], client: Any) -> dict[str, Any]:
    page: dict[str, Any] = client.list_objects_v2(**parameters)
    if "IsTruncated" not in page or (page["IsTruncated"] and "NextContinuationToken" not in page):
        raise ValueError("the listing has no IsTruncated, or no NextContinuationToken")
    return page


def _retry_request(location: str, send_request: Callable[[Any], Result]) -> Result:
    """Raises FileNotFoundError for the status 404, and OSError for any other failure."""
    delays = iter(RETRY_DELAYS_SECONDS)
    while True:
        try:
            return send_request(get_client())
        except (exceptions.BotoCoreError, exceptions.ClientError, *TRANSIENT_ERRORS) as error:
            is_transient = isinstance(error, TRANSIENT_ERRORS)
            if isinstance(error, exceptions.ClientError):
                status = error.response["ResponseMetadata"]["HTTPStatusCode"]
                if status == HTTPStatus.NOT_FOUND:
                    raise FileNotFoundError(f"{location}: {error}") from error
                is_transient = status >= 500 or status == HTTPStatus.TOO_MANY_REQUESTS
            if not is_transient or (delay := next(delays, None)) is None:
                raise OSError(f"{location}: {error}") from error
            time.sleep(delay)


def _split_location(location: str) -> tuple[str, str]:
    bucket, _, key = location.removeprefix(S3_SCHEME).partition("/")
    return bucket, key
