# A node whose disk could not be read kept leading

**Found by** two independent testers (models) of replication. With reads of a table failing, every query of its rows got `XX000` with the
node's file path. With reads hanging, they got `57P03` or no answer for 45 s. `status` was clean.

**Cause.** Only log writes and the loop were measured, and Pebble reports a foreground I/O error only to the reader. A read that ran outside the
connection's goroutine also left the connection answering pings, so its sender waited even after a failover.

**Fix.** Pebble's filesystem is wrapped. A failed read is a failure of the engine, and its request is redirected. The age of the oldest running
read feeds the same three thresholds as a log write: slow, not serving after 1.5 s, and exit after 30 s. At the second, the node closes the
connections that it has accepted and redirects new requests. Two counters and a sample per tick bound that age without reading a clock.

**Cost.** Two atomic additions per read of a file. One bad sector now stops the node at its first read.

**Tests.** `TestFailedReadIsAnEngineFailure`, `TestStalledReadIsMeasured`, `TestStalledReadEndsLeadershipsAndThenTheNode`;
test/bugs/replication/unreadable_table_file, test/bugs/replication/{table_reads_hang,read_blocks_on_hung_disk}.
