"""Private network and mount namespaces, with a directory and the processes that run in them."""

import concurrent.futures
import contextlib
import ctypes
import itertools
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path
from typing import NamedTuple

from .firewall import Firewall
from .polling import DEFAULT_TIMEOUT_S, wait_until

CLONE_NEWNS = 0x00020000
CLONE_NEWNET = 0x40000000
PROGRAM_DIRECTORY = Path(__file__).with_name("programs")
LOG_TAIL_LINE_COUNT = 25


class CommandResult(NamedTuple):
    exit_status: int
    output: str


class Sandbox:
    """Moves the calling thread, and what it starts later, into new namespaces. Needs root.

    The only interface is loopback, and /dev/shm is private. Unless is_on_disk, the directory is a
    tmpfs, so that the writes of other programs delay no sync.
    """

    def __init__(self, prefix, is_on_disk=False):
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "unshare() failed; a sandbox needs root")
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self.prefix = Path(prefix).resolve()
        self.program = self.prefix / "bin/cuckoo"
        self.library_path = min(self.prefix.glob("lib*/**/libcuckoo.so"))
        self.firewall = Firewall()
        self.processes = []
        self._command_numbers = itertools.count(1)
        self._cleanups = contextlib.ExitStack()
        self.directory = Path(tempfile.mkdtemp(prefix="cuckoo-test-")).resolve()
        self._cleanups.callback(shutil.rmtree, self.directory)
        if not is_on_disk:
            self.mount_tmpfs(self.directory)
        self.mount_tmpfs(Path("/dev/shm"))
        # The kernel kills a process when the thread that started it exits, as after a crash.
        self._launcher = self._cleanups.enter_context(concurrent.futures.ThreadPoolExecutor(1))
        self.log_directory = self.directory / "logs"
        self.log_directory.mkdir()
        self.environment = {
            "PATH": f"{self.prefix}/bin:{os.environ['PATH']}",
            "HOME": str(self.directory),
            "XDG_STATE_HOME": str(self.directory / "state"),
        }

    def close(self):
        for process in reversed(self.processes):  # Tracers exit before their tracees.
            if process.returncode is None:
                kill_process_group(process)
        self._cleanups.close()

    def mount_tmpfs(self, path, options="defaults"):
        path.mkdir(exist_ok=True)
        self._mount("-t", "tmpfs", "-o", options, "tmpfs", path)
        return path

    def replace_system_file(self, path, text):
        """Only the processes of this sandbox see the replacement."""
        source_path = self.directory / Path(path).name
        source_path.write_text(text)
        self._mount("--bind", source_path, path)

    def _mount(self, *arguments):
        subprocess.run(["mount", *arguments], check=True)
        self._cleanups.callback(subprocess.run, ["umount", "--lazy", arguments[-1]], check=True)

    def start_process(self, name, command, environment=None, **options):
        """Starts a process that close() kills. name identifies its log and its packets.

        options are those of Popen.
        """
        log_path = self.log_directory / f"{name}.log"
        group_id = self.firewall.get_group_id(name)
        wrapper = ["setpriv", f"--regid={group_id}", "--clear-groups", "--pdeathsig=KILL"]
        with open(log_path, "ab") as log:
            process = self._launcher.submit(
                subprocess.Popen,
                [*wrapper, *map(str, command)],
                cwd=self.directory,
                env=self.environment | (environment or {}),
                start_new_session=True,
                restore_signals=False,  # SIGXFSZ stays ignored, so RLIMIT_FSIZE fails writes.
                **{"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, **options},
            ).result()
        process.log_path = log_path
        self.processes.append(process)
        return process

    def start_command(self, *command, **options):
        return self.start_process(f"command-{next(self._command_numbers)}", command, **options)

    def run_command(self, *command, **options):
        process = self.start_command(*command, **options)
        exit_status = process.wait(DEFAULT_TIMEOUT_S)
        return CommandResult(exit_status, process.log_path.read_text(errors="replace"))

    def check_command(self, *command, **options):
        """Returns the output of a command that must exit with status 0."""
        exit_status, output = self.run_command(*command, **options)
        if exit_status != 0:
            raise RuntimeError(f"{command} exited with status {exit_status}: {output}")
        return output

    def compile_program(self, source_path, *flags, links_libcuckoo=True):
        """Compiles a C file, by default from programs/, and returns the output's path."""
        source_path = PROGRAM_DIRECTORY / source_path
        path = self.directory / f"{source_path.stem}.bin"
        if links_libcuckoo:
            flags = [*flags, self.library_path, f"-Wl,-rpath,{self.library_path.parent}"]
        if not path.exists():
            self.check_command("cc", "-o", path, f"-I{self.prefix}/include", source_path, *flags)
        return path

    @contextlib.contextmanager
    def inject_fault(self, process, system_calls, injection, paths=()):
        """Applies strace's injection to system_calls of process; with paths, only to those."""
        tracer = self.start_command(
            *make_strace_command(system_calls, injection, paths), "-p", process.pid)

        def are_all_threads_traced():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                return all(f"TracerPid:\t{tracer.pid}\n" in path.read_text()
                           for path in Path(f"/proc/{process.pid}/task").glob("*/status"))

        try:
            wait_until(are_all_threads_traced, "strace to attach")
            yield
        finally:
            kill_process_group(tracer)

    def read_log_tails(self):
        return "\n".join(
            f"{path.stem}: {line[:400]}"
            for path in sorted(self.log_directory.glob("*.log"))
            for line in path.read_text(errors="replace").splitlines()[-LOG_TAIL_LINE_COUNT:])


def make_strace_command(system_calls, injection, paths=()):
    return ["strace", "-f", "-qq", "-o", os.devnull, "-e", f"trace={system_calls}",
            "-e", f"inject={system_calls}:{injection}", *(f"--trace-path={path}" for path in paths)]


def kill_process_group(process):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait(DEFAULT_TIMEOUT_S)
