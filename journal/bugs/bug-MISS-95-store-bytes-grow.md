# MISS-95: one store's traffic grows with the cluster

From 100 to 300 stores, the busiest store's bytes rise from 90,678 to 98,585 a second (simulated), because the store that maintains the placement map reads every store's report.
`ClusterGrowthTest` allows 5% of growth. It expects this miss, and fails above 14%. It is disabled in CI, because it takes 12 minutes. [Cluster growth](../cluster-growth.md) has the other costs.
