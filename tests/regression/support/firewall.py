"""Network partitions between the processes of a Sandbox, by nftables.

Each process name has a group id. A connection is marked with the group id of the process that
opened it, so a rule can match both directions.
"""

import itertools
import subprocess
import threading

GROUP_IDS = range(50000, 53000)


class Firewall:
    """Only a Sandbox creates one, after it has entered its own network namespace."""

    def __init__(self):
        self.ports_by_name = {}
        self._group_ids = {}
        self._matches_by_cut_id = {}
        self._cut_ids = itertools.count(1)
        self._lock = threading.RLock()
        marks = ",".join(f"{group_id} : {group_id}" for group_id in GROUP_IDS)
        run_nft([
            "add table inet faults",
            "add chain inet faults output { type filter hook output priority 0; }",
            "add chain inet faults input { type filter hook input priority 0; }",
            f"add rule inet faults output meta mark set meta skgid map {{{marks}}}",
            "add rule inet faults output ct mark 0 ct direction original ct mark set meta mark",
        ])

    def get_group_id(self, name):
        with self._lock:
            return self._group_ids.setdefault(name, GROUP_IDS[len(self._group_ids)])

    def drop_packets(self, *matches):
        """Drops what any of the nftables expressions matches. Returns an id for restore_links."""
        with self._lock:
            cut_id = next(self._cut_ids)
            self._matches_by_cut_id[cut_id] = matches
            self._apply_rules()
            return cut_id

    def cut_client(self, name, protocols="tcp,udp"):
        """Drops the packets of every connection that the process opens or has opened."""
        return self.drop_packets(f"ct mark {self.get_group_id(name)} meta l4proto {{{protocols}}}")

    def cut_links(self, first_names, second_names):
        second_names = [name for name in second_names if name not in first_names]
        matches = []
        for sources, targets in ((first_names, second_names), (second_names, first_names)):
            marks = ",".join(str(self.get_group_id(name)) for name in sources)
            ports = ",".join(
                str(port) for name in targets for port in self.ports_by_name.get(name, []))
            if marks and ports:
                matches += [
                    f"ct mark {{{marks}}} meta l4proto {protocol} ct original proto-dst {{{ports}}}"
                    for protocol in ("tcp", "udp")
                ]
                # conntrack takes a mixer for the origin of a UDP flow whose entry has expired.
                matches.append(f"meta mark {{{marks}}} udp dport {{{ports}}}")
        return self.drop_packets(*matches)

    def restore_links(self, cut_id):
        with self._lock:
            del self._matches_by_cut_id[cut_id]
            self._apply_rules()

    def _apply_rules(self):
        run_nft(["flush chain inet faults input"] + [
            f"add rule inet faults input {match} drop"
            for matches in self._matches_by_cut_id.values() for match in matches
        ])


def run_nft(commands):
    subprocess.run(["nft", "-f", "-"], input="\n".join(commands) + "\n", text=True, check=True)
