# An interrupted first base image leaves a gap

**Found by** a developer (a model), as a sibling of [a slow first image](slow-first-image-leaves-gap.md).

**How it shows.** The store is down for 45 s, after 13 minutes of a clone's first base image. The clone then has no history from its creation until after the outage.

**Cause.** A part fails after three attempts, which take seconds if the store refuses connections. That ends the image, and the next cannot read the expired first version.

**Fix.** From its third minute on, a long image repeats a failed part, or the completion of its S3 upload, for up to 10 minutes (`outageMiddleware`). It moves to newer versions meanwhile.
It gives up at once after an error that the SDK does not retry, or once the cluster writes to other stores.

**Cost.** The image keeps its worker, its buffers and its temporary files during the outage.

**Tests.** `TestLongImageOutlastsAnOutage`, test/bugs/backup/outage_during_first_image_leaves_gap.

## Open

The gap remains if such an image ends otherwise: its node stops, a directory store fails, or the store fails between the completion of the upload and its record in the manifest. The latest state is uploaded afterwards.
The spooled changes and the preserved rows are temporary files of one process. A fix has to make them durable, or keep the change log and the first version until the image is uploaded. Neither was tried.

The expected failure test/bugs/backup/restart_during_first_image_leaves_gap shows it.
