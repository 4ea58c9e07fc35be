"""nginx with deploy/nginx/cuckoo.conf, in which only addresses and file paths are replaced."""

import itertools
from pathlib import Path

from .polling import wait_until

EXAMPLE_PATH = Path(__file__).parents[3] / "deploy/nginx/cuckoo.conf"
BASE_URL = "https://localhost/karaoke"


def start_nginx(sandbox, *upstream_addresses):
    """Takes the address of one coordinator, or of three. Returns the path of its certificate."""
    directory = sandbox.directory
    sandbox.check_command(
        "openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
        "-subj", "/CN=localhost", "-addext", "subjectAltName=DNS:localhost", "-keyout", "app.key",
        "-out", "app.pem")
    example = EXAMPLE_PATH.read_text()
    for index, address in zip((1, 2, 3), itertools.cycle(upstream_addresses)):
        example = example.replace(f"10.0.0.{index}:7400", address)
    for path in ("/etc/ssl", "/var/log/nginx"):
        example = example.replace(path, str(directory))
    sandbox.mount_tmpfs(Path("/var/lib/nginx"))
    (directory / "nginx.conf").write_text(
        "daemon off; master_process off; pid nginx.pid; error_log stderr; events {}\n"
        f"http {{ access_log off;\n{example}}}\n")
    sandbox.start_process("nginx", ["nginx", "-e", "stderr", "-p", directory, "-c", "nginx.conf"])
    wait_until((directory / "nginx.pid").exists, "nginx to listen")
    return directory / "app.pem"
