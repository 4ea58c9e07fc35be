"""Real clusters, clients and faults, for tests/regression and the tools in tests/load."""
