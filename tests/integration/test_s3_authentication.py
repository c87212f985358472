"""Signatures with the keys of the cluster's tokens."""

import io
import os

import pytest
from tls_support import REMOTE_HOST, create_certificate

from harness import wait_until
from s3_harness import (
    MIB,
    create_s3_client,
    expect_s3_error,
    list_names,
    read_object,
    read_s3_keys,
    send_request,
)


@pytest.fixture
def start_secured_gateway(teams, start_daemon, reserve_address):
    def start(token_name, *arguments):
        address = reserve_address()
        process = start_daemon(
            "s3-gateway",
            f"--listen={address}",
            f"--address={teams.address}",
            f"--token-file={teams.directory / token_name}",
            f"--read-token-file={teams.directory / 'read'}",
            *arguments,
        )
        wait_until(lambda: "is listening" in process.read_log(), "the gateway listens")
        return address

    return start


def test_every_operation_stays_within_the_prefixes(teams, start_secured_gateway):
    teams.create_token("team", "--write", "shared/team/", "--read", "sales/")
    address = start_secured_gateway("write")
    s3 = create_s3_client(address, read_s3_keys(teams.directory / "team"))
    s3.put_object(Bucket="shared", Key="team/a b=ü", Body=b"own")
    upload = {"Bucket": "shared", "Key": "team/b"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]

    assert list_names(s3, "shared", Prefix="team/") == ["team/a b=ü"]
    assert [bucket["Name"] for bucket in s3.list_buckets()["Buckets"]] == ["sales", "shared"]
    payroll = {"Bucket": "finance", "Key": "payroll"}
    for operation, arguments in [
        (s3.get_object, payroll),
        (s3.get_object_tagging, payroll),
        (s3.delete_object, payroll),
        (s3.create_multipart_upload, payroll),
        (s3.put_object, {"Bucket": "sales", "Key": "a"}),
        (s3.copy_object, {"Bucket": "shared", "Key": "team/b", "CopySource": payroll}),
        (s3.upload_part_copy, upload | {"PartNumber": 1, "CopySource": payroll}),
        (s3.list_objects_v2, {"Bucket": "shared"}),
        (s3.list_objects, {"Bucket": "finance"}),
        (s3.list_multipart_uploads, {"Bucket": "shared"}),
        (s3.delete_bucket, {"Bucket": "shared"}),
    ]:
        with expect_s3_error("AccessDenied", "token 'team' may not"):
            operation(**arguments)
    with expect_s3_error("404"):
        s3.head_object(Bucket="shared", Key="team")
    result = s3.delete_objects(
        Bucket="shared", Delete={"Objects": [{"Key": "a"}, {"Key": "team/a"}]}
    )
    assert [(x["Key"], x["Code"]) for x in result["Errors"]] == [("a", "AccessDenied")]

    reader = create_s3_client(address, read_s3_keys(teams.directory / "read"))
    assert read_object(reader, "shared", "team/a b=ü") == b"own"
    with expect_s3_error("AccessDenied"):
        reader.delete_object(**payroll)
    with expect_s3_error("AccessDenied", "reserved"):
        list_names(reader, ".s3-uploads")


