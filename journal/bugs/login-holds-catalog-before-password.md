# Logins without a password exhausted a node's memory

**Found by** independent testers (models) of containment.

**How it showed.** 250 connections that stalled after the startup message, for a database with a schema of 7 MB, took a query node
above 1.5 GiB. With the query node paused, the storage node queued the replies without a bound. 1,500 such logins delayed
neighbors by seconds.

**Cause.** A login read the whole catalog together with the header, free of charge, and each connection kept its own copy until the password arrived.

**Fix.** Storage stops reading a login's catalog at 64 KiB, and omits it. After the password, the sessions of one database load it
once per query node, and it is charged. A small catalog is no longer decoded before the password either.

**Cost.** The first login to a database with a larger catalog takes one more round trip on each query node. Early decoding had shown no gain.

**Tests.** In test/bugs: containment/login_catalog_memory, containment/login_replies_storage_memory and
containment/logins_delay_neighbors. `TestLargeCatalogIsReadOnlyAfterThePassword`.
