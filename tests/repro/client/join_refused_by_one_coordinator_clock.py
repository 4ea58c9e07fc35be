"""One of three coordinators is a day ahead. Apps that list all three join with new tickets.

Right: every app joins, at the latest when it creates its client again. Control: the same apps
before that coordinator's clock is changed.
"""

import client_app
import process_faults
import stage

TICKET_COUNT = 12
ATTEMPT_COUNT = 3


def try_join(cluster, ticket):
    """Returns the type and result of a new client's first event."""
    app = client_app.App(cluster, ticket)
    app.call_device("start_client")
    event = stage.wait_until(lambda: app.call_device("get_events"), 30, "the first event")[0]
    app.call_device("destroy_client")
    app.kill_process()
    return event["type"], event["result"], event["message"]


def count_refused_tickets(cluster):
    room, refused_count = cluster.create_room(), 0
    for index in range(TICKET_COUNT):
        ticket = room.create_ticket(f"user-{index}")
        for _ in range(ATTEMPT_COUNT):
            if (outcome := try_join(cluster, ticket))[0] == "JOINED":
                break
        else:
            print(f"ticket {index}: {outcome}")
            refused_count += 1
    return refused_count


def check_case(cluster):
    process_faults.preload_fault_library(cluster)
    control_count = count_refused_tickets(cluster)
    process_faults.restart_node(cluster, "coordinator-2", process_faults.DAY_S)
    refused_count = count_refused_tickets(cluster)
    figure = f"{refused_count} of {TICKET_COUNT} valid tickets failed {ATTEMPT_COUNT} times"
    return stage.Verdict(refused_count == 0, figure, control_count == 0)


if __name__ == "__main__":
    stage.run_case(check_case, 21800)
