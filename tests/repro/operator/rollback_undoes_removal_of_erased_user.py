"""The mixers return to f00763d while a room is open, whose removed and muted users were erased.

Expected (P6, P7): the removed user's ticket is still refused, and the mute outlasts a rejoin.
Control: a room without the erasures. CUCKOO_CLIENT_PREFIX is the install prefix of f00763d.
"""

import functools

import deployment
from rollback_undoes_removal import check_case

if __name__ == "__main__":
    deployment.run_script(functools.partial(check_case, erased_kinds=("removed", "muted")), 20000)
