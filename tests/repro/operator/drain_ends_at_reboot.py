"""A drained store's machine reboots, and the store starts again with the same disk.

Trigger: it is down for 25 s, which exceeds absent_timeout_s. Control: it is down for 2 s.
Expected (O7; docs/take-store.md, "A drain lasts through a restart"): it stays drained.
"""

import time

import deployment
import stage


def restart_drained_store(prefix, base_port, downtime_s):
    with deployment.Deployment(prefix, base_port) as cluster:
        cluster.start_cluster(store_count=4)
        cluster.record_takes(4)
        cluster.run_cli("node", "drain", "store-3")
        stage.wait_until(
            lambda: cluster.get_node_states().get("store-3") == "drained", 90, "the drain"
        )
        cluster.stop_node("store-3")
        time.sleep(downtime_s)
        cluster.start_node("store-3")
        time.sleep(25)
        nodes = cluster.call_api("/v1/status")["nodes"]
        node = next(node for node in nodes if node["id"] == "store-3")
        print(f"downtime_s={downtime_s}: {node}")
        return node["state"]


def check_case(prefix, base_port):
    control, state = stage.map_in_parallel(
        lambda arguments: restart_drained_store(prefix, *arguments),
        [(base_port, 2), (base_port + 100, 25)],
    )
    figure = f"the drained store is {state} after a reboot (control: {control})"
    return stage.Verdict(state == "drained", figure, control == "drained")


if __name__ == "__main__":
    deployment.run_script(check_case, 20000)
