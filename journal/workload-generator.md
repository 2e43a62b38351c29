# The workload generator

**Problem.** Latency figures need open-loop load with every answer checked, at 20,000 operations/s per tenant and over
thousands of tenants, from a generator whose own cost and delay stay out of the result.

**Checking under concurrency.** A model of each database behind a lock would serialize the load that it measures. A
recorded history needs memory per operation and a checker; `workload verify` does that at lower rates. Chosen: data for
which a bound is enough. Immutable values are computed from the database's name, so a row of another tenant is always
wrong. Every mutable value only increases, so two atomic counters bound it: increments acknowledged before the read, and
increments attempted before its end. A definite error lowers the upper bound again, so a throttled write that took
effect is caught. What this cannot see: write skew, and two increments that return the same value while others are in
flight (the final count catches the lost update).

**Connections.** Considered, not built: one global pool that evicts the least recently used connection. It puts
connection set-up into the tail of the app mix, in an amount that depends on the pool's size and not on the server.
Chosen: a fixed pool per active tenant, as apps have; only first queries, migrations and creations connect per operation.

**Timers.** An idle Go process waits in `epoll_wait`, whose timeout is in milliseconds, and that error would count as
latency. The dispatcher sleeps its last 2 ms in `select(2)`. Its lag is a row of every report: p50 0.10 ms and p99
0.17 ms at 2,000 arrivals/s.

**One range for the noisy test.** Names are hashed with a secret key, so the test cannot compute neighbors. Rejected: a
cluster flag that turns splitting off, because the split is what the test observes. Chosen: `POST /v1/locate`, and
trying names until enough fall in one range. The tenants are loaded slowly, because a fast load is itself hot and gets
the tenant isolated before the test starts. Each mode gets a new viral tenant for the same reason. With viral tenants
at random keys, the first isolation cut the range in two, and the second and third viral tenants started beside only 87
and 528 databases. They are now the first in key order, and the runaways the last.

**Schemas.** Every database has one column with a name of its own. Identical schemas would share catalogs and plans, and
a first query would never pay for compiling.
