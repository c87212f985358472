"""The operations of the S3 gateway, through boto3 and plain HTTP."""

import base64
import datetime
import hashlib
import io
import os
import zlib
from xml.etree import ElementTree

import pytest

from harness import fetch_http, wait_until
from s3_harness import (
    MIB,
    create_s3_client,
    expect_s3_error,
    list_names,
    read_object,
    send_request,
)

UNUSUAL_NAMES = [
    "a b+c",
    "100%25",
    "<&>\"'",
    "größe/日本",
    "a//b",
    "./../c",
    "line\r\n\t",
    " ",
    "?#",
]


def encode_crc32(value):
    return base64.b64encode(zlib.crc32(value).to_bytes(4, "big")).decode()


def upload_parts(s3, bucket, key, values):
    """Returns the arguments of complete_multipart_upload."""
    upload = {"Bucket": bucket, "Key": key}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    parts = [
        {"PartNumber": number, "ETag": s3.upload_part(**upload, PartNumber=number, Body=x)["ETag"]}
        for number, x in enumerate(values, 1)
    ]
    return upload, parts


def test_local_cluster_serves_the_keys_of_the_other_interfaces(start_cluster):
    cluster = start_cluster(nodes=3, memory="64MB", s3=True, gateway=True)
    s3 = create_s3_client(cluster.s3_address)
    tag = s3.put_object(Bucket="sales", Key="day=1/a", Body=b"from S3")["ETag"]
    cluster.set_value("sales/b", b"from the command line")

    assert cluster.get_value("sales/day=1/a") == b"from S3"
    assert tag == f'"{cluster.inspect_key("sales/day=1/a")["version"]}"'
    assert read_object(s3, "sales", "b") == b"from the command line"
    assert [bucket["Name"] for bucket in s3.list_buckets()["Buckets"]] == ["sales"]


