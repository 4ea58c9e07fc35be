"""As rack_restart_overadmits.py, but the rack is lost 30 s after the last restart.

Right (B11, L17): the reserved seats stay within the advertised capacity, and the loss of the rack
leaves no mixer above its seat limit.
"""

import rack_restart_overadmits

if __name__ == "__main__":
    rack_restart_overadmits.run_check(
        lambda testbed: rack_restart_overadmits.check_case(testbed, rebalance_time_s=30)
    )
