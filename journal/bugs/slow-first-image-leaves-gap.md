# A slow first base image leaves a gap

**Found by** an independent tester (a model).

**How it shows.** A clone whose first base image takes over 10 minutes has no history for that time, although the store is healthy throughout.

**Cause,** as read in the code. Only the image that closes a gap follows newer versions (`internal/backup/long_image.go`); a first image reads one version, and is dropped when that expires.

**Open.** The image of an [idle database](slow-first-image-starts-again.md) now follows newer versions. For a written one, no fix has been tried. The segments of a long image are no state before its end, so
they would leave the same gap. A fix must keep the changes of that time, and the earlier value of each row that they change ahead of the image.

**Test.** The expected failure test/bugs/backup/slow_first_image_leaves_gap.
