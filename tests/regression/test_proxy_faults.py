"""Three coordinators behind the packaged nginx file, of which one fails."""

import signal

import pytest
import requests

from support.cluster import CLIENT_PORT, format_toml, get_address
from support.nginx import BASE_URL, start_nginx
from support.polling import wait_until

COMMAND_COUNT = 12


@pytest.fixture
def cluster(new_cluster):
    return new_cluster.start(coordinator_count=3)


@pytest.fixture
def session(sandbox, cluster):
    """Reaches BASE_URL, as do the sandbox's commands."""
    certificate_path = start_nginx(sandbox, *(
        get_address(node_id, CLIENT_PORT) for node_id in sorted(cluster.list_nodes("coordinator"))))
    sandbox.environment["SSL_CERT_FILE"] = str(certificate_path)
    cluster.config_path.write_text(
        format_toml({"coordinators": [BASE_URL], "api_key": cluster.api.api_key}))
    with requests.Session() as new_session:
        new_session.trust_env, new_session.verify = False, certificate_path
        yield new_session


def list_seek_positions(cluster, cursor):
    events = cluster.api.call("GET", f"/v1/events?limit=1000&cursor={cursor}")["events"]
    commands = [event.get("command", {}) for event in events]
    return [command["frame_index"] for command in commands if command.get("kind") == "seek"]


@pytest.mark.parametrize("fault", ["kill", "freeze", "isolate"])
def test_commands_apply_once_beside_a_failed_coordinator(sandbox, cluster, room, session, fault):
    cursor = cluster.api.call("GET", "/v1/events")["cursor"]
    if fault == "kill":
        cluster.stop_node("coordinator-2")
    elif fault == "freeze":
        cluster.pause_node("coordinator-2")
    else:
        sandbox.firewall.cut_links(["coordinator-2"], cluster.list_nodes())
        wait_until(lambda: cluster.get_readiness_status("coordinator-2") != 200, "the isolation")
    for seconds in range(1, COMMAND_COUNT + 1):
        sandbox.check_command("cuckoo", "room", "seek", room.id, seconds)
    expected_positions = [50 * seconds for seconds in range(1, COMMAND_COUNT + 1)]
    assert list_seek_positions(cluster, cursor) == expected_positions


def test_rolling_restart_leaves_no_coordinator_marked_as_down(cluster, session):
    def get_statuses():
        return {session.get(f"{BASE_URL}/v1/webtransport-certificates").status_code
                for _ in range(6)}

    for node_id in sorted(cluster.list_nodes("coordinator")):
        cluster.stop_node(node_id, signal.SIGTERM)
        assert get_statuses() == {200}
        cluster.start_node(node_id)
        wait_until(lambda: cluster.get_readiness_status(node_id) == 200, f"{node_id} to be ready")
        assert get_statuses() == {200}


def test_no_log_has_a_link_token_while_a_coordinator_is_down(sandbox, cluster, room, session):
    take_id = room.record_take()["take_id"]
    token = cluster.api.call("POST", f"/v1/takes/{take_id}/links")["token"]
    cluster.stop_node("coordinator-2")
    for _ in range(6):
        assert session.get(f"{BASE_URL}/v1/takes/{take_id}/link?token={token}").status_code == 200
    assert session.get(f"{BASE_URL}?token={token}", allow_redirects=False).status_code == 308
    access_log_path = sandbox.directory / "cuckoo.log"
    wait_until(lambda: " 308 " in access_log_path.read_text(), "the last line of the access log")
    assert "502, 200" in access_log_path.read_text()
    for path in (access_log_path, sandbox.log_directory / "nginx.log"):
        assert token not in path.read_text()
