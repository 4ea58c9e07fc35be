"""`cuckoo up` on a used directory in which the user has saved a client.toml of their own.

Trigger: `cuckoo up` has run in DIR before, and DIR/client.toml was written by the user afterwards.
Expected (O3): `cuckoo up` refuses a client.toml that it did not write, and the file is unchanged.
Control: the same file in a new directory.
"""

from deployment import LocalCluster, map_in_parallel, poll_until, run_script
from stage import Verdict


def is_file_kept(prefix, base_port, has_run_before):
    text = f'coordinators = ["http://127.0.0.1:{base_port + 99}"]\napi_key = "{"k" * 64}"\n'
    with LocalCluster(prefix, base_port) as cluster:
        if has_run_before and not (
            cluster.start_up("--coordinators", 1) and cluster.stop_up() == 0
        ):
            raise RuntimeError(cluster.up.log_path.read_text())
        cluster.data_directory.mkdir(exist_ok=True)
        cluster.config_path.write_text(text)
        cluster.start_up("--coordinators", 1)
        poll_until(lambda: cluster.up.poll() is not None, 15)
        print(
            f"has_run_before={has_run_before}: exit {cluster.stop_up()}: "
            f"{cluster.up.log_path.read_text()}"
        )
        return cluster.config_path.exists() and cluster.config_path.read_text() == text


def check_case(prefix, base_port):
    control, case = map_in_parallel(
        lambda arguments: is_file_kept(prefix, *arguments),
        [(base_port, False), (base_port + 100, True)],
    )
    return Verdict(case, f"the user's client.toml is kept: {case} (control: {control})", control)


if __name__ == "__main__":
    run_script(check_case, 20600)
