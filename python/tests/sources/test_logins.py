"""A login that is given is used or refused, and never passed over for the machine's own.

Each command gets an environment of its own, in which every metadata service and every endpoint is our mock.
"""

import os
import re
from collections.abc import Iterator
from pathlib import Path
from subprocess import CompletedProcess

import pytest
from bucket import Bucket
from checks import BAD_REQUEST, DENIED, assert_fails, load
from conftest import Cluster
from server import Exchange, Server

S3, GCS, AZURE = "s3://bucket", "gs://bucket", "az://bucket"
END = "2200-01-01T00:00:00Z"
FILES = {
    "keys": "[default]\naws_access_key_id=DEFAULT\naws_secret_access_key=s\n",
    "blank": "[default]\naws_access_key_id=\naws_secret_access_key=\n",
    "pasted": "[default]\nexport AWS_ACCESS_KEY_ID=K\n",
    ".aws/credentials": "[work]\naws_access_key_id=WORK\naws_secret_access_key=s\n"
    "[half]\naws_access_key_id=H\n[blank]\naws_access_key_id=\naws_secret_access_key=\n"
    "[misnamed]\naws_access_key=K\naws_secret_key=hunter2\n"
    "[profile headed]\naws_access_key_id=K\n[pasted]\nexport AWS_SECRET_ACCESS_KEY=hunter2\n"
    "[indented]\noutput=json\n aws_access_key_id=K\n[powershell]\n$Env:AWS_ACCESS_KEY_ID=K\n",
    ".aws/config": """
[profile via-web]
role_arn = role
source_profile = web
[profile orphan]
role_arn = role
source_profile = absent
[profile bare]
region = eu-west-1
[profile headed]
region = eu-west-1
[profile web]
role_arn = role
web_identity_token_file = {home}/absent
[profile chained]
role_arn = arn:aws:iam::123456789012:role/models
source_profile = work
[profile program]
credential_process = cat {home}/granted
[profile served]
aws_access_key_id = SERVED
aws_secret_access_key = s
services = ours
[services ours]
s3 =
  endpoint_url = {url}
""",
    "granted": '{"Version": 1, "AccessKeyId": "PROGRAM", "SecretAccessKey": "s"}',
    "proof": "proof",
    "federated": """{"type": "external_account", "audience": "pool", "token_url": "{url}/exchange",
        "subject_token_type": "urn:ietf:params:oauth:token-type:jwt",
        "credential_source": {"file": "{home}/proof"}}""",
    "novel": '{"type": "novel_account"}',
}


