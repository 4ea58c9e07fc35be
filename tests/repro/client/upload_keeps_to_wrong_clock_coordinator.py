"""The wall clock of one of three coordinators is 30 days ahead. The other two are healthy.

Three phones have frames of a take that has just finished. Their lists have the same three
coordinators, in the three rotations. Each calls cuckoo_upload_spool three times for 10 s.

Right: every phone saves its frames. Control: a phone whose list omits that coordinator.
"""

import client_app
import process_faults
import stage


def upload_repeatedly(cluster, spool_directory, urls):
    for _ in range(3):
        outcome = process_faults.upload_spool(cluster, spool_directory, 10000, urls)
        if outcome["result"] != "UNAVAILABLE":
            break
    return outcome


def check_case(cluster):
    process_faults.preload_fault_library(cluster)
    urls = cluster.client_urls
    url_lists = [urls[:2]] + [urls[index:] + urls[:index] for index in range(3)]
    directories = [cluster.directory / f"phone-{index}" for index in range(4)]
    stage.map_in_parallel(
        lambda path: client_app.fill_spool(cluster, path, 5)[0].wait_for_take(), directories
    )
    process_faults.restart_node(cluster, "coordinator-2", 30 * process_faults.DAY_S)
    control, *outcomes = stage.map_in_parallel(
        lambda index: upload_repeatedly(cluster, directories[index], url_lists[index]), range(4)
    )
    print(f"control: {control}")
    failures = [outcome for outcome in outcomes if outcome["result"] != "OK"]
    figure = f"{len(failures)} of 3 phones did not save their frames in 30 s: {failures}"
    return stage.Verdict(not failures, figure, control["result"] == "OK")


if __name__ == "__main__":
    stage.run_case(check_case, 21200, uses_proxy=True)
