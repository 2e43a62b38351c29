# A whole cluster in virtual time

## Problem

The storage simulation had found 2 of 360 bugs (inherited). It imports no SQL, placement or node wiring, and stubs the backup's commit waits. The
reproductions on real processes each cover one known history, need root, and depend on the machine's speed.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Scheduler | `testing/synctest`, which runs unchanged code. The order of goroutines is not fixed, so the storage simulation stays for exact replay. | Extending the seeded scheduler would need every goroutine of SQL, `net/http`, memberlist and Pebble. A patched runtime would tie `make test` to one Go release. Neither was built. |
| Isolation | One child process per seed | Several bubbles in one process cannot share pooled channels, and each would have to end every goroutine. |
| Clock | The bubble first sleeps until the origin of `clock.System`. Replication and concurrency control get a clock per process, which a pause stops. | Replacing the global clock would have touched about 80 uses. |
| Backup store | `gofakes3` behind the simulated sockets, so the production S3 client and its timeouts run. The SDK took 13% of one profile. | A fake of the internal bucket interface, which two redesigns were changing at the time |
| Crash | Close the sockets, then clone Pebble's crashable filesystem. The old goroutines continue on the detached copy. | Go cannot kill a goroutine. |
| Thresholds | `invariants.VaryValue`, which is a constant without the build tag | Variables or configuration fields on the data path |

Production sockets are unwrapped. The only change on the data path is that an RPC socket calls its connection through an interface; that was not measured.
The nodes' `math/rand` is not seeded.

Four waits stopped the virtual time: three `sync.Once` values (the HTTP login, the prefetch of extents, the fence of a forwarded statement) and the mutex of the range ID allocator.
They now use `idlesync`. pgconn's `CopyFrom` did too, so the workload's client sends `COPY` itself.

## Speed

On one core, a seed takes 2 to 13 s for `TestTransactions`, 7 to 12 s for `TestClusterRestore` and about 12 s for `TestClientHistory`. Each covers one to a few virtual minutes. The six default seeds took
23 s on two cores. Two virtual hours of `TestBackupRetention` took 84 s on a shared core. The prototype's 15 minutes in 83 ms (inherited) had no Raft, gossip or backup.

## Reverted fixes

Random runs found 10 of the 18 bugs that were tried.

Each fix was disabled by a switch in a scratch copy, since the original commits no longer revert. Three seeds ran at a time, until the first failure or for 8 to 40 s. The unchanged code showed none of these failures.
The workloads were written, and in part extended, after reading these bug files, so the table does not predict the rate for unknown bugs. The recovery rows precede the durable recovery plan.

| Area | Bug in bugs/ | Failed seeds | What failed |
| --- | --- | --- | --- |
| Backup | snapshot-acknowledged-before-its-upload | 2 of 4 | An acknowledged snapshot was missing after the restore. |
| Backup | restore-revives-a-deleted-database, the record of a deleted absent name | 2 of 3 | The database returned. |
| Backup | The same, only the check at creation | 0 of 5 | |
| Backup | missing-object-is-not-reported | 2 of 5 | The restore silently lacked the last commits. Two earlier switches left the manifest in use, and failed in none of 42 runs. |
| Backup | fleet-restore-fills-snapshot-with-older-state | 0 of 20 | |
| Backup | No bug file: a deletion that does not wait for its tombstone | 2 of 3 | The database returned. |
| Recovery | recovery-revives-deleted-database | 2 of 3 | The database returned. |
| Recovery | recovery-reissues-versions-and-ids, the gap in the backup | 2 of 3 | Restores mixed lost and later commits. |
| Recovery | The same, the ID sequences | 0 of 6 | |
| Recovery | open-block-survives-recovery | 2 of 3 | One block read two states. |
| Locks | unlock-before-commit-skips-lease-check | 1 of 4 | Two holders inserted one number. |
| Locks | block-without-locks-keeps-old-snapshot | 1 of 9 | A read after an advisory lock missed an acknowledged row. |
| Locks | token-without-its-locks | 0 of 10 | |
| Locks | blind-update-at-a-deposed-leader | 0 of 16 | |
| Locks | conditions-after-a-loss-of-locks | 0 of 18 | |
| Locks | deferred-patch-reorders-sequence-values | 0 of 16, then 0 of 11 with a workload for it | |
| Locks | handler-catches-serializability-wait | 0 of 11 | |
| Replay | replay-repeats-outdated-values | 2 of 3 | A row had a lower serial ID than one that it had read. |
| Replay | failed-replay-ends-block | 2 of 3 | A failed block accepted a statement. |
| Replay | restart-keeps-outdated-sequence-values | 0 of 18 | No client awaits a `Flush`. |
| Replay | replay-reacquires-revoked-advisory-lock | 0 of 15 | |

## Finds in the current code

- After one inverted byte in a table, Pebble's statistics collector restarted itself without a delay, which would occupy a core until the repair. The virtual time stopped in two seeds. The engine now delays those retries.
- A query node's peer connections ignored its configured highest version. Only tests set that.

Wrong guesses:

- A corrupt table seemed to escape the scrubber. The fault had removed the progress file without syncing the directory, so no pass ran.
- A restore seemed to revive a deleted database. `range recover` had lost the creation of the name's third database, which nobody deleted, so the backup rightly returned it.
- The first restore check required a report without failures. The manifest can name a database whose first upload is lost with the cluster. The model now decides whether it may be absent.

## Not covered

CPU overload, the event loop, TLS, flow control, clock skew, directory stores, the bandwidth of the store's link and therefore the 10 s bound on lag, restores at a timestamp, the `abandon` and `moved` methods of a store change,
and binaries of different releases. An upgrade changes only the supported version.
