"""Runs the `sh` blocks of docs/tutorial.md in one shell, and checks the take that they share."""

import os
import re
import signal
import subprocess
import tempfile
import unittest
import wave
from contextlib import suppress
from pathlib import Path

import numpy

SOURCE_DIRECTORY = Path(__file__).parents[2]
SCRIPT_TIMEOUT_S = 120
SAMPLE_RATE = 48000


def read_tutorial_script() -> str:
    """Returns the commands, with a request for the share page before the cluster stops."""
    page = (SOURCE_DIRECTORY / "docs/tutorial.md").read_text()
    *blocks, stop_block = re.findall(r"^```sh\n(.*?)^```$", page, re.MULTILINE | re.DOTALL)
    return "".join([*blocks, 'curl -fsS "$share_url" -o "$work/share.html"\n', stop_block])


def install_programs(prefix: Path) -> dict[str, str]:
    """Stands in for the Debian package, and returns the environment that finds its files."""
    subprocess.run(["cmake", "--install", os.environ["LIBCUCKOO_BUILD_DIRECTORY"],
                    "--prefix", prefix], check=True)
    (package_file,) = prefix.rglob("cuckoo.pc")
    program_directory = Path(os.environ["CUCKOO_PROGRAM"]).parent
    return {**os.environ, "PATH": f"{program_directory}:{os.environ['PATH']}",
            "PKG_CONFIG_PATH": str(package_file.parent),
            "LD_LIBRARY_PATH": str(package_file.parents[1])}


def run_script(script: str, environment: dict[str, str]) -> int:
    """Returns the exit status, and kills the background jobs that a failed script leaves."""
    with subprocess.Popen(["bash", "-euo", "pipefail", "-c", script], cwd=SOURCE_DIRECTORY,
                          env=environment, start_new_session=True) as shell:
        try:
            return shell.wait(SCRIPT_TIMEOUT_S)
        finally:
            with suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)


def read_samples(path: Path) -> numpy.ndarray:
    with wave.open(str(path)) as audio:
        return numpy.frombuffer(audio.readframes(audio.getnframes()), "<i2")


class TutorialTest(unittest.TestCase):
    def test_commands_share_a_take_of_two_singers(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        environment = {**install_programs(directory / "prefix"), "TMPDIR": str(directory)}

        self.assertEqual(run_script(read_tutorial_script(), environment), 0)

        (work_directory,) = directory.glob("tmp.*")
        self.assertIn("<audio", (work_directory / "share.html").read_text())
        mix = read_samples(work_directory / "mix.wav")
        self.assertGreaterEqual(len(mix), 3 * SAMPLE_RATE)
        numpy.testing.assert_array_equal(mix, read_samples(work_directory / "take/mix.wav"))
        tone = read_samples(work_directory / "take/Ana.wav")
        peak_hz = numpy.abs(numpy.fft.rfft(tone)).argmax() * SAMPLE_RATE / len(tone)
        self.assertAlmostEqual(peak_hz, 440, delta=5)
        self.assertGreater(read_samples(work_directory / "take/Ben.wav").max(), 1000)


if __name__ == "__main__":
    unittest.main()
