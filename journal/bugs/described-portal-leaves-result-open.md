# A prepared statement returned values under the wrong columns after DDL

**Found by** an independent tester (a model) of the clients.

**How it showed.** A client described a portal, sent Flush, and kept that description. After DDL, the statement returned other columns in place of `0A000`.

**Cause.** The description was recorded on the portal's own copy of the statement, and so was that of its execution.

**Fix.** It is recorded on the statement. A utility statement keeps the copy, because the result of `FETCH` or `EXECUTE` may change.

**Sibling.** No execution fixed the result of an unnamed statement. Its next Bind now does, unless a retry can still replace earlier results.

**Cost.** One hash of the columns for each execution of an unnamed statement. It was not measured.

**Tests.** `TestDescribedPortalFixesTheResultOfItsStatement`, `TestDescribedFetchFollowsItsCursor`, test/bugs/clients/described_portal_leaves_result_type_open.

**Regression,** found by another independent tester (a model). A portal that was described during an open migration fixed the old columns, and every later execution got `0A000`.
After the first such error, a portal that is described itself now runs. Any other still fails, since its client may hold the old description. The first error remains,
because Describe does not wait. Tests: `TestPortalCanReplaceDescriptionFromMigration`, test/bugs/clients/portal_described_during_migration_keeps_failing.

**Second regression,** found by a third tester (a model). That portal also took the new parameter types, and stored a binary integer as a `real`. It now keeps the old types, and fails as in PostgreSQL.
A first version refused every such portal with a binary argument, which a fourth tester (a model) showed in described_portal_with_binary_argument_keeps_failing.
Tests: `TestDescribedPortalNeverReinterpretsBinaryArgument`, test/bugs/clients/described_portal_reinterprets_binary_argument.

**Third regression,** from a fifth tester (a model). The kept types could date from an open migration, and a binary argument of the new type then kept getting `22P03` (described_portal_keeps_type_from_before_migration).
Describe now [waits for the migration](text-argument-changes-type-after-ddl.md), which replaces the repairs of all three.

[A description that waits for the migration](text-argument-changes-type-after-ddl.md) has since replaced the mechanism that `TestPortalCanReplaceDescriptionFromMigration` tested, so that test no longer exists.