@pytest.mark.parametrize("size", [0, 1, 20_000, 3 * MIB + 1])
def test_value_and_its_ranges_are_returned(s3, size):
    value, key = os.urandom(size // 2) + bytes(size - size // 2), str(size)
    s3.put_object(Bucket="values", Key=key, Body=value)

    assert read_object(s3, "values", key) == value
    assert s3.head_object(Bucket="values", Key=key)["ContentLength"] == size
    for text, expected in [
        ("0-", value),
        ("0-0", value[:1]),
        ("-7", value[-7:]),
        ("5-70000", value[5:70001]),
        (f"{size // 2}-{2**63}", value[size // 2 :]),
        (f"{size}-", b""),
    ]:
        if expected:
            assert read_object(s3, "values", key, Range=f"bytes={text}") == expected
        else:
            with expect_s3_error("InvalidRange"):
                read_object(s3, "values", key, Range=f"bytes={text}")


def test_conditions_of_a_read_apply(s3, s3_gateway):
    tag = s3.put_object(Bucket="conditions", Key="a", Body=b"value")["ETag"]
    now = s3.head_object(Bucket="conditions", Key="a")["LastModified"]
    same, earlier = (f"{now - datetime.timedelta(seconds=x):%a, %d %b %Y %T} GMT" for x in (0, 1))
    for headers, expected_status in [
        ({"If-Match": f'"other", {tag}'}, 200),
        ({"If-Match": '"other"', "Range": "bytes=0-1"}, 412),
        ({"If-Match": tag, "If-Unmodified-Since": earlier}, 200),
        ({"If-Unmodified-Since": earlier}, 412),
        ({"If-None-Match": f"W/{tag}"}, 304),
        ({"If-None-Match": '"other"', "If-Modified-Since": same}, 200),
        ({"If-Modified-Since": same}, 304),
        ({"If-Modified-Since": earlier}, 200),
        ({"If-Modified-Since": "yesterday"}, 400),
        ({"If-Range": tag, "Range": "bytes=1-2"}, 206),
        ({"If-Range": '"other"', "Range": "bytes=1-2"}, 200),
        ({"If-Range": '"other"', "Range": "bytes=0-2"}, 200),
        ({"Range": "bytes=0-1,3-4"}, 501),
    ]:
        for method in ("HEAD", "GET"):
            status, _, body = send_request(
                s3_gateway.address, method, "/conditions/a", None, headers
            )
            assert status == expected_status, (method, headers)
        assert status != 200 or body == b"value", headers


@pytest.mark.parametrize(
    "method, query, header",
    [
        ("PUT", "", "If-None-Match"),
        ("PUT", "", "If-Match"),
        ("PUT", "", "x-amz-server-side-encryption"),
        ("PUT", "", "x-amz-write-offset-bytes"),
        ("PUT", "", "x-amz-acl"),
        ("PUT", "?acl", "Accept"),
        ("PUT", "?x-amz-tagging=a", "Accept"),
        ("DELETE", "", "If-Match"),
        ("DELETE", "?tagging", "Accept"),
        ("DELETE", "?versionId=1", "Accept"),
    ],
)
def test_unsupported_request_changes_nothing(s3, s3_gateway, method, query, header):
    s3.put_object(Bucket="refusals", Key="a", Body=b"old")
    status, _, body = send_request(
        s3_gateway.address, method, f"/refusals/a{query}", b"new", {header: "*"}
    )
    assert (status, ElementTree.fromstring(body).findtext("Code")) == (501, "NotImplemented")
    assert read_object(s3, "refusals", "a") == b"old"


def test_refused_empty_upload_does_not_affect_the_next(s3):
    with expect_s3_error("NotImplemented"):
        s3.put_object(Bucket="refusals", Key="empty", Body=b"", ACL="public-read")
    s3.put_object(Bucket="refusals", Key="empty", Body=b"next")
    assert read_object(s3, "refusals", "empty") == b"next"


def test_wrong_checksum_or_size_stores_nothing(s3, s3_gateway):
    chunked = {
        "x-amz-content-sha256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
        "x-amz-decoded-content-length": "3",
        "x-amz-trailer": "x-amz-checksum-crc32",
        "Content-Encoding": "aws-chunked",
    }

    def encode_chunks(value):
        return f"3\r\n{value}\r\n0\r\nx-amz-checksum-crc32:{encode_crc32(b'old')}\r\n\r\n".encode()

    address = s3_gateway.address
    # An iterator selects the chunked transfer coding.
    assert (
        send_request(address, "PUT", "/checksums/a", iter([encode_chunks("old")]), chunked)[0]
        == 200
    )
    for body, headers, code in [
        (encode_chunks("new"), chunked, "BadDigest"),
        (encode_chunks("ne"), chunked, "IncompleteBody"),
        (b"new", {"x-amz-checksum-crc32": encode_crc32(b"old")}, "BadDigest"),
        (b"new", {"Content-MD5": base64.b64encode(hashlib.md5(b"old").digest())}, "BadDigest"),
        (b"new", {"x-amz-content-sha256": "0" * 64}, "XAmzContentSHA256Mismatch"),
        (b"new", {"Content-Length": str(2**30 + 1)}, "EntityTooLarge"),
        (iter([b"new"]), {}, "MissingContentLength"),
    ]:
        error = send_request(address, "PUT", "/checksums/a", body, headers)[2]
        assert ElementTree.fromstring(error).findtext("Code") == code
    response = s3.get_object(Bucket="checksums", Key="a")
    assert (response["Body"].read(), response.get("ContentEncoding")) == (b"old", None)


def test_keys_stay_text(s3, s3_gateway):
    for name in UNUSUAL_NAMES:
        s3.put_object(Bucket="names", Key=name, Body=name.encode())
        s3.copy_object(Bucket="copies", Key=name, CopySource={"Bucket": "names", "Key": name})
        assert read_object(s3, "copies", name) == name.encode()
    for operation in ("list_objects", "list_objects_v2"):
        names = list_names(s3, "names", operation, PaginationConfig={"PageSize": 1})
        assert names == sorted(UNUSUAL_NAMES)
    document = ElementTree.fromstring(send_request(s3_gateway.address, "GET", "/names")[2])
    assert [key.text for key in document.findall(".//{*}Key")] == sorted(UNUSUAL_NAMES)

    result = s3.delete_objects(Bucket="names", Delete={"Objects": [{"Key": x} for x in names * 2]})
    assert [entry["Key"] for entry in result["Deleted"]] == names * 2
    assert list_names(s3, "names") == []


def test_listing_has_pages_and_common_prefixes(s3):
    for name in ["a", "b/", "b/1", "b/2", "c/d/1", "e"]:
        s3.put_object(Bucket="tree", Key=name, Body=b"")
    s3.put_object(Bucket="tree2", Key="a", Body=b"")

    for operation in ("list_objects", "list_objects_v2"):
        options = {"Delimiter": "/", "PaginationConfig": {"PageSize": 2}}
        assert list_names(s3, "tree", operation, **options) == ["a", "b/", "c/", "e"]
        assert list_names(s3, "tree", operation, Prefix="b/", **options) == ["b/", "b/1", "b/2"]
    assert list_names(s3, "tree", StartAfter="b/2") == ["c/d/1", "e"]
    assert list_names(s3, "tree", Prefix="x" * 2000) == []
    assert s3.list_objects_v2(Bucket="tree", MaxKeys=0)["KeyCount"] == 0
    with expect_s3_error("BucketNotEmpty"):
        s3.delete_bucket(Bucket="tree")


def test_metadata_is_kept_or_refused(s3, s3_gateway):
    stored = {"ContentType": "text/csv; a=b", "ContentEncoding": "gzip", "Metadata": {"a": "1 & 2"}}
    s3.put_object(Bucket="metadata", Key="a", Body=b"", **stored)
    s3.copy_object(Bucket="metadata", Key="b", CopySource="metadata/a")
    s3.copy_object(Bucket="metadata", Key="a", CopySource="metadata/a", MetadataDirective="REPLACE")

    assert stored.items() <= s3.head_object(Bucket="metadata", Key="b").items()
    assert s3.head_object(Bucket="metadata", Key="a")["Metadata"] == {}
    with expect_s3_error("MetadataTooLarge", "limit is 128"):
        s3.put_object(Bucket="metadata", Key="c", Body=b"", Metadata={"a": "x" * 128})
    target = "/metadata/a?response-content-type=a%0D%0AInjected:%20b"
    assert send_request(s3_gateway.address, "GET", target)[1]["Content-Type"] == "a  Injected: b"


def test_transfer_manager_uploads_copies_and_downloads_in_parts(s3, shared_cluster):
    value, output = os.urandom(17 * MIB), io.BytesIO()
    s3.upload_fileobj(io.BytesIO(value), "managed", "a", {"Metadata": {"name": "value"}})
    s3.copy({"Bucket": "managed", "Key": "a"}, "managed", "b")
    s3.download_fileobj("managed", "b", output)

    assert output.getvalue() == value
    assert s3.head_object(Bucket="managed", Key="a")["Metadata"] == {"name": "value"}
    wait_until(
        lambda: not shared_cluster.run_command("list", ".s3-uploads/managed/").stdout,
        "the parts are deleted",
    )


def test_upload_completes_only_with_its_parts(s3, shared_cluster):
    values = [os.urandom(5 * MIB), b"second", b"third"]
    upload, parts = upload_parts(s3, "uploads", "a", values)
    assert list_names(s3, "uploads") == []
    assert [part["Size"] for part in s3.list_parts(**upload)["Parts"]] == list(map(len, values))
    assert [x["UploadId"] for x in s3.list_multipart_uploads(Bucket="uploads")["Uploads"]] == [
        upload["UploadId"]
    ]

    for code, named_parts, options in [
        ("EntityTooSmall", parts, {}),
        ("InvalidPartOrder", parts[::-1], {}),
        ("InvalidPart", [parts[0], parts[1] | {"PartNumber": 3}], {}),
        ("InvalidPart", [parts[1] | {"ChecksumCRC32": encode_crc32(b"")}], {}),
        ("BadDigest", parts[:2], {"ChecksumCRC32": encode_crc32(b"")}),
        ("NoSuchUpload", parts[:2], {"Key": "b"}),
    ]:
        with expect_s3_error(code):
            s3.complete_multipart_upload(**upload | options, MultipartUpload={"Parts": named_parts})
    value = values[0] + values[2]
    s3.complete_multipart_upload(
        **upload, MultipartUpload={"Parts": parts[::2]}, ChecksumCRC32=encode_crc32(value)
    )
    assert read_object(s3, "uploads", "a") == value

    upload, parts = upload_parts(s3, "aborted", "a", [b"part"])
    s3.abort_multipart_upload(**upload)
    with expect_s3_error("NoSuchUpload"):
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    assert shared_cluster.run_command("list", ".s3-uploads/aborted/").stdout == b""


def test_lost_file_is_listed_and_fails_its_read(s3, shared_cluster):
    s3.put_object(Bucket="losses", Key="table/0", Body=b"kept")
    shared_cluster.set_value("losses/table/1", b"expires", "--ttl=1ms")
    wait_until(lambda: shared_cluster.get_value("losses/table/1") is None, "the file expires")

    assert list_names(s3, "losses", Prefix="table/") == ["table/0", "table/1"]
    assert s3.head_object(Bucket="losses", Key="table/1")["ETag"] == '"lost"'
    for options in ({}, {"Range": "bytes=0-9"}, {"Range": "bytes=-8"}, {"IfMatch": '"lost"'}):
        with expect_s3_error("DataLost", "expired"):
            read_object(s3, "losses", "table/1", **options)
    with expect_s3_error("DataLost"):
        s3.copy_object(Bucket="losses", Key="copy", CopySource="losses/table/1")

    s3.delete_object(Bucket="losses", Key="table/1")
    assert list_names(s3, "losses") == ["table/0"]
    with expect_s3_error("NoSuchKey"):
        read_object(s3, "losses", "table/1")


def test_dataset_in_a_full_cache_is_complete_or_raises(start_cluster):
    cluster = start_cluster(nodes=3, memory="48MB", groups=4, s3=True)
    s3 = create_s3_client(cluster.s3_address, retries={"mode": "standard", "max_attempts": 10})
    keys = [f"table/day={day:03}/0" for day in range(200)]
    for key in keys:
        s3.put_object(Bucket="full", Key=key, Body=os.urandom(MIB))

    with expect_s3_error("DataLost"):
        for key in list_names(s3, "full", Prefix="table/", PaginationConfig={"PageSize": 50}):
            read_object(s3, "full", key)
    assert list_names(s3, "full") == keys
    s3.delete_objects(Bucket="full", Delete={"Objects": [{"Key": key} for key in keys]})
    assert list_names(s3, "full") == []


def test_host_can_name_the_bucket(s3, s3_gateway):
    send_request(s3_gateway.address, "PUT", "/a/b", b"value", {"Host": "hosted.localhost:9000"})
    assert read_object(s3, "hosted", "a/b") == b"value"


def test_metrics_count_the_requests(start_gateway, reserve_address):
    metrics_address = reserve_address()
    gateway = start_gateway("--metrics-listen", metrics_address, command="s3-gateway")
    assert send_request(gateway.address, "GET", "/metrics/absent")[0] == 404
    assert "stripecache_gateway_misses_total 1\n" in fetch_http(metrics_address, "/metrics")[1]
    wait_until(lambda: fetch_http(metrics_address, "/ready")[0] == 200, "the gateway is ready")
