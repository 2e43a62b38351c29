# Many small backlogs exceeded the link

**Found by** its author in the code, and reproduced by an independent tester (a model).

**How it showed.** 24 databases each committed 800 kB over a link of 1 MB/s. 11 s later the store lacked the last commits of over half of them. 808e25a9 has this bug too.

**Cause.** A backlog of up to 1 MiB never waited, and one of up to 256 KiB did not count toward the link.

**Fix.** Backlogs count from 64 KiB on. They are exempt only while the node's other small ones take at most 4 s, so a large neighbor alone holds none of them.

**Tests.** test/bugs/backup/small_commits_of_many_databases_exceed_link.

**A sibling.** Backlogs of up to 64 KiB had no bound in total. 120 databases each committed 60 kB over a link of 250 kB/s, and the store lacked even the last commit 11 s later. A node now keeps their sum, which counts toward the same 4 s.
A database reports to it whenever its backlog doubles, with the size rounded up, so most commits only read one atomic counter. The tests are test/bugs/backup/exempt_backlogs_exceed_link and
`TestSinglePartBacklogsHoldCommitsOnceTheyExceedTheLinkTogether`.

**That bound stalled neighbors on a fast link**, as an independent tester (a model) found. Backlogs count uncompressed bytes, and compressible changes never make an object of the 8 KiB that measures the link, so the assumed 64 KiB/s stayed in force.
A node whose small backlogs reach half of the bound now uploads a probe of 64 KiB, at most once a minute. Measuring smaller objects was not built: at 40 ms per request, 1 KiB shows less than the assumed rate.

| One small writer beside five databases that each write 14 kB/s of repeated text, with 40 ms per request to the store; single runs | 808e25a9 | With the bound | With the probe |
| --- | --- | --- | --- |
| Commits over 100 ms in 16 s | 0 | 4 | 0 |
| Slowest commit | 65 ms | 1,444 ms | 41 ms |
| Slowest commit once the store stops answering | 44 ms | 3,013 ms | 27 ms |

The test is `TestCompressibleBacklogsStartARateProbe`.
