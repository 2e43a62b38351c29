# `COPY` committed at the end-of-data marker

**Found by** an independent tester (a model) of clients and protocols. The input had the line `\.`, the client then sent CopyFail, and the rows
were stored.

**Cause.** The reader reported the end of the input at the marker, without waiting for CopyDone.

**Fix.** It discards input until CopyDone or an error, as PostgreSQL does.

**Cost.** None.

**Tests.** `TestCopyMessages`, test/bugs/clients/copy_commits_before_copy_done.
