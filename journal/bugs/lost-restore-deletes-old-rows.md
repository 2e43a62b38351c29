# A restore that `range recover` lost left a split database without its old rows

**Found by** an independent tester (a model) of the repair tools.

**How it showed.** One replica of the home range was down during a restore in place, and the other two were then lost. After the recovery,
3,000 to 4,876 of 6,000 rows remained, although the replaced and the restored state both had all of them.

**Cause.** The survivor's header named the replaced incarnation, whose rows the other ranges had reclaimed right after the restore.

**Fix.** The home range starts that reclamation only once the nodes of all its replicas are live, and at the earliest after 10 s, in which
the failure detector notices a node that died just before. The wait ends with the history retention of 10 minutes, like that of a dropped table.
By then a dead node's replica has been replaced, unless no other node can take it. With three nodes, the survivor holds every range in its old state.

**Rejected.** Waiting without a limit: each restore during a node's outage would keep a whole copy on the disks that remain.
So a survivor that has been down for over 10 minutes without a replacement can still return to a state whose rows in other ranges are gone. That is the
part of a transaction that the manual allows after `--accept-data-loss`. Repeating the restore, `TRUNCATE` or `DROP` completes it.
The same holds if home keeps the restore, and the survivors of other ranges have missed it: in three runs, 1,194 to 2,389 of 6,000 rows remained, and a second restore returned all.

**Cost.** The replaced rows of a split database stay on disk for at least 10 s, and for up to 10 minutes while a node is down.

**Tests.** `TestReplacedRowsStayWhileAReplicaOfHomeIsDown`, and test/bugs/replication/lost_restore_empties_split_database.
