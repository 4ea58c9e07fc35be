"""An app is killed offline in a song, and the previous release's libcuckoo uploads its spool.

That happens after an app's rollback, or where two programs share a spool directory.
CUCKOO_CLIENT_PREFIX is the install prefix of the previous release. The current library uploads
afterwards too.

Right: no upload reports a loss, and the take becomes complete. Control: only the current library
uploads.
"""

import copy
import os
from pathlib import Path

import client_app
import stage


def upload_after_kill(cluster, name, first_prefix):
    """Returns whether the outcome is correct, and a description."""
    spool_directory, uploads = cluster.directory / name, []
    room, _ = client_app.fill_spool(cluster, spool_directory, 5, is_killed=True)
    for prefix in (first_prefix, cluster.prefix):
        client_cluster = copy.copy(cluster)
        client_cluster.prefix = prefix
        app = client_app.App(client_cluster, spool_directory=spool_directory)
        uploads.append(app.call_device("upload_spool", 20000))
    is_complete = client_app.wait_for_completeness(room)
    results = [f"{upload['result']} with {client_app.format_counts(upload)}" for upload in uploads]
    return is_complete and all(upload["result"] == "OK" for upload in uploads), (
        f"the uploads returned {', then '.join(results)}; is_complete {is_complete}"
    )


def check_case(cluster):
    (is_control_correct, control_figure), outcome = stage.map_in_parallel(
        lambda case: upload_after_kill(cluster, *case),
        [("control", cluster.prefix), ("previous", Path(os.environ["CUCKOO_CLIENT_PREFIX"]))],
    )
    print(f"control: {control_figure}")
    return stage.Verdict(*outcome, is_control_correct)


if __name__ == "__main__":
    stage.run_case(check_case, 19500, uses_proxy=True)
