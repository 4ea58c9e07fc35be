"""As retired_token_keeps_upload_unavailable.py, behind a gateway that strips the Date header."""

import contextlib
import http.client
import http.server
import threading
import urllib.parse

import retired_token_keeps_upload_unavailable as retired_token
import stage


def start_gateway(cluster):
    address = urllib.parse.urlsplit(cluster.client_urls[0]).netloc

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            request_body = self.rfile.read(int(self.headers["Content-Length"]))
            with contextlib.closing(http.client.HTTPConnection(address)) as connection:
                connection.request("POST", self.path, request_body, dict(self.headers))
                response = connection.getresponse()
                body = response.read()
            self.send_response_only(response.status)
            self.send_header("Content-Type", response.headers["Content-Type"])
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    gateway = http.server.ThreadingHTTPServer((stage.LOOPBACK, 0), Handler)
    threading.Thread(target=gateway.serve_forever, daemon=True).start()
    return [f"http://{stage.LOOPBACK}:{gateway.server_port}"]


if __name__ == "__main__":
    stage.run_case(lambda cluster: retired_token.check_case(cluster, start_gateway), 19200)
