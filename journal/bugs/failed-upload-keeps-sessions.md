# A suspension during an outage of the store ended no session

**Found by** an independent tester (a model) of the operator's tools. No release has it.

**How it showed.** The suspension took effect with 503, but idle sessions stayed open, also after a repetition.

**Cause.** The admin API returned the error of the upload before it ended the sessions. A restore in place did the same if the upload of its snapshot failed.

**Fix.** Both end the sessions whenever the change has taken effect.

**Tests.** `TestChangeEndsSessionsAlthoughItsUploadFails`, test/bugs/operations/suspension_in_store_outage_keeps_sessions.
