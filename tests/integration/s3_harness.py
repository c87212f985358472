"""Clients of an S3 endpoint on this machine, which use no settings or credentials of the user."""

import contextlib
import http.client
import os
import re

import pytest

from harness import run_stripecache

MIB = 2**20
DUMMY_KEYS = ("local-access-key", "local-secret-key")
CLIENT_ENVIRONMENT = {
    "AWS_CONFIG_FILE": os.devnull,
    "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
    "AWS_EC2_METADATA_DISABLED": "true",
    "AWS_REGION": "us-east-1",
    "NO_PROXY": "*",
    "no_proxy": "*",
}
for name in [name for name in os.environ if name.startswith("AWS_")]:
    del os.environ[name]
os.environ.update(CLIENT_ENVIRONMENT)


def create_s3_client(address, keys=DUMMY_KEYS, scheme="http", verify=None, **settings):
    import boto3  # Only the tests of the S3 gateway require it.
    import botocore.config

    defaults = {"retries": {"total_max_attempts": 1}, "read_timeout": 120}
    config = botocore.config.Config(**defaults | {"signature_version": "s3v4"} | settings)
    session = boto3.Session(*keys, region_name="us-east-1")
    return session.client("s3", endpoint_url=f"{scheme}://{address}", config=config, verify=verify)


def read_s3_keys(token_file):
    output = run_stripecache("token", "s3-keys", "--token-file", token_file).stdout.decode()
    return tuple(re.findall(r"^export AWS_\w+=(\w+)$", output, re.MULTILINE))


def read_object(client, bucket, key, **options):
    return client.get_object(Bucket=bucket, Key=key, **options)["Body"].read()


def list_names(client, bucket, operation="list_objects_v2", **options):
    """Returns the keys and the common prefixes of all pages, sorted within each."""
    names = []
    for page in client.get_paginator(operation).paginate(Bucket=bucket, **options):
        keys = [entry["Key"] for entry in page.get("Contents", [])]
        names += sorted(keys + [entry["Prefix"] for entry in page.get("CommonPrefixes", [])])
    return names


@contextlib.contextmanager
def expect_s3_error(code, message=""):
    import botocore.exceptions

    with pytest.raises(botocore.exceptions.ClientError) as raised:
        yield
    error = raised.value.response["Error"]
    assert error["Code"] == code, error
    assert message in error["Message"]


def send_request(address, method, target, body=None, headers=None):
    """Returns the status, the headers and the body. `target` may be a URL of `address`."""
    with contextlib.closing(http.client.HTTPConnection(address, timeout=120)) as connection:
        connection.request(method, target.removeprefix(f"http://{address}"), body, headers or {})
        response = connection.getresponse()
        return response.status, response.headers, response.read()
