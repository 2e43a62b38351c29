# Privileges, and tagged fields in catalog records

**Problem.** `GRANT` and `REVOKE` were checked and then dropped, except for six bits on a schema ([the bug](bugs/revoke-is-not-recorded.md)). Roles will need real lists.
Catalog records were positional, and a decoder reported trailing bytes as corruption, so no release could add a field beside an older one.

| Where the lists live | Verdict |
| --- | --- |
| One record per list, like `pg_default_acl` and `pg_shdepend` | Rejected. Every drop would have to find them, and every first query would read more records. |
| A field in each object type, and one in `Column` | Rejected. Seven coders would change, each with its own flag or optional suffix, and `LIKE` would have to omit the columns' lists. |
| A list of scoped lists in the common header | Chosen. The scope is a kind, with a column ID or a creator. Default privileges are in the record of their schema, or of the database, and disappear with it. |

`CREATE OR REPLACE`, rewrites and renames already keep the header, so they needed no change. Items name roles by OID, and the owner has the same OID in every
database, so databases with one schema still have equal records and share plans, and a clone's grants name its own user.

**Tagged fields.** A record with any of them has the format byte 2, and starts with a list of tags and byte strings. Unknown tags stay in the header and are written again.
They come first because two record kinds already end in an optional suffix, which a trailing section would make ambiguous. A record without tagged fields keeps its bytes, so existing catalogs need no migration
and keep their hashes. A schema's six bits are converted when they are read.

**Compared with PostgreSQL 17** in `sqltest/testdata/ddl/access_lists`. The first version differed once: the grantor of default privileges in `public` is the creating role, not the schema's owner.
The order of items is visible, and follows PostgreSQL: a grant appends, and lists that come from default privileges are sorted by role.

**Regression,** from an independent tester (a model) that compared about 100 scripts with PostgreSQL 17 and 808e25a9. After `GRANT ALL ON t TO owner WITH GRANT OPTION`, `pg_dump` writes
`REVOKE ALL ON t FROM owner`, so the database could not restore its own dump (test/bugs/sql/dump_with_owner_grant_option_fails). An owner has every grant option anyway, so that one is no longer recorded.
Refusing it would have broken setup scripts that 808e25a9 accepts. A schema's default grant to the owner could not be revoked either, although that removes no privilege.

**Not built.** Only privileges on schemas are checked, so revoking any other from the owner still gives `0A000`.
