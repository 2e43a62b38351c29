# `txid_current()` could repeat on one node

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** `txid_current()` could repeat.

**Cause.** It was the start time and 12 bits of the process ID, of which 10 are equal on one node.

**Fix.** The time part increases strictly on each node, and the bits are [leased](transaction-id-repeats-on-two-nodes.md).

**Tests.** `TestTransactionIDsAreUniqueWhateverTheClocksShow`.
