"""The client uses only the credentials provider that the environment selects."""

import json
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler

import pytest

import stagger

SERVICE_CREDENTIALS = {
    "AccessKeyId": "instance-key",
    "SecretAccessKey": "secret",
    "Token": "token",
    "Expiration": "2100-01-01T00:00:00Z",
}
STS_RESPONSE = (
    "<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>"
    "<AccessKeyId>web-key</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>"
    "<SessionToken>token</SessionToken><Expiration>2100-01-01T00:00:00Z</Expiration>"
    "</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>"
)
KEYS = {"AWS_ACCESS_KEY_ID": "environment-key", "AWS_SECRET_ACCESS_KEY": "secret"}


@pytest.fixture
def service_requests(start_http_server, monkeypatch, tmp_path):
    """The methods that a mock of the instance, container and STS endpoints has received."""
    methods = []

    class Handler(BaseHTTPRequestHandler):
        def send_body(self, body):
            methods.append(self.command)
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            self.send_response(HTTPStatus.OK)
            self.end_headers()
            self.wfile.write(body.encode())

        def do_GET(self):
            self.send_body("role" if self.path.endswith("/") else json.dumps(SERVICE_CREDENTIALS))

        def do_PUT(self):
            self.send_body("session-token")

        def do_POST(self):
            self.send_body(STS_RESPONSE)

    url = start_http_server(Handler)
    (tmp_path / "token").write_text("token")
    (tmp_path / "credentials").write_text(
        "".join(
            f"[{name}]\naws_access_key_id = {name}-key\naws_secret_access_key = secret\n"
            for name in ["default", "named"]
        )
    )
    variables = {
        "AWS_EC2_METADATA_SERVICE_ENDPOINT": url,
        "AWS_CONTAINER_CREDENTIALS_FULL_URI": f"{url}/container",
        "AWS_ENDPOINT_URL_STS": url,
        "AWS_EC2_METADATA_DISABLED": "false",
        "AWS_DEFAULTS_MODE": "auto",
        "AWS_ROLE_ARN": "arn:aws:iam::123456789012:role/test",
        "AWS_WEB_IDENTITY_TOKEN_FILE": tmp_path / "token",
        "AWS_SHARED_CREDENTIALS_FILE": tmp_path / "credentials",
        "AWS_CONFIG_FILE": tmp_path / "config",
    }
    for name, value in variables.items():
        monkeypatch.setenv(name, str(value))
    return methods


@pytest.fixture
def send_request(service_requests, start_s3_mock, monkeypatch):
    """Return a function that reads from a mock S3 server, and returns the request's key id."""
    key_ids = []

    class Handler(BaseHTTPRequestHandler):
        def do_HEAD(self):
            authorization = self.headers.get("Authorization", "")
            key_ids.append(authorization.partition("Credential=")[2].partition("/")[0])
            self.send_error(HTTPStatus.NOT_FOUND)

    start_s3_mock(Handler)
    for name in KEYS:
        monkeypatch.delenv(name)

    def send_with_variables(variables):
        for name, value in variables.items():
            monkeypatch.setenv(name, value)
        assert stagger.find_output("s3://bucket/out") is None
        return key_ids.pop()

    return send_with_variables


@pytest.mark.parametrize(
    ("variables", "expected_key_id"),
    [
        ({"AWS_CONTAINER_CREDENTIALS_FULL_URI": ""}, ""),
        ({"STAGGER_S3_CREDENTIALS": "environment"}, ""),
        (KEYS, "environment-key"),
        (KEYS | {"AWS_PROFILE": "missing"}, "environment-key"),
        ({"AWS_PROFILE": "named"}, "named-key"),
        (KEYS | {"STAGGER_S3_CREDENTIALS": "profile"}, "default-key"),
    ],
)
def test_no_credentials_service_is_contacted_by_default(
    send_request, service_requests, variables, expected_key_id
):
    assert send_request(variables) == expected_key_id
    assert not service_requests


@pytest.mark.parametrize(
    ("provider", "expected_key_id", "expected_methods"),
    [("instance", "instance-key", ["PUT", "GET", "GET"]), ("web-identity", "web-key", ["POST"])],
)
def test_selected_service_gives_the_credentials(
    send_request, service_requests, provider, expected_key_id, expected_methods
):
    assert send_request(KEYS | {"STAGGER_S3_CREDENTIALS": provider}) == expected_key_id
    assert service_requests == expected_methods


def test_container_role_is_used_without_keys_or_a_profile(send_request, service_requests):
    assert send_request({}) == "instance-key"
    assert service_requests == ["GET"]


@pytest.mark.parametrize(
    ("variables", "message"),
    [
        ({"AWS_ACCESS_KEY_ID": "key"}, "INVALID_INPUT: set both"),
        ({"STAGGER_S3_CREDENTIALS": "chain"}, "INVALID_INPUT: STAGGER_S3_CREDENTIALS .* 'chain'"),
        ({"AWS_ENDPOINT_URL_S3": "127.0.0.1"}, "INVALID_INPUT: AWS_ENDPOINT_URL"),
        ({"AWS_PROFILE": "missing"}, r"profile \(missing\) could not be found"),
    ],
)
def test_invalid_setting_does_not_fall_back_to_a_service(
    send_request, service_requests, variables, message
):
    with pytest.raises(stagger.StaggerError, match=message):
        send_request(variables)
    assert not service_requests
