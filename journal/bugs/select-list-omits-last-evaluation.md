# A select list is not evaluated again when its set-returning function ends

**Found by** a model, from the manual's lists of differences and a comparison with PostgreSQL 17.

**How it shows.** `SELECT nextval('s'), generate_series(1, 2)` takes two values for each input row. PostgreSQL takes three, and discards the last row.

**Cause.** PostgreSQL evaluates both in one plan node, which learns of the set's end only during another evaluation. Here the select list follows the function's scan.

**Attempt, undone.** The scan evaluated the volatile targets once more at its end. That passed the case, and the number of calls was then compared with PostgreSQL 17 on 23 statements, of which 14 differ today.
A list that also nests a set-returning call in an expression gained a wrong call, which a second version avoided. That version corrected 13 statements, and broke four that are right today:
those with the set-returning call in `GROUP BY`, in a window's order, or in `ORDER BY` (two forms).

Excluding those clauses too was not tried, and may work. The change was left out because both rounds of comparison found new wrong calls, and because even a right one repeats the function's writes in programs that run on b8828e1.

**Test.** test/bugs/sql/select_list_omits_last_evaluation, expected to fail.
