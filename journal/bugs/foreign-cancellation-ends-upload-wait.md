# Another statement's timeout ended a commit's wait for its upload

**Found by** an independent tester (a model) of [that wait](commits-precede-an-unmeasured-upload.md).

**How it showed.** After an upgrade, a lost cluster lacked an update without a timeout that had been acknowledged 11 s earlier.

**Cause.** Any cancellation ended the wait with the commit's success, also that of another member of a hot row's batch, or the stop of the query node. A statement whose owner had failed did not wait at all.

**Fix.** A batch does not wait. Each member does, on its client's node, also after a fence. A session that is terminated in the wait ends with `40003`.

**Cost.** One request per member while such a wait applies, and three more fields in the reply to a forwarded statement.

**Tests.** internal/sql/hotrow/upload_test.go, `TestFencedCommitOfAChainOfFormat2IsAcknowledgedAfterItsUpload`, test/bugs/backup/foreign_cancellation_ends_upload_wait.
