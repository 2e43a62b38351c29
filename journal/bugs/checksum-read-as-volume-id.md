# The log checkpoint of an unreleased build counts as a copy

**Found by** an independent tester (a model) of the fixes to recovery.

**How it showed.** A cluster of commit 6a02486 was upgraded on volumes with serial numbers. Each node logged that its directory was copied or restored, and two of
three nodes formed no majority for the 30 s of the test. Upgrades from b8828e1 and restarts passed.

**Cause.** d0a54a8 added the volume's ID to the checkpoint file within storage format 3. `recoverCheckpoint` reads the four checksum bytes of the shorter file as that ID.

**Not changed.** No release wrote that file, and the mistake is on the safe side: the node waits for its peers once, and deletes nothing.
