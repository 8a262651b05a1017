"""Creates the S3 client that the environment describes, by the same rules as the workers.

botocore's default provider chain is never used, so the client contacts only the endpoint and its
proxy, unless the environment selects a credentials provider.
"""

import os
from functools import lru_cache
from typing import Any

from botocore import UNSIGNED
from botocore.config import Config
from botocore.credentials import CredentialResolver, create_credential_resolver
from botocore.session import Session

from stagger.errors import StaggerError

PROVIDER_VARIABLE = "STAGGER_S3_CREDENTIALS"
# The methods of botocore's providers for each value of PROVIDER_VARIABLE.
METHODS_BY_PROVIDER = {
    "environment": (),
    "profile": (
        "assume-role",
        "assume-role-with-web-identity",
        "sso",
        "shared-credentials-file",
        "custom-process",
        "config-file",
    ),
    "web-identity": ("assume-role-with-web-identity",),
    "container": ("container-role",),
    "instance": ("iam-role",),
}
# Makes a session ignore AWS_PROFILE and the files in ~/.aws.
SESSION_VARIABLES_WITHOUT_PROFILE = {
    "profile": (None, None, None, None),
    "config_file": (None, None, os.devnull, None),
    "credentials_file": (None, None, os.devnull, None),
}


def get_client() -> Any:
    """Return the client for this environment. A forked process gets its own connections."""
    return _create_client(os.getpid(), frozenset(os.environ.items()))


@lru_cache(maxsize=1)
def _create_client(_process_id: int, _environment: frozenset[tuple[str, str]]) -> Any:
    key_id, secret_key = _get_variable("AWS_ACCESS_KEY_ID"), _get_variable("AWS_SECRET_ACCESS_KEY")
    profile = _get_variable("AWS_PROFILE")
    has_container_role = _get_variable(
        "AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"
    )
    role_provider = "profile" if profile else "container" if has_container_role else "environment"
    default_provider = "environment" if key_id or secret_key else role_provider
    provider = _get_variable(PROVIDER_VARIABLE) or default_provider
    if provider not in METHODS_BY_PROVIDER:
        choices = ", ".join(METHODS_BY_PROVIDER)
        message = f"{PROVIDER_VARIABLE} must be one of {choices}, but is {provider!r}"
        raise StaggerError("INVALID_INPUT", message)
    if provider == "profile":
        session = Session(profile=profile or "default")
    else:
        session = Session(session_vars=SESSION_VARIABLES_WITHOUT_PROFILE)
    region = (
        _get_variable("AWS_REGION", "AWS_DEFAULT_REGION")
        or session.get_scoped_config().get("region")
        or "us-east-1"
    )
    chain = create_credential_resolver(session, region_name=region)
    providers = [chain.get_provider(method) for method in METHODS_BY_PROVIDER[provider]]
    session.register_component("credential_provider", CredentialResolver(providers))
    if provider == "environment" and bool(key_id) != bool(secret_key):
        raise StaggerError(
            "INVALID_INPUT",
            "set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, "
            "or neither for anonymous requests",
        )
    if provider == "environment" and key_id:
        session.set_credentials(key_id, secret_key, _get_variable("AWS_SESSION_TOKEN"))
    # The defaults mode "auto" asks the metadata service for the region. STS clients inherit this.
    session.set_config_variable("defaults_mode", "standard")
    config = Config(
        signature_version=UNSIGNED if provider == "environment" and not key_id else None,
        # The caller also retries incomplete responses, so it has the only retry loop.
        retries={"total_max_attempts": 1},
        response_checksum_validation="when_required",
    )
    endpoint = _get_variable("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
    try:
        # botocore would fetch credentials before it checks the endpoint.
        if endpoint and not endpoint.startswith(("http://", "https://")):
            raise ValueError(endpoint)
        return session.create_client("s3", region, endpoint_url=endpoint, config=config)
    except ValueError as error:
        message = f"AWS_ENDPOINT_URL must be an HTTP(S) URL, and AWS_REGION a region: {error}"
        raise StaggerError("INVALID_INPUT", message) from None


def _get_variable(*names: str) -> str | None:
    return next(filter(None, (os.environ.get(name, "").strip() for name in names)), None)
