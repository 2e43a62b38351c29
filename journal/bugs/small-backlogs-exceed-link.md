# Many small backlogs exceeded the link

**Found by** its author in the code, and reproduced by an independent tester (a model).

**How it showed.** 24 databases each committed 800 kB over a link of 1 MB/s. 11 s later the store lacked the last commits of over half of them. 808e25a9 has this bug too.

**Cause.** A backlog of up to 1 MiB never waited, and one of up to 256 KiB did not count toward the link.

**Fix.** Backlogs count from 64 KiB on. They are exempt only while the node's other small ones take at most 4 s, so a large neighbor alone holds none of them.

**Tests.** test/bugs/backup/small_commits_of_many_databases_exceed_link.

**A sibling.** Backlogs of up to 64 KiB had no bound in total. 120 databases each committed 60 kB over a link of 250 kB/s, and the store lacked even the last commit 11 s later. A node now keeps their sum, which counts toward the same 4 s.
A database reports to it whenever its backlog doubles, with the size rounded up, so most commits only read one atomic counter. The tests are test/bugs/backup/exempt_backlogs_exceed_link and
`TestSinglePartBacklogsHoldCommitsOnceTheyExceedTheLinkTogether`.
