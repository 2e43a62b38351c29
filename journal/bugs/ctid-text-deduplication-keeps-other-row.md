# A deduplication by the text of `ctid` keeps another row

**Found by** an independent tester (a model).

**How it shows.** A deduplication by the text of ctid deletes the first inserted row, which PostgreSQL keeps, with no error.

**Cause,** as read in the code. `ctid` follows the primary key, and the binder [recognizes its text](ctid-orders-by-key.md) only within one query level.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/sql/ctid_text_deduplication_keeps_other_row.
