# `txid_current()` could repeat on two query nodes

**Found by** a model's reading of an earlier fix. No run showed it.

**Cause.** The ID was the transaction's start time with 12 bits that each node drew at random. One pair of nodes in 4,096 drew the same.

**Options.** A version of the home range is unique, but costs a commit per transaction, and starts again from zero in a cluster that a backup is restored into. Query nodes have no numbers.

**Fix.** A node leases the 12 bits for a minute of ID times, in a record beside the database's advisory locks. Each lease of a tag starts where the last one ended, so no clock matters.
The ID is now allocated by the transaction's first call, as in PostgreSQL.

**Cost.** One commit per minute, query node and database that calls the function, also with the read-only password. The statement that needs it leaves its batch.

**Tests.** `TestTransactionIDsAreUniqueWhateverTheClocksShow`, which replaces the test of one node's IDs.
