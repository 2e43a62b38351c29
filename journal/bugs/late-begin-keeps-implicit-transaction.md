# A block that began after a final statement kept its snapshot, and took no locks

**Found by** an independent tester (a model) of `COPY` and streamed results. b8828e1 has the bug too.

**How it showed.** After one query such as `SELECT 1; DEALLOCATE ALL; BEGIN`, or a result over 64 KiB followed by `BEGIN`, the block's later statements missed acknowledged commits, also under an advisory lock.
Another insert of its key, or `CREATE INDEX`, did not wait, and its `COMMIT` got `40001`.

**Cause.** `BEGIN` makes an implicit transaction interactive by executing it again. If an earlier statement could not be undone, the storage transaction stayed as it was.

**Fix.** If the transaction has not written or locked a stored row, `BEGIN` converts it in place. It continues as a [block that has lost its locks](block-without-locks-keeps-old-snapshot.md): its next read validates the earlier ones, and locks them.

**Cost.** Such a block delays writers, as others do. It cannot be replayed. If its earlier reads have changed and it holds an advisory or a table lock, its next read gets `40001` in place of an old snapshot.

**With writes.** A transaction that had written at first locked only its reads, so its `COMMIT` got `40001` if another committed one of its keys (test/bugs/clients/late_block_with_writes_gets_40001).
`BEGIN` now derives the locks from the write buffer, and takes them as after a leader's crash, which verifies the reads and conditions again. It can therefore wait, and gives `40001` for a conflict that has committed before it.
A tester (a model) found that it still did not send the locks of its catalog reads, so DDL did not wait and `COMMIT` got `40001`. That now takes one more request.

**Tests.** Those of internal/sql/late_begin_test.go.
