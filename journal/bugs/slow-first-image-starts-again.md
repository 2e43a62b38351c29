# A slow first base image starts again

**Found by** a rerun (by a model) of the cases that CI omits.

**How it shows.** An idle clone of 100 MB on a link of 100 kB/s has no backup after 1.4 times its transfer time, and `backup restore` omits it with exit status 0. That was one run at
`063643c6`, without its control.

**Cause.** Unknown. The case is the test of [an earlier fix](base-image-outlasts-its-version.md), whose Go tests still pass. CI omits it, since it takes 24 minutes.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/operations/large_image_never_uploads.
