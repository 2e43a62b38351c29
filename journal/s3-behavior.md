# Versioned buckets and failed reads

## Problem

A review (inherited figures) found three mismatches with S3. Each storage node overwrites `disks/CLUSTER/NODE` every second, which was 80% of all PUT requests. In a versioned MinIO bucket, three hours of
those versions raised a PUT from 3.7 to 14 ms. And one read that failed the SDK's three attempts ended a restore of millions of objects.

## Decisions

| Mismatch | Chosen | Rejected, without being built |
| --- | --- | --- |
| Versions of the disk key | The node deletes the object version that it read before its write. Ten writes in a versioned MinIO bucket then leave one version. | A lifecycle rule alone acts after a day, or 86,400 versions. A new key per write needs a listing per read, and leaves delete markers. |
| The rate of those writes | Unchanged | A longer interval widens the time in which an old copy of a disk passes for the current one. That protects commits, and is worth one PUT per node and second. |
| Other deleted objects in a versioned bucket | A documented lifecycle rule for noncurrent versions | Deleting by version ID would remove the protection for which an operator enables versioning. |
| Failed reads | `backup restore` and `backup verify` repeat a read for 2 minutes, once any read has succeeded | More SDK attempts share a retry quota, which 64 concurrent readers exhaust, and do not cover a body that ends before its first byte. Retries in nodes would delay their reports of an outage. |

Nothing here has run against Amazon S3 itself.
