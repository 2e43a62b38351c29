# A key that repeats a volatile aggregate, argument or subquery ran again

**Found by** an independent tester (a model) of the clients.

**How it showed.** `SELECT sum(random()) ... ORDER BY sum(random())` returned unsorted rows, and with `DISTINCT` gave `42P10`. A view with `ORDER BY 1`,
`array_agg(random() ORDER BY random())` and a window over a volatile result column were unsorted too.

**Cause.** Each volatile aggregate, window call and set-returning call has its own register, each subquery its own pointer, and keys were compared by those.
An ordered aggregate evaluated its keys apart from its arguments, and only one window read a window's stored keys.

**Fix.** The binder compares a whole key with the result columns and earlier keys by definition, and drops the repeated calls. An aggregate sorts by the
value of its volatile argument, also for `DISTINCT` and `WITHIN GROUP`. Every operator above a window reads its stored keys.

**Cost.** A stored view with such a key now makes PostgreSQL's smaller number of calls. If a view of an earlier release is ordered by the second of two
identical volatile columns, its text does not say so, and it is sorted by the first.

**Tests.** `TestSQL/query/repeated_volatile_keys` and test/bugs/sql/order_by_repeats_volatile_select_item.

**Regression,** found by another independent tester (a model). `GROUP BY` matched only the first of two equal set-returning calls with a volatile argument, and the second ran
for each group. Every repetition now reads the key. Tests: `TestSQL/query/grouped_volatile_set_functions`, test/bugs/sql/grouped_set_function_multiplies_rows.

**Second regression,** from the same tester. The key of a window whose column nothing reads replaced every equal call of the select list. PostgreSQL removes such a window first.
The planner now records the unread columns of a subquery, view or `UNION ALL` in `FROM`, and shares only the keys of a used window. Every column of another set operation's operand, of an
`EXISTS` subquery, or of the `FROM` clause of a write counts as read. Tests: `TestSQL/query/unused_window_keys`, test/bugs/sql/unused_window_shares_volatile_calls.

The case counted calls with a permanent sequence, and failed in about one run of ten because a busy sequence can have gaps. It now uses a temporary one, and still fails without the fix.

## Window keys

A window key that repeated a set-returning call with a volatile argument ran again, and multiplied the rows. A third tester (a model) found this. The rule for group keys now covers window keys too.

A window that only a whole-row reference read counted as unused, so its volatile key ran again. Counting each such reference as a read was tried and undone: an unread one then merged independent calls
(test/bugs/sql/unread_whole_row_merges_volatile_calls). A reference now counts if it is read itself. Test: `TestSQL/query/shared_keys`.
