"""An S3 server with one bucket."""

import subprocess

from .api import send_request
from .polling import wait_until

PORT = 27990
USER, PASSWORD = "archive-user", "archive-password-of-the-tests"


class Minio:
    def __init__(self, sandbox):
        self.sandbox = sandbox
        self.url = f"http://127.0.0.1:{PORT}/takes"
        self.directory = sandbox.directory / "minio"
        self._start_server()
        self.send_request("PUT", "")

    def restart(self):
        self.process.kill()
        self.process.wait()
        self._start_server()

    def _start_server(self):
        self.process = self.sandbox.start_process(
            "minio", ["minio", "server", "--address", f"127.0.0.1:{PORT}", self.directory],
            {"MINIO_ROOT_USER": USER, "MINIO_ROOT_PASSWORD": PASSWORD, "MINIO_BROWSER": "off",
             "MINIO_UPDATE": "off", "GOMAXPROCS": "2"})
        health_url = f"http://127.0.0.1:{PORT}/minio/health/cluster"
        wait_until(lambda: send_request(health_url).status == 200, "the start of MinIO")

    def get_settings(self, password=PASSWORD):
        """Returns those of a coordinator that moves a complete take at once."""
        path = self.sandbox.directory / "s3-credentials"
        path.touch(0o600)
        path.write_text(f"{USER}:{password}\n")
        return {"s3_url": self.url, "s3_credentials_file": str(path), "archive": True,
                "archive_keep_s": 0, "objects_dir": ""}

    def send_request(self, method, target, body=b"", headers=()):
        """Returns the body of a request that must succeed."""
        headers = ["x-amz-content-sha256: UNSIGNED-PAYLOAD", *headers]
        command = ["curl", "--silent", "--fail-with-body", "--noproxy", "*", "-X", method,
                   "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{USER}:{PASSWORD}",
                   *(word for header in headers for word in ("-H", header)),
                   *(["--data-binary", "@-"] if method == "PUT" else []), self.url + target]
        return subprocess.run(command, input=body, stdout=subprocess.PIPE, check=True).stdout

    def find_object(self, target):
        """Returns None if the object does not exist."""
        try:
            return self.send_request("GET", target)
        except subprocess.CalledProcessError as error:
            if b"<Code>NoSuch" not in error.stdout:
                raise
            return None

    def list_keys(self):
        listing = self.send_request("GET", "?list-type=2").decode()
        return [entry.split("</Key>")[0] for entry in listing.split("<Key>")[1:]]