class Cloud(Server):
    """Grants every login, and denies every request to the bucket."""

    def __init__(self, cluster: Cluster, home: Path) -> None:
        super().__init__(self.answer)
        self.cluster, self.home = cluster, home
        for path, text in FILES.items():
            (home / path).parent.mkdir(exist_ok=True)
            (home / path).write_text(self.fill(text))
        urls = "AWS_ENDPOINT_URL AWS_EC2_METADATA_SERVICE_ENDPOINT AWS_METADATA_ENDPOINT GOOGLE_BASE_URL"
        self.env = dict.fromkeys([*urls.split(), "AZURE_STORAGE_ENDPOINT", "AZURE_MSI_ENDPOINT"], self.url)
        self.env |= dict.fromkeys(["GCE_METADATA_HOST", "GCE_METADATA_IP"], self.host)
        self.env |= {"HOME": str(home), "AZURE_STORAGE_ACCOUNT": "account", "HTTPS_PROXY": self.url}
        self.env["PATH"] = os.environ["PATH"]

    def fill(self, text: str) -> str:
        return text.replace("{url}", self.url).replace("{home}", str(self.home))

    def answer(self, exchange: Exchange) -> tuple[int, dict[str, str], object]:
        key = {"/container": "CONTAINER", "/latest/meta-data/iam/security-credentials/role": "MACHINE"}
        if exchange.path in key:
            return (
                200,
                {},
                {"AccessKeyId": key[exchange.path], "SecretAccessKey": "s", "Token": "t", "Expiration": END},
            )
        if exchange.path.startswith("/latest/"):
            return 200, {}, b"role"
        if exchange.path == "/exchange" or "/computeMetadata/" in exchange.path:
            token = "FEDERATED" if b"proof" in exchange.body else "MACHINE"
            return 200, {}, {"access_token": token, "token_type": "Bearer", "expires_in": 3600}
        if b"Action=AssumeRole&" in exchange.body and "=WORK/" in exchange.headers["Authorization"]:
            text = "<AccessKeyId>ASSUMED</AccessKeyId><SecretAccessKey>s</SecretAccessKey>"
            text += f"<SessionToken>t</SessionToken><Expiration>{END}</Expiration>"
            for tag in "Credentials", "AssumeRoleResult", "AssumeRoleResponse":
                text = f"<{tag}>{text}</{tag}>"
            return 200, {}, text.encode()
        return 403, {}, b""

    def resolve(self, store: str, settings: str) -> CompletedProcess[str]:
        env = self.env | dict(it.split("=", 1) for it in self.fill(settings).split(" ") if it)
        return self.cluster.command("resolve", "m:prod", "--store", self.fill(store), env=env)

    def logins(self) -> set[str]:
        headers = [it.headers["Authorization"] for it in self.log if it.path.startswith("/bucket")]
        return {re.split("Credential=|Bearer ", it)[1].split("/")[0] for it in headers}


@pytest.fixture
def cloud(cluster: Cluster, tmp_path: Path) -> Iterator[Cloud]:
    with Cloud(cluster, tmp_path) as cloud:
        yield cloud


KEY = "AWS_ACCESS_KEY_ID=KEY\n AWS_SECRET_ACCESS_KEY=hunter2\n"
CONTAINER = "AWS_CONTAINER_CREDENTIALS_FULL_URI={url}/container"


@pytest.mark.parametrize(
    ("store", "settings", "login", "phrase"),
    [
        (S3, "", "MACHINE", "the instance's role"),
        (
            S3,
            "AWS_ACCESS_KEY_ID= AWS_SECRET_ACCESS_KEY= AWS_PROFILE= AWS_ENDPOINT_URL_S3=",
            "MACHINE",
            "role",
        ),
        (S3, "AWS_PROFILE=bare", "MACHINE", "the instance's role"),
        (S3, f"{KEY} AWS_PROFILE=work", "KEY", "AWS_ACCESS_KEY_ID"),
        (S3 + "?endpoint={url}", KEY + " AWS_ENDPOINT_URL_S3={url}/wrong", "KEY", "AWS_ACCESS_KEY_ID"),
        (S3, "AWS_PROFILE=work", "WORK", "profile `work`"),
        (S3, "AWS_DEFAULT_PROFILE=work", "WORK", "profile `work`"),
        (S3, "AWS_PROFILE=chained", "ASSUMED", "profile `chained`"),
        (S3, "AWS_PROFILE=program", "PROGRAM", "profile `program`"),
        (S3, "AWS_PROFILE=served AWS_ENDPOINT_URL=", "SERVED", "profile `served`"),
        (S3, "AWS_SHARED_CREDENTIALS_FILE=~/keys", "DEFAULT", "profile `default`"),
        (S3, CONTAINER, "CONTAINER", "the container's role"),
        (S3, f"{CONTAINER} AWS_CONTAINER_AUTHORIZATION_TOKEN=hunter2", "CONTAINER", "the container's role"),
        (GCS, "", "MACHINE", "the machine's service account"),
        (GCS, "GOOGLE_BEARER_TOKEN=GIVEN", "GIVEN", "GOOGLE_BEARER_TOKEN"),
        (GCS, "GOOGLE_APPLICATION_CREDENTIALS={home}/federated", "FEDERATED", "external_account"),
        (GCS, "CLOUDSDK_AUTH_CREDENTIAL_FILE_OVERRIDE={home}/federated", "FEDERATED", "external_account"),
        (AZURE, "AZURE_STORAGE_TOKEN=GIVEN", "GIVEN", "AZURE_STORAGE_TOKEN"),
        ("{url}/bucket", "CHAINLOAD_STORE_TOKEN=GIVEN", "GIVEN", "CHAINLOAD_STORE_TOKEN"),
    ],
)
def test_the_login_that_is_given_is_used_and_a_denial_names_it(
    cloud: Cloud, store: str, settings: str, login: str, phrase: str
) -> None:
    denied = cloud.resolve(store, settings)
    assert_fails(denied, DENIED, "we used", phrase)
    assert cloud.logins() == {login} and "hunter2" not in denied.stderr


