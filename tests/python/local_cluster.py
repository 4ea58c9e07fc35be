"""Runs `cuckoo up` for a test, and checks every API exchange against docs/openapi.yaml."""

import http.client
import json
import os
import subprocess
import tempfile
import time
import tomllib
import urllib.parse
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any, NamedTuple

import jsonschema  # type: ignore
import yaml  # type: ignore

SPECIFICATION = yaml.safe_load((Path(__file__).parents[2] / "docs/openapi.yaml").read_text())
# The published schemas allow future fields, but a present field must be documented.
for named_schema in SPECIFICATION["components"]["schemas"].values():
    named_schema["additionalProperties"] = False

OPERATIONS: dict[str, dict[str, Any]] = {
    operation["operationId"]: {**operation, "method": method.upper(), "path": path}
    for path, operations in SPECIFICATION["paths"].items()
    for method, operation in operations.items()
}


class Response(NamedTuple):
    status: int
    headers: http.client.HTTPMessage
    body: Any  # Parsed if it is JSON.


def resolve_reference(item: dict[str, Any]) -> Any:
    if "$ref" not in item:
        return item
    section, name = item["$ref"].split("/")[2:]
    return SPECIFICATION["components"][section][name]


def validate_value(value: Any, schema: dict[str, Any]) -> None:
    root_schema = {**schema, "components": SPECIFICATION["components"]}
    jsonschema.Draft202012Validator(root_schema).validate(value)


def wait_until(condition: Callable[[], object], timeout_s: float = 60) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is still false after {timeout_s} s")
        time.sleep(0.01)


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        config = tomllib.loads((directory / "client.toml").read_text())
        self.url: str = config["coordinators"][0]
        self.api_key: str = config["api_key"]
        self.succeeded_operations: set[str] = set()

    def run_cli(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [os.environ["CUCKOO_PROGRAM"], "--config", str(self.directory / "client.toml")]
        return subprocess.run([*command, *arguments], capture_output=True, text=True, timeout=120)

    def send_request(self, method: str, target: str, headers: dict[str, str],
                     body: Any = None) -> Response:
        address = self.url.removeprefix("http://")
        payload = body if body is None or isinstance(body, bytes) else json.dumps(body)
        with closing(http.client.HTTPConnection(address, timeout=60)) as connection:
            connection.request(method, target, payload, headers)
            reply = connection.getresponse()
            content = reply.read()
        is_json = content and reply.headers["content-type"] == "application/json"
        return Response(reply.status, reply.headers, json.loads(content) if is_json else content)

    def call_operation(self, operation_id: str, body: Any = None, bearer: str | None = None,
                       **arguments: Any) -> Response:
        """Builds the request from the specification. A header "A-B" is the argument `a_b`."""
        operation = OPERATIONS[operation_id]
        values: dict[str, dict[str, Any]] = {"path": {}, "query": {}, "header": {}}
        for parameter in map(resolve_reference, operation.get("parameters", [])):
            value = arguments.pop(parameter["name"].lower().replace("-", "_"), None)
            if value is not None:
                validate_value(value, parameter["schema"])
                values[parameter["in"]][parameter["name"]] = str(value)
        if token := arguments.pop("token", None):
            values["query"]["token"] = token
        else:
            values["header"]["Authorization"] = f"Bearer {bearer or self.api_key}"
        assert not arguments, f"{operation_id} does not document {list(arguments)}"
        if isinstance(body, bytes):
            (content_type,) = operation["requestBody"]["content"]
            values["header"]["Content-Type"] = content_type.replace("audio/*", "audio/wav")
        elif body is not None:
            validate_value(body, operation["requestBody"]["content"]["application/json"]["schema"])
        segments = {name: urllib.parse.quote(text, "") for name, text in values["path"].items()}
        target = f"{operation['path'].format(**segments)}?{urllib.parse.urlencode(values['query'])}"

        response = self.send_request(operation["method"], target, values["header"], body)
        status = "default" if response.status >= 400 else str(response.status)
        media_types = resolve_reference(operation["responses"][status])["content"]
        media_type = media_types[response.headers.get_content_type()]
        validate_value(response.body, media_type.get("schema", {}))
        if response.status < 400:
            self.succeeded_operations.add(operation_id)
        return response

    def call_api(self, operation_id: str, body: Any = None, **arguments: Any) -> Any:
        """Returns the body of a call that must succeed."""
        response = self.call_operation(operation_id, body, **arguments)
        assert response.status < 400, f"{operation_id} failed: {response.body}"
        return response.body


@contextmanager
def run_cluster(directory: Path) -> Iterator[Cluster]:
    """Runs `cuckoo up` on `directory`, which may hold data but no client.toml."""
    command = [os.environ["CUCKOO_PROGRAM"], "up", "--data-dir", str(directory), "--base-port", "0"]
    with subprocess.Popen([*command, "--coordinators", "1"]) as process:
        try:
            wait_until(lambda: (directory / "client.toml").exists() or process.poll() is not None)
            yield Cluster(directory)
        finally:
            process.terminate()


@contextmanager
def start_cluster() -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as directory, run_cluster(Path(directory)) as cluster:
        yield cluster
