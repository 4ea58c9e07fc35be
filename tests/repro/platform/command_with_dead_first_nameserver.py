"""Commands must work while the first of two DNS servers is down.

Trigger: client.toml names the coordinators by host name. resolv.conf lists two servers with its
default timeouts, and the first does not answer, so each lookup succeeds after 5 s.
Control: the same commands while both servers answer.

Right result (O2): `status`, `room create` and `listen` succeed.

Needs unshare: the script runs in its own network and mount namespaces.
"""

import private_network
import stage


def check_case(cluster):
    first_server = private_network.DnsServer("127.0.0.1")
    private_network.DnsServer("127.0.0.2")
    private_network.set_nameservers("127.0.0.1", "127.0.0.2")
    text = cluster.config_path.read_text().replace("127.0.0.1", "api.stage.test")
    cluster.config_path = cluster.directory / "named-client.toml"
    cluster.config_path.write_text(text)

    def list_failures():
        outcomes = [cluster.run_cli("status"), cluster.run_cli("room", "create")]
        room, output_path = cluster.create_room(), cluster.directory / "heard.wav"
        listener = room.join_cli("listen", "ann", "--output", output_path, "--overwrite")
        outcomes.append((listener.poll(), listener.log_path.read_text().strip()))
        return [output for exit_status, output in outcomes if exit_status]

    control = list_failures()
    first_server.is_dropped = lambda name: True
    failures = list_failures()
    return stage.Verdict(
        not failures, f"{len(failures)} of 3 commands fail: {failures}", not control
    )


if __name__ == "__main__":
    private_network.enter_namespaces()
    stage.run_case(check_case, 24700)
