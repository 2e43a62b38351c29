# Roles and row-level security

## Problem

Policies were stored and never applied. In a sample of 33 generated apps, all keep their users apart with policies, and none could run (inherited figure).
The query path also has shortcuts that know no role: shared plans, storage-side patches, forwarded statements, replays, and reads that overlap a login.

## Decisions

**A plan belongs to one role.** The plan key already has the catalog's hash. With the role's OID and `row_security` added, both the policies and the outcome of every
privilege check are functions of the key. The binder therefore stores the first denial in the plan, and an execution tests one pointer. OIDs are allocated
deterministically, so tenants with one schema still share plans.

| Option | Why not |
| --- | --- |
| Key only plans with policies by role, and check a list of privileges at each execution, as PostgreSQL does | Name lookup depends on `USAGE`, so every plan depends on the role anyway. Each execution would walk access lists. |
| Fail while binding | PostgreSQL can prepare a statement that it will refuse. A pool that prepares as `authenticator` and executes as `anon` needs that. |

The price is one plan per role and statement. Sequences and functions are checked when they are called too, because defaults and DDL reach them without a plan.
These options were reasoned about, not built.

**The session stores the role's name.** It is an ordinary parameter, so `SET LOCAL`, savepoints, replays and forwarded statements carry it with no new code.
The name is resolved and authorized again in every version of the catalog. `SET ROLE` can then trust an outdated catalog and skip its round trip, because storage
verifies the catalog of the next statement. Storing an OID would have let a node that had missed a `REVOKE` grant the role for good. The difference from PostgreSQL is
that a revocation reaches sessions that have already set the role.

**A membership is stored in the granted role.** In the member's record, each `CREATE ROLE` would change its creator, and so wait for all open transactions.

**Passwords are outside the catalog.** Salts would give every tenant its own hash, and so its own plans. The database's header would survive restores for free, but it is
not transactional, and every login reads all of it. They are keys of a reserved index, under the role's name. Names rather than OIDs, because two branches of a restored
history give one OID to different roles. Restores and clones filter that index. The cost is a second request in a role's login.

**Policies use the planner's security levels.** `USING` becomes `Source.SecurityConditions`, and `WITH CHECK` a list on the mutation. A statement with policies is always
buffered: no patch, batch or forwarding.

## What the comparison with PostgreSQL found

The first run of `testdata/access` differed in five places. One was a hole: `CREATE OR REPLACE VIEW` found the existing view without a resolver, and so without the
check of its owner. The others were `LOGIN` of `CREATE USER`, `relforcerowsecurity`, the detail of a failed index build, and the order of two filters.

`ON CONFLICT DO UPDATE` checks the existing row before its `WHERE` clause, as the regression files of PostgreSQL's development branch require.

The login limits were keyed by user name, which had always been the database's name. A role name such as `authenticator` would have made tenants share a lock and a
failure budget, so they are keyed by database.

## Public apps and generated statements

The migrations of seven public Lovable apps, a convenience sample, ran on the template of `examples/row-security` with a stub of Supabase's storage schema. They leave 638 policies.
The same 55 statements fail on PostgreSQL 17.10 and here, and no other on either; two of the apps have no failure. A script then inserted up to two rows per table, and ran a count, a `DELETE` and a
`SELECT ... FOR UPDATE` on each relation as `anon`, as two users and as `service_role`. Of 2,232 outcomes (row counts or errors), 956 have rows and 2 differ. In both, PostgreSQL returns no row
because it folds the missing `UPDATE` policy to false, and we refuse a function of the `SELECT` policy. The first guess was `true OR f()`. That was wrong for these two, but is a difference
that would fail a working query, so it is fixed.

Every fourth seed of `test/differential` runs under policies. 30 such seeds, with 14,620 statements, showed two differences, both documented and now skipped: the order in `ON CONFLICT`, and
PostgreSQL's validation of a foreign key, which reports a violation for a parent row that `FORCE` hides.
