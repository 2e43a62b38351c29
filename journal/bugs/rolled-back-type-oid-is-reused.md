# The OID of a rolled-back type was reused

**Found by** an independent tester (a model).

**How it showed.** After a rolled-back `CREATE TYPE`, asyncpg stored the fields of the next composite type in each other's positions.

**Cause.** The OID counter is part of the catalog, and rolls back with it. Drivers cache codecs by OID. The OIDs of dropped temporary types were reused too.

**Options.** A counter outside the transaction is a new stored format, costs each DDL statement a commit, and gives a replay other OIDs than its client has seen.

**Fix.** A query node skips the OIDs that its sessions have rolled back, up to 2^20 at a time, and a session skips those of the temporary types that it has described. Another node can still allocate them.
So a session keeps hashes of the last 1,024 uncommitted types in its statement descriptions, and ends with `0A000` before it describes another definition under one of their OIDs.

**Cost.** That disconnection. A database that has rolled back DDL no longer shares its catalog and plans with equal ones. An OID that a client has only read from `pg_type` is not protected from other nodes.

**Tests.** `TestDiscardedTypeOIDIsNotReused`, `TestTypeOIDReusedByAnotherNodeEndsSession`, and test/bugs/clients/rolled_back_type_oid_is_reused.
