# A storage node without a backup store raised no alert

**Found by** an independent tester (a model) of the operator's tools. One of three nodes restarted without `--backup-url`. No alert fired, and a fleet restore lacked 2 minutes of 9 of 20 databases.

**Cause.** Such a node reports no lag, and `BackupBehind` looked only at the reported ones.

**Fix.** It also fires for a storage node that reports no lag while another does. The node keeps its leaderships, since a cluster that gets its first store passes through that state.

**Test.** deploy/alerts_test.yml.
