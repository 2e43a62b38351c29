# Work that was left out of the release after 063643c6

Commit 2724e997 holds the tree of two submissions that CI refused, and e9e1f311 removes it. Their separate commits are not in this history.
Its journal directory has their designs and measurements.

| Kind | Content | State |
| --- | --- | --- |
| Features | `LISTEN` and `NOTIFY`, `vector`, `point`, `cube`, Snowball languages, concurrent index builds, `db import`, the drain of query nodes, scoped tokens, the audit log, a dashboard, a restructured manual | Left out |
| Speed | Send periods, changes to the query node's tail latency and background work, the split of the planner | Left out |
| Fixes | Those whose bugs exist at 063643c6 | Taken over one by one, each with a test; see their files in [bugs](bugs) |

The tree was removed whole because its fixes were interleaved with the features in 588 files, and it had no passing CI run.
