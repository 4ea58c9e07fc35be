"""The status while the coordinator's round trip to etcd is 120 ms.

Trigger: the status is read, store-3 is drained until it holds nothing, and 10 s later the status is
read once more.
Expected (O8, O9): that status shows store-3 as drained, or has is_stale set.
Control: the same through a proxy without a delay.
"""

import asyncio
import contextlib
import threading
import time

from deployment import Deployment, map_in_parallel, run_script
from stage import Verdict


def start_delaying_proxy(listen_port, target_port, one_way_delay_s):
    loop = asyncio.new_event_loop()

    async def copy_stream(reader, writer):
        with contextlib.suppress(OSError):
            while data := await reader.read(65536):
                loop.call_later(one_way_delay_s, writer.write, data)
        loop.call_later(one_way_delay_s, writer.close)

    async def forward_connection(reader, writer):
        with contextlib.suppress(OSError):
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port)
            await asyncio.gather(
                copy_stream(reader, target_writer), copy_stream(target_reader, writer)
            )

    loop.run_until_complete(asyncio.start_server(forward_connection, "127.0.0.1", listen_port))
    threading.Thread(target=loop.run_forever, daemon=True).start()


def read_status_after_drain(prefix, base_port, one_way_delay_s):
    """Returns store-3's state and group count, and is_stale."""
    with Deployment(prefix, base_port) as cluster:
        cluster.start_cluster(store_count=4).stop_node("coordinator-0")
        start_delaying_proxy(base_port + 99, base_port, one_way_delay_s)
        cluster.settings["coordinator"] = {"etcd_endpoints": [f"http://127.0.0.1:{base_port + 99}"]}
        cluster.start_node("coordinator-0")
        cluster.wait_for_nodes()
        time.sleep(2)
        exit_status, output = cluster.run_cli("node", "drain", "store-3")
        if exit_status != 0:
            raise RuntimeError(output)
        time.sleep(10)
        status = cluster.call_api("/v1/status")
        (node,) = [node for node in status["nodes"] if node["id"] == "store-3"]
        return node["state"], node.get("usage", {}).get("group_count"), status["is_stale"]


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: read_status_after_drain(prefix, *arguments),
        [(base_port, 0), (base_port + 100, 0.06)],
    )
    text = "{} with {} groups, is_stale {}"
    figure = (
        f"10 s after its drain, the store is shown as {text.format(*case)} (control: "
        f"{text.format(*control)})"
    )
    return Verdict(case[0] == "drained" or case[2], figure, control[0] == "drained")


if __name__ == "__main__":
    run_script(check_case, 20600)
