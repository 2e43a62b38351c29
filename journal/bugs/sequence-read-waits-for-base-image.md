# A read of `last_value` waited for the upgrade's base image

**Found by** an independent tester (a model) of the core. No release had it.

**How it showed.** After the upgrade from b8828e1, `SELECT last_value FROM pg_sequences` took 20 s in a database of 20 MB on a link of 8 Mbit/s, also
with the read-only password.

**Cause.** The read [revokes another node's reservation](reserved-values-survive-reelection.md) by storing a new nonce. That write entered the change log, and
a logged change of an upgraded database is acknowledged only after its base image.

**Fix.** A write that changes only the nonce is not logged. It has no cost.

**Tests.** `TestReadOfAReservedSequenceLeavesNoChangeToUpload`, and test/bugs/backup/sequence_read_waits_for_upgrade_image.
