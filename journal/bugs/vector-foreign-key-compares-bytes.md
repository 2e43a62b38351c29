# A foreign key from `vector` to `halfvec` admitted orphans

**Found by** an independent tester (a model) of the new types.

**How it shows.** A `vector` column that referenced a `halfvec` key accepted `[1]` if the parent had `[0,1.875]`, and refused `[-1,1]` although the parent had it.

**Cause.** Both types had one `Family`, which promises one representation, so the foreign key applied no cast and read 32-bit elements as 16-bit ones.

**Fix.** `halfvec` has its own family. That also replaces a special case in the comparison of records.

**Test.** internal/sql/sqltest/testdata/types/mixed_extension_types.
