"""An app that exits while libcuckoo runs keeps its exit status."""

import pytest

from support.cluster import CLIENT_PORT, get_address

RUN_COUNT = 100
DELAY_RANGE_US = 30_000


def start_tls_coordinator(cluster):
    """Returns its URL. Its certificate is certificate.pem."""
    cluster.sandbox.check_command(
        "openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=test",
        "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", "key.pem", "-out", "certificate.pem")
    node_id = "coordinator-1"
    cluster.settings[node_id] = {"tls_cert_file": "certificate.pem", "tls_key_file": "key.pem"}
    cluster.start_node(node_id)
    cluster.wait_for_nodes()
    return f"https://{get_address(node_id, CLIENT_PORT)}"


@pytest.mark.parametrize("activity, first_delay_us", [("join", 0), ("upload", 120_000)])
def test_exit_during_an_https_request(sandbox, cluster, device, room, activity, first_delay_us):
    if activity == "upload":
        device.fill_spool(room)
    arguments = device.spool_directory, room.create_ticket("bob"), start_tls_coordinator(cluster)
    program = sandbox.compile_program("exit_while_busy.c")
    for index in range(RUN_COUNT):
        delay_us = first_delay_us + DELAY_RANGE_US * index // RUN_COUNT
        sandbox.check_command(program, activity, delay_us, *arguments, "certificate.pem")


@pytest.mark.parametrize("arguments", [
    pytest.param([], id="library_first"),
    pytest.param(["uses_openssl"], id="openssl_first", marks=pytest.mark.known_issue("HANG-47")),
])
def test_upload_at_exit_after_dlopen(sandbox, arguments):
    program = sandbox.compile_program("upload_at_exit.c", "-lssl", links_libcuckoo=False)
    assert sandbox.run_command(program, sandbox.library_path, *arguments).exit_status == 0
