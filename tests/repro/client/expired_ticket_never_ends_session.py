"""An app lists two coordinators. One is down, so the TLS proxy in front of it answers 502.

The singer's ticket expires, and the phone is offline until it has lost its seat.
Expected (K6, K13): the session, and a new client with that ticket, end with UNAUTHENTICATED, so
that the app gets a new ticket. Control: the second coordinator is up.
"""

import http.server
import threading
import time

import client_app
import stage

TICKET_LIFETIME_S = 10
OFFLINE_S = 65
END_TIMEOUT_S = 45


class BadGatewayHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_error(502)

    def log_message(self, *_arguments):
        pass


def get_end_results(cluster, urls):
    room, link = cluster.create_room(), stage.Link()
    client_app.join_app(room, "friend", role="listener")
    body = {"user_id": "singer", "role": "singer", "expires_in_s": TICKET_LIFETIME_S}
    ticket = cluster.call_api(f"/v1/rooms/{room.id}/tickets", body)["ticket"]
    singer = client_app.join_app(room, "singer", ticket=ticket, urls=urls, link=link)
    link.is_offline = True
    time.sleep(OFFLINE_S)
    link.is_offline = False
    apps = singer, client_app.App(cluster, ticket, urls=urls)
    apps[1].call_device("start_client")
    stage.poll_until(lambda: all(app.get_status()["end_result"] for app in apps), END_TIMEOUT_S)
    results = [app.get_status()["end_result"] or ("not ended", "") for app in apps]
    print(f"{urls}: {results}")
    return [result[0] for result in results]


def check_case(cluster):
    gateway = http.server.ThreadingHTTPServer((stage.LOOPBACK, 0), BadGatewayHandler)
    threading.Thread(target=gateway.serve_forever, daemon=True).start()
    results, control_results = stage.map_in_parallel(
        lambda url: get_end_results(cluster, [cluster.client_urls[0], url]),
        [f"http://{stage.LOOPBACK}:{gateway.server_port}", cluster.client_urls[1]],
    )
    expected = ["UNAUTHENTICATED"] * 2
    figure = f"session: {results[0]}; new client: {results[1]}"
    return stage.Verdict(results == expected, figure, control_results == expected)


if __name__ == "__main__":
    stage.run_case(check_case, 21800, uses_proxy=True)
