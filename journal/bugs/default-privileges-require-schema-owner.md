# Default privileges required the schema's owner

**Found by** an independent tester (a model).

**How it showed.** `ALTER DEFAULT PRIVILEGES IN SCHEMA` gave `42501` to a role that only creates tables there.

**Cause.** It resolved the schema as one that it alters.

**Fix.** It resolves the schema without the check of its owner.

**Test.** sqltest's access/revocation, and test/bugs/roles/default_privileges_require_schema_owner.
