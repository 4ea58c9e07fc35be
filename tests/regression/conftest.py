"""The fixtures of the regression suite, which docs/development.md describes."""

import contextlib
from pathlib import Path

import pytest

from support.app import Device
from support.cluster import Cluster
from support.sandbox import Sandbox


def pytest_addoption(parser):
    parser.addoption("--prefix", type=Path, help="install prefix of the build under test")


def pytest_collection_modifyitems(items):
    for item in items:
        for marker in item.iter_markers("known_issue"):
            (bug_id,) = marker.args
            item.add_marker(pytest.mark.xfail(reason=bug_id, raises=AssertionError, strict=True))


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if report.failed and report.when != "teardown" and "sandbox" in item.funcargs:
        report.sections.append(("Process logs", item.funcargs["sandbox"].read_log_tails()))


@pytest.fixture(scope="session")
def prefix(request):
    path = request.config.getoption("prefix")
    if not path or not (path / "bin/cuckoo").is_file():
        pytest.exit(f"--prefix is {path}, but must be a directory with bin/cuckoo", returncode=4)
    return path.resolve()


@pytest.fixture
def sandbox(prefix):
    with contextlib.closing(Sandbox(prefix)) as new_sandbox:
        yield new_sandbox


@pytest.fixture
def new_cluster(sandbox):
    """A cluster that is not started, so that the test can choose its size and settings."""
    return Cluster(sandbox)


@pytest.fixture
def cluster(new_cluster):
    """One etcd member, three stores, three mixers and one coordinator."""
    return new_cluster.start()


@pytest.fixture
def room(cluster):
    return cluster.create_room()


@pytest.fixture
def device(cluster):
    return Device(cluster)
