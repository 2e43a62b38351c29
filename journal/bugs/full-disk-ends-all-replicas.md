# One database could fill the disks of all replicas

**Found by** an independent tester (a model) of containment. On disks of 640 MiB, the eighth clone of a database of 40 MB ended all three
storage nodes. Ordinary inserts under a large budget did the same.

**Cause.** Copies obey no budget, budgets overcommit the disks, and only placement read the free space.

**Fix.** Each node samples its disk every 100 ms, and its heartbeats carry the level. Below 3 GiB, or 3/8 of a small disk, copies get status 507, and a database
that writes more than 1 MiB in 10 s gets `53100`, so light neighbors continue. Below 2 GiB, or a quarter, only deletions and drops pass.

The level of a range is that of a majority of its live voters. Using the fullest one would let a single disk that something else has filled stop
writes that two healthy replicas can serve. A large copy does need space on every voter, and since [the headroom](../disk-headroom.md) so does a heavy writer.

Another tester (a model) then filled a disk in two ways. A `TRUNCATE` exempted an insert of 64 KiB in its transaction; a drop now exempts at most 1 KiB of growth. And a `DELETE` copies
its rows to history after its commit; it now gets `53100` unless they fit twice into the home leader's free space above half of the reserve.

A third tester (a model) found that `TRUNCATE ... RESTART IDENTITY` of 147 tables exceeded that 1 KiB, because each sequence gets a new record. Each dropped span now
adds 32 bytes to the exemption. In a split database one such record was enough, since it counted as a staged row; it no longer does.

**Cost.** That much of each disk holds no data. A block that is open when the level changes, writes to a range other than home, or deletes too much, can get `53100` at `COMMIT`.

**Tests.** `TestNearlyFullDiskRefusesHeavyWritersFirst`, `TestOneFullDiskStopsOnlyHeavyWriters`, `TestTruncationRestartsSequencesOnFullDisk`, test/bugs/containment/copies_fill_disk, writes_fill_disk, truncate_bypasses_full_disk and delete_fills_low_disk.
