"""An IPv6-only network namespace, which reaches its Sandbox through TAYGA and Unbound's DNS64."""

import os

from .polling import wait_until

# The sandbox has this address, and DNS has only an A record for it.
SERVER_IP = "198.51.100.1"
SERVER_NAME = "api.stage.test"
ROUTER_IPV6 = "2001:db8:1::1"

TAYGA_CONFIG = """tun-device nat64
ipv4-addr 203.0.113.1
ipv6-addr 2001:db8:2::1
prefix {prefix}
dynamic-pool 203.0.113.0/24
"""
UNBOUND_CONFIG = """server:
  interface: {router}
  access-control: ::/0 allow
  module-config: "dns64 iterator"
  dns64-prefix: {prefix}
  local-zone: "test." nodefault
  username: ""
  chroot: ""
  pidfile: ""
  use-syslog: no
auth-zone:
  name: "."
  zonefile: "{directory}/root.zone"
  for-downstream: no
"""
ROOT_ZONE = f""". 60 SOA name.test. root.test. 1 60 60 60 60
ipv4only.arpa. 60 A 192.0.0.170
ipv4only.arpa. 60 A 192.0.0.171
{SERVER_NAME}. 60 A {SERVER_IP}
"""


class Nat64Network:
    """wrapper is the command prefix that runs a program in the namespace."""

    def __init__(self, sandbox, prefix):
        self.sandbox = sandbox
        holder = sandbox.start_command("unshare", "--net", "sleep", "infinity")
        namespace_path = f"/proc/{holder.pid}/ns/net"
        wait_until(lambda: os.readlink(namespace_path) != os.readlink("/proc/thread-self/ns/net"),
                   "the namespace")
        self.wrapper = ["nsenter", f"--net={namespace_path}"]
        (sandbox.directory / "tayga.conf").write_text(TAYGA_CONFIG.format(prefix=prefix))
        (sandbox.directory / "root.zone").write_text(ROOT_ZONE)
        (sandbox.directory / "unbound.conf").write_text(UNBOUND_CONFIG.format(
            router=ROUTER_IPV6, prefix=prefix, directory=sandbox.directory))
        sandbox.check_command("sh", "-ec", f"""
            echo 1 > /proc/sys/net/ipv6/conf/all/forwarding
            echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad
            ip address add {SERVER_IP} dev lo
            ip link add router type veth peer name phone netns {holder.pid}
            ip address add {ROUTER_IPV6}/64 dev router nodad
            ip address add 192.0.2.1/24 dev router
            ip link set router up
            tayga --config tayga.conf --mktun
            ip link set nat64 up
            ip route add 203.0.113.0/24 dev nat64
            ip route add {prefix} dev nat64""")
        self.run_script(f"""
            ip link set lo up
            ip address add 2001:db8:1::2/64 dev phone nodad
            ip link set phone up
            ip route add default via {ROUTER_IPV6}""")
        sandbox.replace_system_file("/etc/resolv.conf", f"nameserver {ROUTER_IPV6}\n")
        sandbox.replace_system_file(
            "/etc/nsswitch.conf", "passwd: files\ngroup: files\nhosts: dns\n")
        sandbox.start_process("tayga", ["tayga", "--config", "tayga.conf", "--nodetach"])
        sandbox.start_process("unbound", ["unbound", "-d", "-c", "unbound.conf"])
        wait_until(lambda: sandbox.run_command(
            *self.wrapper, "getent", "ahostsv6", SERVER_NAME).exit_status == 0, "the name server")

    def run_script(self, script):
        self.sandbox.check_command(*self.wrapper, "sh", "-ec", script)

    def add_ipv4(self):
        self.run_script("ip address add 192.0.2.2/24 dev phone; ip route add default via 192.0.2.1")

    def remove_ipv4(self):
        self.run_script("ip -4 address flush dev phone")
