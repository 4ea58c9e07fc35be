"""A member seeks, and later stops, while the song is paused, and reads the events.

Right: position_left is the position at which the song was paused. Control: the same commands
while the song plays have a position_left above 0.
"""

import time

import client_app
import stage

SEEK_POSITION = 7 * stage.SAMPLE_RATE


def list_positions_left(cluster, command_names):
    """Returns (command name, position_left) for each of command_names."""
    room = cluster.create_room()
    app = client_app.join_app(room, "singer")
    room.play_song()
    for name in command_names:
        time.sleep(1.2)
        app.call_device("send_command", name, SEEK_POSITION if name == "SEEK" else 0)
    time.sleep(1)
    events = app.call_device("get_events")[-len(command_names):]
    return [(event["command"], event["position_left"]) for event in events]


def check_case(cluster):
    control, events = stage.map_in_parallel(
        lambda command_names: list_positions_left(cluster, command_names),
        [["SEEK", "STOP"], ["PAUSE", "SEEK", "PLAY", "PAUSE", "STOP"]],
    )
    print(f"control: {control}")
    return stage.Verdict(
        events[1][1] == events[0][1] and events[4][1] == events[3][1],
        f"position_left of each command: {events}",
        all(position > 0 for _, position in control),
    )


if __name__ == "__main__":
    stage.run_case(check_case, 16600)
