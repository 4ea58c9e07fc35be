"""Two of three indexers are cut from etcd. The third compacts, and restarts after 135 s.

CASE=none (the control): it does not restart.
Expected (C14, C16): after the cut, a cursor from before it returns every event.
"""

import large_testbed
from feed_lost_at_restart_during_cut import check_case

if __name__ == "__main__":
    large_testbed.run_case(
        lambda testbed: check_case(testbed, "late", ()),
        12000,
        up_arguments=["--thread-seat-limit=400"],
    )