@pytest.mark.parametrize(
    ("store", "settings"),
    [
        (S3, "AWS_PROFILE=mistyped"),
        (S3, "AWS_PROFILE=blank"),
        (S3, "AWS_PROFILE=misnamed"),
        (S3, "AWS_PROFILE=headed"),
        (S3, "AWS_PROFILE=pasted"),
        (S3, "AWS_PROFILE=indented"),
        (S3, "AWS_PROFILE=powershell"),
        (S3, "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE={home}/absent AWS_CONTAINER_CREDENTIALS_FULL_URI={url}"),
        (S3, "AWS_PROFILE=default"),
        (S3, "AWS_WEB_IDENTITY_TOKEN_FILE={home}/absent AWS_ROLE_ARN=role AWS_ENDPOINT_URL_STS={url}"),
        (
            AZURE,
            "AZURE_FEDERATED_TOKEN_FILE={home}/absent AZURE_CLIENT_ID=id AZURE_TENANT_ID=tenant "
            "AZURE_AUTHORITY_HOST={url}",
        ),
        (S3, "AWS_SHARED_CREDENTIALS_FILE={home}/absent"),
        (S3, "AWS_ACCESS_KEY_ID=KEY"),
        (S3, "AWS_ACCESS_KEY_ID=K\nEY AWS_SECRET_ACCESS_KEY=hunter2"),
        (S3, "AWS_SECRET_ACCESS_KEY=hunter2"),
        (S3, "AWS_SESSION_TOKEN=hunter2"),
        (S3, "AWS_SECRET_KEY=hunter2"),
        (S3, "AWS_ROLE_ARN=role"),
        (S3, "AWS_WEB_IDENTITY_TOKEN_FILE={home}/proof"),
        (S3, "AWS_CONTAINER_AUTHORIZATION_TOKEN=hunter2"),
        (S3, "AWS_EC2_METADATA_DISABLED=true"),
        (S3, "AWS_CA_BUNDLE={home}/proof"),
        (S3, "AWS_ENDPOINT_URL=127.0.0.1:1"),
        (GCS, "GOOGLE_APPLICATION_CREDENTIALS={home}/absent"),
        (GCS, "CLOUDSDK_AUTH_ACCESS_TOKEN=hunter2"),
        (GCS, "CLOUDSDK_AUTH_IMPERSONATE_SERVICE_ACCOUNT=models"),
        (GCS, "CLOUDSDK_CONFIG={home}"),
        (AZURE, "AZURE_STORAGE_CONNECTION_STRING=AccountKey=hunter2"),
        (AZURE, "AZURE_STORAGE_KEY=hunter2"),
        (AZURE, "AZURE_CLIENT_SECRET=hunter2 AZURE_CLIENT_ID=id"),
        (AZURE, "AZURE_FEDERATED_TOKEN_FILE={home}/proof"),
        (AZURE, "AZURE_CLIENT_CERTIFICATE_PATH={home}/proof AZURE_CLIENT_ID=id AZURE_TENANT_ID=tenant"),
    ],
)
def test_a_setting_that_cannot_be_used_is_named_before_any_request(
    cloud: Cloud, store: str, settings: str
) -> None:
    refused = cloud.resolve(store, settings)
    assert_fails(refused, BAD_REQUEST, settings.split("=")[0])
    assert not cloud.log and "hunter2" not in refused.stderr


