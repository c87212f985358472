"""The Python client and boto3 behind the same methods."""

import re
from typing import Any

import boto3
import botocore.config
import botocore.exceptions
import numpy
from values import Bytes

import stripecache

S3_LOST_FILE_SIZE = 1024
OUTCOMES_BY_ERROR: dict[type[Exception], str] = {
    stripecache.AuthenticationError: "denied",
    stripecache.OutcomeUnknownError: "unknown",
    stripecache.RefusedError: "refused",
}


class CallError(Exception):
    """Any outcome other than "ok"."""

    def __init__(self, outcome: str, detail: str) -> None:
        self.outcome, self.detail = outcome, detail


def classify_error(error: Exception) -> CallError:
    if isinstance(error, CallError):
        return error
    if isinstance(error, botocore.exceptions.ClientError):
        status = error.response["ResponseMetadata"]["HTTPStatusCode"]
        if status in (404, 410):
            reason = re.search(r"\((evicted|expired|lost)\)", error.response["Error"]["Message"])
            return CallError("miss", reason[1] if reason else "")
        outcome = {403: "denied", 500: "unknown", 503: "refused"}.get(status, "error")
    else:
        outcome = OUTCOMES_BY_ERROR.get(type(error), "error")
    return CallError(outcome, repr(error))


class PythonInterface:
    """Keys with "/array/" have NumPy arrays, whose results can map the host cache."""

    name = "python"

    def __init__(self, address: str, token_file: str) -> None:
        self.client = stripecache.Client(address, token_file=token_file, tls="required")
        self.miss_counts: dict[str, int] = {}

    def set_value(self, key: str, data: Bytes, ttl: float | None) -> None:
        if "/array/" in key:
            self.client.set_object(key, data, ttl=ttl)
        else:
            self.client.set(key, data.data, ttl=ttl)

    def delete_value(self, key: str) -> None:
        self.client.delete(key)

    def get_value(self, key: str) -> Bytes:
        value = self.client.get_object(key) if "/array/" in key else self.client.get(key)
        return numpy.frombuffer(self._require_hit(value), numpy.uint8)

    def get_range(self, key: str, offset: int, length: int) -> Bytes:
        value = self.client.get_range(key, offset, length)
        return numpy.frombuffer(self._require_hit(value), numpy.uint8)

    def get_size(self, key: str) -> int:
        return int(self._require_hit(self.client.stat(key)).size)

    def list_sizes(self, prefix: str) -> dict[str, int]:
        sizes: dict[str, int] = {}
        start_after: str | None = ""
        while start_after is not None:
            page = self.client.list_page(prefix, limit=25, start_after=start_after)
            sizes |= {entry.key: entry.size for entry in page.objects}
            start_after = page.next_start_after
        return sizes

    def _require_hit(self, result: Any) -> Any:
        if result is not None:
            return result
        previous_counts = self.miss_counts
        self.miss_counts = self.client.get_statistics().misses_by_reason
        reasons = [r for r, count in self.miss_counts.items() if count > previous_counts.get(r, 0)]
        raise CallError("miss", "".join(reasons))


class S3Interface:
    name = "s3"

    def __init__(self, url: str, keys: list[str], ca_file: str) -> None:
        config = botocore.config.Config(
            retries={"total_max_attempts": 1}, s3={"addressing_style": "path"}, proxies={}
        )
        session = boto3.Session(*keys, region_name="us-east-1")
        self.client = session.client("s3", endpoint_url=url, config=config, verify=ca_file)

    def set_value(self, key: str, data: Bytes, ttl: float | None) -> None:
        assert ttl is None, "S3 has no time to live"
        self.client.put_object(**_split_key(key), Body=data.tobytes())

    def delete_value(self, key: str) -> None:
        self.client.delete_object(**_split_key(key))

    def get_value(self, key: str) -> Bytes:
        body = self.client.get_object(**_split_key(key))["Body"]
        return numpy.frombuffer(body.read(), numpy.uint8)

    def get_range(self, key: str, offset: int, length: int) -> Bytes:
        try:
            byte_range = f"bytes={offset}-{offset + length - 1}"
            body = self.client.get_object(**_split_key(key), Range=byte_range)["Body"]
        except botocore.exceptions.ClientError as error:
            if error.response["Error"]["Code"] != "InvalidRange":
                raise
            return numpy.empty(0, numpy.uint8)
        return numpy.frombuffer(body.read(), numpy.uint8)

    def get_size(self, key: str) -> int:
        response = self.client.head_object(**_split_key(key))
        if response["ETag"] == '"lost"':
            raise CallError("miss", "")
        return int(response["ContentLength"])

    def list_sizes(self, prefix: str) -> dict[str, int]:
        bucket, _, rest = prefix.partition("/")
        paginator = self.client.get_paginator("list_objects_v2")
        return {
            f"{bucket}/{entry['Key']}": entry["Size"]
            for page in paginator.paginate(Bucket=bucket, Prefix=rest, MaxKeys=25)
            for entry in page.get("Contents", [])
            if entry["Size"] != S3_LOST_FILE_SIZE
        }


def _split_key(key: str) -> dict[str, str]:
    bucket, _, rest = key.partition("/")
    return {"Bucket": bucket, "Key": rest}
