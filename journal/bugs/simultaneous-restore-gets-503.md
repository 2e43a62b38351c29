# The loser of two simultaneous restores gets 503

**Found by** an independent tester (a model).

**How it shows.** The loser of two simultaneous restores gets 503 "the outcome is unknown" instead of 409, with no fault.

**Cause,** as read in the code. `listRolePasswords` in `internal/tenant/role_passwords.go` opens the current incarnation and then reads it. If the other restore switches between the two, the
read gives `57P01`. Neither `RestoreDatabase` (`internal/tenant/restore.go`) nor `loadState` (`internal/kvclient/load.go`) converts that to `kv.ErrLoadAborted`, as `CloneDatabase` does, and
`admin.convertError` makes it a 503.

**Fix.** That read, now `rolepassword.listCurrent`, returns `kv.ErrLoadAborted` for a replaced incarnation, and `kv.ErrDatabaseNotFound` for a deleted database. Both precede the commit.

**Tests.** `TestRestoreLosesToOneThatSwitchesWhileItReadsThePasswords`, test/bugs/history/simultaneous_restore_gets_503.
