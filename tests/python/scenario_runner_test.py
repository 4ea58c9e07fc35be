"""scripts/run-scenarios schedules every scenario, and fails those without a report."""

import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


class ScenarioRunnerTest(unittest.TestCase):
    def test_every_scenario_gets_a_row(self):
        with tempfile.TemporaryDirectory() as directory:
            result = subprocess.run(
                [sys.executable, "scripts/run-scenarios", "--harness", "/bin/true",
                 "--output-dir", directory],
                cwd=ROOT, capture_output=True, text=True)
        scenario_count = len(list(ROOT.glob("workloads/faults/*.toml")))
        self.assertEqual(result.stdout.count("No report"), scenario_count, result.stderr)
        self.assertEqual(result.returncode, 1)


if __name__ == "__main__":
    unittest.main()
