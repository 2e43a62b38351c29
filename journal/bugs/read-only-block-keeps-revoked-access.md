# A `READ ONLY` block keeps revoked access

**Found by** an independent tester (a model).

**How it shows.** An open `READ ONLY` block ignores a later `REVOKE`, policy or end of a membership. PostgreSQL applies those to the block's next statement. The block sees only the rows of its snapshot, from before the change.

**Cause.** Privileges and policies are part of the catalog, which such a block keeps from its first query so that a dump outlives any DDL.

**Open.** No fix has been tried. It would have to authorize each statement under the latest catalog while it reads under the old one. `pg_terminate_backend` ends such a block.

**Test.** The expected failure test/bugs/roles/read_only_block_keeps_revoked_access.