@pytest.mark.parametrize(
    ("store", "settings", "code", "phrase"),
    [
        (S3, "AWS_PROFILE=half", DENIED, "profile `half`"),
        (S3, "AWS_PROFILE=web", BAD_REQUEST, "names no file"),
        (S3, "AWS_PROFILE=via-web", BAD_REQUEST, "names no file"),
        (S3, "AWS_PROFILE=orphan", BAD_REQUEST, "names no profile"),
        (S3, "AWS_SHARED_CREDENTIALS_FILE={home}/blank", BAD_REQUEST, "profile `default`"),
        (S3, "AWS_SHARED_CREDENTIALS_FILE={home}/pasted", BAD_REQUEST, "profile `default`"),
        (S3, "AWS_CONFIG_FILE={home}/proof", BAD_REQUEST, "cannot parse"),
        (S3, "AWS_CONTAINER_CREDENTIALS_FULL_URI={url}/closed", DENIED, "the container's role"),
        (GCS, "GOOGLE_APPLICATION_CREDENTIALS={home}/novel", BAD_REQUEST, "novel_account"),
    ],
)
def test_no_login_is_tried_after_one_that_fails(
    cloud: Cloud, store: str, settings: str, code: int, phrase: str
) -> None:
    assert_fails(cloud.resolve(store, settings), code, phrase)
    assert {it.path for it in cloud.log} <= {"/closed"}


def test_a_default_profile_with_only_settings_leaves_the_login_to_the_machine(cloud: Cloud) -> None:
    (cloud.home / ".aws/config").write_text("[default]\nregion = eu-west-1\n# aws_access_key_id = OLD\n")
    assert_fails(cloud.resolve(S3, ""), DENIED, "the instance's role")


@pytest.mark.parametrize("role", ["container", "role"])
def test_an_agent_logs_in_once_and_doctor_says_as_whom(
    cloud: Cloud, cluster: Cluster, monkeypatch: pytest.MonkeyPatch, role: str
) -> None:
    for name in [it for it in os.environ if it.startswith("AWS_")]:
        monkeypatch.delenv(name)
    for name, value in cloud.env.items():
        monkeypatch.setenv(name, value)
    if role == "container":
        monkeypatch.setenv(*cloud.fill(CONTAINER).split("="))
    with Bucket({f"{it}/w": os.urandom(3_000_000) for it in "ab"}) as bucket:
        store = f"{S3}?endpoint={bucket.url}"
        refs = {it: cluster.index(it, store=store) for it in "ab"}
        cloud.log.clear()
        agent = cluster.add_agent(store=store)
        for folder, ref in refs.items():
            assert load(agent, ref) == {"w": bucket.objects[f"{folder}/w"]}
        assert "'s role" in agent.command("doctor").stdout
        assert sum(it.path.endswith(role) for it in cloud.log) == 1


def test_a_profile_with_half_a_key_stops_an_agent(cloud: Cloud, cluster: Cluster) -> None:
    flags = [f"--{it}={cluster.dir / it}" for it in ("socket", "ram-dir", "state-dir")]
    flags += ["--listen=127.0.0.1:0", "--ram-size=9MB", "--gate=off", "--store", cloud.fill(S3)]
    ended = cluster.command("agent", *flags, env=cloud.env | {"AWS_PROFILE": "half"}, timeout=30)
    assert_fails(ended, DENIED, "aws_secret_access_key")


def test_a_key_in_the_url_does_not_take_the_token_of_the_one_that_it_replaces(cloud: Cloud) -> None:
    cloud.resolve(S3 + "?access_key_id=URL&secret_access_key=s", KEY + " AWS_SESSION_TOKEN=hunter2")
    assert cloud.logins() == {"URL"} and not any("hunter2" in str(it.headers) for it in cloud.log)