def test_only_a_valid_signature_is_accepted(teams, start_secured_gateway):
    address = start_secured_gateway("write")
    access_key, secret_key = read_s3_keys(teams.directory / "sales")
    for code, keys, settings in [
        ("SignatureDoesNotMatch", (access_key, "wrong"), {}),
        ("InvalidAccessKeyId", ("unknown", secret_key), {}),
        ("InvalidAccessKeyId", read_s3_keys(teams.directory / "wrong"), {}),
        ("InvalidRequest", (access_key, secret_key), {"signature_version": "s3"}),
    ]:
        with expect_s3_error(code):
            create_s3_client(address, keys, **settings).put_object(Bucket="sales", Key="a")
    assert send_request(address, "GET", "/finance/payroll")[0] == 403

    s3 = create_s3_client(address, (access_key, secret_key))
    target = {"Bucket": "sales", "Key": "a+b"}
    put_url = s3.generate_presigned_url("put_object", target)
    get_url = s3.generate_presigned_url("get_object", target | {"ResponseContentType": "a/b c"})
    assert send_request(address, "PUT", put_url, b"value")[0] == 200
    assert send_request(address, "GET", get_url)[::2] == (200, b"value")
    for method, url, headers in [
        ("DELETE", put_url, {}),
        ("PUT", put_url, {"x-amz-copy-source": "sales/other"}),
        ("PUT", put_url + "&x-amz-copy-source=sales/other", {}),
        ("GET", get_url.replace("/sales/a", "/sales/b"), {}),
        ("GET", get_url.replace("Expires=3600", "Expires=7200"), {}),
    ]:
        assert send_request(address, method, url, None, headers)[0] == 403
    short_url = s3.generate_presigned_url("get_object", target, ExpiresIn=1)
    wait_until(lambda: b"expired" in send_request(address, "GET", short_url)[2], "the URL expires")


def test_revocation_applies_to_open_connections(teams, start_secured_gateway):
    address = start_secured_gateway("write")
    clients = [
        create_s3_client(address, read_s3_keys(teams.directory / x)) for x in ("finance", "read")
    ]

    def get_error_code(client):
        try:
            client.list_objects_v2(Bucket="finance")
        except client.exceptions.ClientError as error:
            return error.response["Error"]["Code"]
        return None

    assert list(map(get_error_code, clients)) == [None, None]
    teams.run_admin("token", "revoke", "finance")
    teams.write_tokens("read", b"the next token for readers")
    expected = ["InvalidAccessKeyId"] * 2
    wait_until(lambda: list(map(get_error_code, clients)) == expected, "both tokens have ended")


def test_nodes_give_a_gateway_only_the_keys_of_tokens_within_its_own(teams, start_secured_gateway):
    teams.create_token("reports", "--read", "sales/reports/", "--read", "shared/")
    teams.create_token("writer", "--write", "shared/")
    teams.create_token("operator", "--admin")
    address = start_secured_gateway("sales")

    assert (
        list_names(create_s3_client(address, read_s3_keys(teams.directory / "reports")), "shared")
        == []
    )
    for name in ("finance", "writer", "operator"):
        with expect_s3_error("InvalidAccessKeyId", "gateway's own token"):
            create_s3_client(address, read_s3_keys(teams.directory / name)).list_buckets()


def test_gateway_without_tokens_serves_no_web_page(s3_gateway):
    for headers in ({"Origin": "http://example.invalid"}, {"Host": "example.invalid"}):
        assert send_request(s3_gateway.address, "POST", "/a/b?uploads", None, headers)[0] == 403


def test_client_on_another_host_needs_https(start_remote_cluster):
    cluster = start_remote_cluster()
    create_certificate("ca")
    create_certificate("server", "ca", REMOTE_HOST)
    address = f"{REMOTE_HOST}:9000"
    cluster.start_remote_daemon(
        *("s3-gateway", f"--listen={address}", f"--address={cluster.address}"),
        *("--token-file=admin", "--write-token-file=admin"),
        *("--tls-certificate-file=server.crt", "--tls-key-file=server.key"),
    )
    keys, value = read_s3_keys("admin"), os.urandom(9 * MIB)
    s3 = create_s3_client(address, keys, "https", verify="ca.crt")
    s3.put_object(Bucket="remote", Key="a", Body=value, ChecksumAlgorithm="CRC32")
    s3.upload_fileobj(io.BytesIO(value), "remote", "b")

    assert read_object(s3, "remote", "a") == read_object(s3, "remote", "b") == value
    deleted = {"Objects": [{"Key": key} for key in ["a", *map(str, range(999))]]}
    assert len(s3.delete_objects(Bucket="remote", Delete=deleted)["Deleted"]) == 1000
    assert list_names(s3, "remote") == ["b"]
    with expect_s3_error("AccessDenied", "--allow-plain-text"):
        read_object(create_s3_client(address, keys), "remote", "b")
