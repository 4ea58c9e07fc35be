"""Nodes whose wall clock steps, as when their host resumes from sleep."""

import time

STEP_S = 3600
TOLERANCE_S = 600


def test_take_is_dated_by_the_clock_after_a_step(sandbox, new_cluster):
    library = sandbox.compile_program("clock_step.c", "-shared", "-fPIC", f"-DSTEP_S={STEP_S}",
                                      links_libcuckoo=False)
    step_path = sandbox.directory / "clock-step"
    # etcd is written in Go, and ignores the library.
    sandbox.environment |= {"LD_PRELOAD": str(library), "CLOCK_STEP_FILE": str(step_path)}
    cluster = new_cluster.start()
    step_path.touch()
    take = cluster.create_room().record_take()
    start_time_s = take["description"]["started_unix_ms"] / 1000
    assert abs(start_time_s - (time.time() + STEP_S)) < TOLERANCE_S
