# Deployment defaults

## Problem

The operations manual had never been followed. It was then run on six fresh virtual machines from the release archive, with
the sample units under systemd: install, initialize, and back up and restore with `pg_dump` in both formats; then, while
pgbench sent 100 transactions/s, restart each storage node, add one, drain one, empty a disk and destroy one. None of 15,146
transactions failed, and the restored dumps were identical. The machines' first process was not systemd, so systemd ran in
its own PID and mount namespaces, and starting at boot was not tested.

## What failed, and the decisions

| Finding | Options | Decision |
| --- | --- | --- |
| The storage unit advertised the host name, which resolved to loopback, so no node started | Tell operators to edit the unit; take the first private address; take the source address of the route to `--join` | The route. It is right on a machine with several interfaces, and needs no setting. |
| The manual's restore failed with `53400` at 200,000 rows | Exempt restores; raise the burst in the example | The example. An exemption would be open to every tenant. |
| A load balancer had no health check on the port that it serves | | `/healthz` on both HTTP ports |
| `--join` without a port made a query node wait forever | | A usage error |
| No metric separated storage's latency from the query node's | | Histograms of storage requests and of log writes |
| A database that spends its budget on the query node is not among storage's hottest | A metric label per database; a log record | The log, once a minute. A label is unbounded. |

## Rotating the admin token

The generated token is part of the cluster's identity, which every node stores and which is immutable. Replacing it in the
system range would need every node to watch that range, and would fail while that range is down. A token file on each node needs
no coordination, is reloaded like the certificate, and can hold two tokens during a change. Its cost is that the operator
must distribute it.
