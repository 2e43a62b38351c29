# A truncated object did not count as damage

**Found by** two independent testers (models).

**How it showed.** A truncated object that only an old snapshot needed made `backup restore` omit the whole database, although `backup verify` exited with 0.
Once `--timestamp` read the [latest role passwords](restores-lack-rule-for-role-passwords.md), so did one with only later changes. No release has that second failure.

**Cause.** `rangeReader` returned `io.EOF` for a short object, or S3's status 416. Its callers take only a missing or malformed object for damage, and any other error for a failure of the store.

**Fix.** `rangeReader` returns `codec.ErrMalformed` if a request within the expected size gets 416, or ends regularly without a byte. A broken connection is still no damage.
`FindLostTail` now also accepts a manifest segment that was truncated to nothing as lost.

**Tests.** `TestTruncatedObjectIsDamaged` and `TestBrokenConnectionIsNoDamage`. In test/bugs, backup/truncated_snapshot_object_fails_restore and backup/truncated_later_object_fails_timestamp_restore.
