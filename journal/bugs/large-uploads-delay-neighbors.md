# Neighbors' large uploads kept small commits out of the backup

**Found by** an independent tester (a model) of the backup. Forty databases each stored 800 kB, on a link of 1 MB/s. A lost cluster then lacked 28 s of the tiny commits of twelve others.

**Cause.** A node wrote one shared object at a time, of up to 16 MiB, and all exports of changes had the same 16 workers, which waited for that writer.

**Fix.** Those workers give an export up once it has 64 KiB, or 256 KiB of log, and 16 others repeat it. Each group has its own writer, so the small extents get a connection of their own. The same case now lacks 2.9 s.

**Cost.** A large export reads its first page twice, and a round can write two objects. An optional base image above 64 KiB no longer goes with small changes, and waits for its own job.

**Limit.** Larger changes still share one writer, and first images above 1 MiB four workers. If the small extents alone exceed their share of the link, they are late too.

**Tests.** `TestLargeUploadsDelayNoSmallChange`, test/bugs/backup/neighbor_uploads_exceed_backup_lag.
