# Passwords and sequences did not wait for an upgraded database's image

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After an upgrade on a link of 1 MB/s, restored databases accepted a password that had been replaced 11 s before the loss, and lacked a `nextval` of that age.

**Cause.** Only a commit with writes [waited for the first image](commits-precede-an-unmeasured-upload.md).

**Fix.** The reply to every logged change asks for the wait. A change of settings waits at once, and that of a sequence at its transaction's commit.

**Cost.** Those requests take as long as the image. A change of settings gets 503 after 30 s.

**Limit.** A transaction that rolls back, or that only takes a value which another has reserved, does not wait. No restored row has such a value.

**Tests.** internal/backup/upgrade_test.go, and in test/bugs/backup: password_change_behind_upgrade_images_is_late and nextval_behind_upgrade_images_is_late.
