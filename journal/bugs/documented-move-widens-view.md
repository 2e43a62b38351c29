# The documented move of a database widened a view

**Found by** an independent tester (a model).

**How it showed.** After `pg_dump --no-owner` and a load, a view of a restricted role returned the rows that a policy hid from that role.

**Cause.** The command predated roles, and gave every view and definer function to the database's owner.

**Fix.** The documented commands keep owners. A role stands for the former user during the load, and `REASSIGN OWNED` moves only its objects.

**Test.** test/bugs/roles/documented_move_widens_view runs the commands of docs/operations.md.
