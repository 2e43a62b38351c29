# Writes during a split count for its left side

**Found by** a script error of test/bugs/transactions/orphan_of_proposed_parent, whose database never split.

**How it showed.** A database got 400 KB while a new cluster made its first 16 splits. In 14 of 100 starts on a busy machine, its range reported under 2 KB and so stayed
whole with `--max-range-bytes 256KiB`. At `b8828e1` this happened in none of 48 starts, although the mechanism is the same.

**Cause.** Placement measures the right side about two commits before the split is applied, and the left side keeps the rest. The error is what was written meanwhile.

It became more frequent only by timing. The first splits began within 0.25 s of the cluster's readiness, when the script writes, in 8 of 15 starts, and in 1 of 15 at `b8828e1`.
With `db isolate` beside each of 600 such inserts, 12 databases stayed whole, and 11 at `b8828e1`.

**Attempt.** Measuring again at each retry left 8 of 100, and was undone. An exact size would have to be computed when the entry is applied, which changes replicated
state and its checksum.

**Fix.** The leader knows the size that the range will have after its proposed commands. If that differs from the size at the measurement by more than an eighth of `--max-range-bytes`,
it proposes no split, and placement measures again. The third attempt is unconditional, so that a range under steady writes splits too. None of 600 databases stayed whole. The log entry is unchanged.

**Limit.** The size remains an estimate: a smaller write, or one during the third attempt, counts for the left side. No row is affected, and a range only splits that much later or earlier.
The scripts that use ranges of 1 MiB or less still wait for the first splits before they write.

**Cost.** Up to two more measurements and commits for a split beside large writes, which are 32 MiB by default.

**Tests.** `TestSplitIsRefusedIfUnappliedWritesChangeTheSizeTooMuch`.
