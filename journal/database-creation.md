# The cost of creating a database

## Problem

The fleet created 5,150 databases per second, each with a login, six to nine DDL statements and 24 rows. The target is
10,000. One creation cost a query node 5.9 ms: 21% parsing, 20% DDL, 18% PBKDF2 and 13% planning three INSERTs.

## Options

| Option | Finding |
| --- | --- |
| Share the resulting catalog between apps that run the same text on the same catalog | Not built. Machine-written apps differ in a column or two, as the workload's do, so it would never hit. It would also have to replay each statement's locks, sequences and notices. |
| Parse and cache each statement of a script by itself, with its literals lifted | Kept. Parsing scripts fell from 21% of the query node's time to 6%. A syntax error anywhere must still run nothing, so all statements are parsed first, and after any failure the whole text gives the error. |
| No lock request for a table that the transaction created | Kept. Each new table, and each table that a foreign key or index touched again, cost a round trip: lock requests were three quarters of the time in storage calls. Nobody else can write such a table. |
| Share the trees of short stored expressions, such as `now()` | Kept. Parsing them was 4% of the query node's time. |
| One iterator for the keys of a schema change | Kept. A creation writes about 60 keys, just under the threshold of 64, so each cost a point lookup to find that it was absent: 42% of a storage node's time with 100,000 databases. The gain was not measured by itself. |
| A PBKDF2 loop without `crypto/hmac` | Not built. The compression function is only 40% of its time, but the gain is a tenth of a creation, for cryptographic code of our own. See [password-iterations.md](password-iterations.md). |

The three changes on the query node together, alternating with the old binary, with 2,000 databases on four cores for
all nodes:

| | Databases/s | Query node, ms each | Three storage nodes, ms each |
| --- | --- | --- | --- |
| Before | 394, 411, 436 | 6.1, 5.9, 5.4 | 3.2, 3.2, 2.9 |
| After | 727, 665, 557 | 3.2, 3.6, 4.2 | 1.8, 2.0, 2.5 |

What remains is flat: DDL, PBKDF2, and the plans of the INSERTs, which are keyed by the whole catalog and so are never
shared between different schemas.

## Memory on the storage node

After 10 million creations on one node, its live heap was 7.4 GB, and 0.3 GB after a restart. An active database has 2.2 KB of
state, which maintenance evicts 64 at a time. Each turn waited for the one before, and on a saturated node each contended
mutex cost it a scheduling delay, so eviction was slower than creation and the list grew with every pass. Turns now start on a
schedule. At 5,500 creations per second, the state had grown to 560 MB after a minute; now it stays between 290 and 430 MB. The
run to 10 million was not repeated.
