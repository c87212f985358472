"""Seeded random requests get the same answers from the S3 gateway and from MinIO.

The requests avoid the differences that docs/s3.md lists.
"""

import base64
import hashlib
import os
import random
import shutil
import subprocess

import pytest

from harness import fetch_http, is_listening, wait_until
from s3_harness import DUMMY_KEYS, MIB, create_s3_client

pytestmark = pytest.mark.skipif(not shutil.which("minio"), reason="requires MinIO")

REQUEST_COUNT = int(os.environ.get("STRIPECACHE_TEST_S3_REQUESTS", 500))
# MinIO cannot list an object whose name is that of a directory.
DIRECTORIES = ["", "a/", "a/b/", "a-b/", "day=1/", "ü +%/"]
KEYS = [directory + name for directory in DIRECTORIES for name in ["0", "1.csv", "x&<y>", "z z"]]
COMPARED_FIELDS = [
    *("ContentLength", "ContentRange", "ContentType", "CacheControl", "Metadata"),
    *("KeyCount", "Delimiter", "StartAfter", "CommonPrefixes"),
]


class Endpoint:
    """Translates the entity tags, which differ between the servers."""

    def __init__(self, address, bucket):
        self.s3 = create_s3_client(address)
        self.bucket = bucket
        self.s3.create_bucket(Bucket=bucket)
        self.entity_tags = {}

    def call_operation(self, name, **arguments):
        try:
            return getattr(self.s3, name)(Bucket=self.bucket, **arguments)
        except self.s3.exceptions.ClientError as error:
            return error.response

    def run_request(self, name, arguments):
        """Returns the comparable parts of the answer."""
        source = arguments.get("CopySource", {}).get("Key", arguments.get("Key"))
        tag = self.entity_tags.get(source, '"absent"')
        arguments = {x: tag if y == "CURRENT" else y for x, y in arguments.items()}
        if name == "upload":
            response = self.upload_parts(**arguments)
        elif name.startswith("list"):
            return self.list_pages(name, arguments)
        else:
            response = self.call_operation(name, **arguments)
        if new_tag := response.get("CopyObjectResult", response).get("ETag"):
            assert name not in ("get_object", "head_object") or new_tag == tag
            self.entity_tags[arguments["Key"]] = new_tag
        return self.describe_response(response)

    def upload_parts(self, values, named_numbers, **upload):
        upload["UploadId"] = self.call_operation("create_multipart_upload", **upload)["UploadId"]
        tags = {
            x: self.call_operation("upload_part", **upload, PartNumber=x, Body=y)["ETag"]
            for x, y in values.items()
        }
        parts = [{"PartNumber": x, "ETag": tags.get(x, '"absent"')} for x in named_numbers]
        return self.call_operation(
            "complete_multipart_upload", **upload, MultipartUpload={"Parts": parts}
        )

    def list_pages(self, name, arguments):
        pages = self.s3.get_paginator(name).paginate(Bucket=self.bucket, **arguments)
        # MinIO can end with an empty page.
        pages = [page for page in pages if "Contents" in page or "CommonPrefixes" in page]
        return {"status": 200, "pages": list(map(self.describe_response, pages))}

    def describe_response(self, response):
        if response.get("ContentRange") == "bytes 0--1/0":  # MinIO's suffix of an empty object.
            response = {
                "ResponseMetadata": {"HTTPStatusCode": 416},
                "Error": {"Code": "InvalidRange"},
            }
        answer = {name: response[name] for name in COMPARED_FIELDS if response.get(name)}
        answer["status"] = response["ResponseMetadata"]["HTTPStatusCode"]
        answer["error"] = response.get("Error", {}).get("Code")
        answer["body"] = "Body" in response and hashlib.md5(response["Body"].read()).hexdigest()
        answer["deleted"] = sorted(entry["Key"] for entry in response.get("Deleted", []))
        answer["objects"] = [
            (x["Key"], x["Size"], x["ETag"] == self.entity_tags[x["Key"]])
            for x in response.get("Contents", [])
        ]
        return answer


