# A directory store hid read errors, and trusted unsynced files

**Found by** independent testers (models) of the backup. With an unreadable directory, `backup restore` returned a deleted database and old states, and exited with 0.
A 404 confirmed a deletion whose tombstone a power failure then removed.

**Cause.** The library's listing ignores every error. `writeMarker` returned if the file existed, although its writer had not synced the directory. An upload
did not sync the parents of a directory that another writer had just created.

**Fix.** The store lists directories itself, and only `ErrNotExist` means absence. Every marker and upload syncs its file and each directory up to the store's root.

**Cost.** Up to four more syncs per object, of directories that are usually clean.

**Tests.** `TestUnreadableDirectoryFailsARecovery`, test/bugs/backup/unreadable_directory_is_empty, test/bugs/backup/unsynced_tombstone_confirms_deletion.
