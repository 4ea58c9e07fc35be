"""A reverse proxy in front of the coordinators answers an upload by itself, with 200 and JSON.

The body is a fixed {"status": "maintenance"}. The singer sang 5 s offline, so the spool has the
only copy. After that upload, the app uploads again, directly to the coordinators.

Right: frames count as saved only when a coordinator says so, and the take gets all of them.
Control: the proxy's 200 has an HTML body.
"""

import http.server
import threading

import client_app
import stage

OFFLINE_S = 5


def start_fixed_response_proxy(port, body):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer((stage.LOOPBACK, port), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://{stage.LOOPBACK}:{port}"


def upload_through_proxy(cluster, port, body):
    """Returns whether the outcome is correct, and a description."""
    spool_directory = cluster.directory / f"spool-{port}"
    room, status = client_app.fill_spool(cluster, spool_directory, OFFLINE_S)
    uploads = [
        client_app.App(cluster, urls=urls, spool_directory=spool_directory).call_device(
            "upload_spool", 5000
        )
        for urls in ([start_fixed_response_proxy(port, body)], [cluster.api_url])
    ]
    client_app.wait_for_completeness(room, 10)
    captured_count = status["saved_frame_count"] + status["unsaved_frame_count"]
    lost_count = captured_count - len(room.list_stored_frames("singer"))
    return lost_count == 0, (
        f"{lost_count} of {captured_count} frames are not in the take; through the proxy the "
        "upload "
        f"returned {uploads[0]['result']} with {client_app.format_counts(uploads[0])}, and "
        "directly "
        f"{uploads[1]['result']} with {uploads[1]['saved_frame_count']} saved"
    )


def check_case(cluster):
    (is_control_correct, control_figure), (is_correct, figure) = stage.map_in_parallel(
        lambda case: upload_through_proxy(cluster, *case),
        [
            (cluster.base_port + 70, b"<html>Maintenance</html>"),
            (cluster.base_port + 71, b'{"status": "maintenance"}'),
        ],
    )
    print(f"control: {control_figure}")
    return stage.Verdict(is_correct, figure, is_control_correct)


if __name__ == "__main__":
    stage.run_case(check_case, 17900, uses_proxy=True)
