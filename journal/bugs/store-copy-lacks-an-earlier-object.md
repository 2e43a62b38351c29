# A snapshot was acknowledged in a copy of the store that lacked a part of its chain

**Found by** an independent tester (a model) of the backup. A copy that was made while the cluster ran had each node's last object, but not those of one earlier interval. A new snapshot got 201, and its restore 503.

**Cause.** A snapshot's request found its chain in the index, and never asked the store for those objects.

**Fix.** The request reads the size of each object of the chain. If one is absent or too short, and the index still names it afterwards, the store's identity is deleted. Every database is then uploaded again, since the
others may lack objects too, and the snapshot is taken again. A restore in place checks the state that it will replace in the same way. Only a database's last chain can cause this, so that older losses do not repeat it.

**Cost.** One request per extent since the last base image, 64 at a time: up to about 160 for a small database, and 32 more per MiB of its size.

**Limit.** Nothing looks for such a loss until a snapshot or a restore in place needs it. An earlier snapshot whose objects the copy lacks can be restored only after they are copied too.

**Tests.** `TestStoreThatLacksAnEarlierObjectGetsEveryDatabaseAgain`, test/bugs/backup/store_copy_with_hole_is_accepted.
