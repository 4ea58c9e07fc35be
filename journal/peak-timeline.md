# Where the time goes at the peak

**Questions, written before the runs.** One machine holds about 8,000 singers, and has no network between its nodes.

1. At a fifth of the peak, with the whole peak's 700 new rooms a second, where does the time of each phase go, and what is the last machine waiting for? That needs 33 machines of 8 vCPUs.
2. Once a fifth has passed the checks of order, saving and admission: does the whole peak, on 300 mixer cores and one etcd group? That needs 153 such machines.

Six machines were started by mistake before the scripts were ready, and given back unused, for 0.7 core-hours.

The first fifth collapsed before its first fault, and its machines' tunnels were part of the cause. **Next question:** with 750 singers a machine instead of 1,030, on chosen machines, does the unchanged product get through a fifth, and where does its time go then? That needs 43 machines.

It did, but failed the checks of order and admission. **Next question:** does the same fifth pass them with the fixes of overload?

Two runs failed `admission`, and one of them `command_order`, each on one to three machines that lost over two cores to their hosts. **Next question:** does the fifth pass them with 516 singers a machine, which leaves room for that? That needs 63 machines.

It passed them, so the second question is next: the whole peak, on 203 machines with 770 singers each. At 516 a machine it would need 2,424 vCPUs, and a cluster has at most 2,048.