def generate_request(generator, bucket):
    def select_some(probability=0.25, **options):
        return {
            x: generator.choice(y) for x, y in options.items() if generator.random() < probability
        }

    def generate_value():
        return generator.randbytes(generator.choice([0, 1, 100, 300_000]))

    key = generator.choice(KEYS)
    tags, dates = ["CURRENT", '"other"'], ["2001-01-01", "2100-01-01"]
    conditions = (
        select_some(IfMatch=tags)
        or select_some(IfNoneMatch=tags)
        or select_some(IfModifiedSince=dates)
        or select_some(IfUnmodifiedSince=dates)
    )
    first, last = (generator.choice([0, 1, 99, 100, 70_000, 10**7]) for _ in range(2))
    ranges = [f"bytes={first}-{last}", f"bytes={first}-", f"bytes=-{last + 1}"]
    metadata = select_some(
        ContentType=["text/csv"], CacheControl=["no-cache"], Metadata=[{"a": "b c"}]
    )
    listing = select_some(
        0.5, Prefix=[key[: generator.randrange(5)]], Delimiter=["/"], MaxKeys=[1, 3, 1000]
    )
    wrong_digest = base64.b64encode(bytes(16)).decode()
    start = [
        x
        for x in KEYS
        if x.startswith(listing.get("Prefix", "")) and not ("Delimiter" in listing and "/" in x)
    ] or [""]
    requests = {
        "put_object": lambda: (
            {"Key": key, "Body": generate_value()}
            | metadata
            | select_some(
                0.1, ContentMD5=[wrong_digest], ChecksumAlgorithm=["CRC32", "SHA1", "SHA256"]
            )
        ),
        "get_object": lambda: {"Key": key} | (select_some(0.5, Range=ranges) or conditions),
        "head_object": lambda: {"Key": key} | conditions,
        "copy_object": lambda: (
            {"Key": generator.choice(KEYS), "CopySource": {"Bucket": bucket, "Key": key}}
            | {f"CopySource{name}": value for name, value in conditions.items()}
            | select_some(MetadataDirective=["REPLACE"])
            | metadata
        ),
        "delete_object": lambda: {"Key": key},
        "delete_objects": lambda: {
            "Delete": {"Objects": [{"Key": x} for x in generator.sample(KEYS, 2)]}
        },
        "list_objects": lambda: listing | select_some(Marker=start),
        "list_objects_v2": lambda: listing | select_some(StartAfter=start),
        "upload": lambda: {
            "Key": key,
            "values": {1: generator.randbytes(generator.choice([9, 5 * MIB])), 3: generate_value()},
            "named_numbers": generator.choice([[1, 3], [1], [3], [3, 1], [2]]),
        },
    }
    name = generator.choices(list(requests), [6, 10, 3, 3, 1, 1, 2, 2, 1])[0]
    return name, requests[name]()


@pytest.fixture
def minio_address(tmp_path, reserve_address, exit_stack):
    address = reserve_address()
    environment = {"MINIO_ROOT_USER": DUMMY_KEYS[0], "MINIO_ROOT_PASSWORD": DUMMY_KEYS[1]}
    environment |= {"MINIO_BROWSER": "off", "MINIO_UPDATE": "off", "HOME": str(tmp_path)}
    command = ["minio", "server", "--quiet", f"--address={address}", tmp_path / "minio"]
    process = exit_stack.enter_context(subprocess.Popen(command, env=os.environ | environment))
    exit_stack.callback(process.kill)
    wait_until(
        lambda: is_listening(address) and fetch_http(address, "/minio/health/cluster")[0] == 200,
        "MinIO is ready",
    )
    return address


@pytest.mark.parametrize("seed", [1, 2])
def test_random_requests_get_the_answers_of_minio(s3_gateway, minio_address, seed):
    generator, bucket = random.Random(seed), f"random-{seed}"
    gateway, minio = (Endpoint(x, bucket) for x in (s3_gateway.address, minio_address))
    statuses = set()
    for index in range(REQUEST_COUNT):
        name, arguments = generate_request(generator, bucket)
        answer = gateway.run_request(name, arguments)
        assert answer == minio.run_request(name, arguments), f"{index}: {name} {arguments!s:.300}"
        statuses.add(answer["status"])
    assert statuses == {200, 204, 206, 304, 400, 404, 412, 416}
