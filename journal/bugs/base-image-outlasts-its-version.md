# A base image that took over 10 minutes never finished

**Found by** an independent tester (a model) of the operator's tools, after the manual had admitted the limit. An idle clone of 100 MB on a link of 100 kB/s started its image again every 15 minutes, and `backup restore` omitted it.

**Cause.** An upload had 15 minutes. An image also reads one version, which expires after 10 minutes if its range is written.

**Fix.** An upload may take half of the restore window. If its version expires, the database has a gap. The image that closes a gap moves to a newer version every 2 minutes, and collects the changes in between
in a temporary file. Both go to one archive, as an image and an extent that meet at an empty change, so the format is the same and no restore can select the image alone.

Spooling the whole image was rejected: it needs the database's size on a local disk, and the later changes still expire. Pinning the history would hold it on every replica of every neighbor.

**Cost.** The first attempt, of about 10 minutes, is wasted. The time of such an image is a gap.

**Tests.** `TestImageOutlastsTheHistoryOfItsFirstVersion`, `TestUploadMayTakeHalfOfTheWindow`, test/bugs/operations/large_image_never_uploads.
