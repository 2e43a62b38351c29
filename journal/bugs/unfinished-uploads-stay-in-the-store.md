# Unfinished uploads kept a deleted database's bytes

**Found by** an independent tester (a model) of the backup, who saw 6 MB in a killed upload's `.tmp` file and 16 MB in the parts of an aborted S3 upload.

**Cause.** The collector saw only finished objects. It also first ran an hour after a node's start, so a node that restarted more often never collected.

**Fix.** The collector of the first shard deletes the cluster's temporary files and multipart uploads that are older than the restore window. The first
collection starts after a minute.

**Cost.** Nodes need `s3:ListBucketMultipartUploads` and `s3:AbortMultipartUpload`. Without them, the rest is collected, and each collection counts as failed.

**Tests.** `TestUnfinishedUploadsAreCollected`, and `TestUnfinishedUploadsInS3` against MinIO.
