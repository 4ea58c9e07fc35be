"""A user sings and is erased with is_complete true. After 20 s, each store restarts.

The stores index a user by the first 16 bytes of the unkeyed SHA-256 of the id, so whoever has a
store's files and knows the id can tell that the user sang.

Right: no store file has the id or that hash. Control: the user only has a ticket for the room.
"""

import hashlib
import time

import deployment
import fault_cluster
import stage


def check_case(prefix, base_port):
    def count_stores_with(content):
        return sum(
            any(path.is_file() and content in path.read_bytes() for path in directory.rglob("*"))
            for directory in map(cluster.get_data_directory, cluster.list_node_ids("store"))
        )

    def check_user(user_id):
        id_count = count_stores_with(user_id.encode())
        hash_count = count_stores_with(hashlib.sha256(user_id.encode()).digest()[:16])
        return (
            id_count == hash_count == 0,
            f"{hash_count} stores have the hash and {id_count} the id",
        )

    with fault_cluster.FaultCluster(prefix, base_port) as cluster:
        cluster.start_cluster()
        room, user_ids = cluster.open_room(), ["invited-user-4711", "singing-user-4711"]
        room.create_ticket(user_ids[0])
        cluster.record_take([user_ids[1], "friend"], room_id=room.id)
        room.send_command("close")
        for user_id in user_ids:
            path = f"/v1/users/{user_id}"
            stage.wait_until(
                lambda: cluster.call_api(path, method="DELETE")["is_complete"], 30, path
            )
        time.sleep(20)
        print(f"before the restarts: {check_user(user_ids[1])[1]}")
        for store_id in cluster.list_node_ids("store"):
            cluster.stop_node(store_id)
            cluster.start_node(store_id)
            time.sleep(2)
            cluster.wait_for_nodes()
        return fault_cluster.make_verdict(*map(check_user, user_ids))


if __name__ == "__main__":
    deployment.run_script(check_case, 21700)
