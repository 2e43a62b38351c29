# A search path gets the plan key of a role

**Found by** an independent tester (a model).

**How it shows.** The owner of one database sends a `search_path` that ends in the byte 0xFF and a role's OID. That role, in another database with an equal catalog, then runs the owner's plans, without policies or privilege checks.

**Cause.** The plan cache's key joined the search path and the role into one string, which was unambiguous only for valid UTF-8 without NUL. The session also derived that string separately from the inputs of the planner, so it did not follow the search path that DDL sets.

**Fix.** The compiler reads the key from the environment that it plans in, and compares the role and the list of schemas as separate fields. The keys of the other shared caches (syntax trees, query shapes, routines, plan variants, catalogs,
stored and printed expressions, regular expressions, passwords) were read, and have no such ambiguity.

**Cost.** One hash for each schema of the search path in a lookup.

**Tests.** test/bugs/roles/search_path_option_poisons_role_plan. `TestSharedPlansAreSeparatedByRoleAndSearchPath` guards the new key.
