# A slow first base image leaves a gap

**Found by** an independent tester (a model).

**How it shows.** A clone whose first base image takes over 10 minutes has no history for that time, although the store is healthy throughout.

**Cause,** as read in the code. Only the image that closes a gap follows newer versions (`internal/backup/long_image.go`); a first image reads one version, and is dropped when that expires.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/backup/slow_first_image_leaves_gap.
