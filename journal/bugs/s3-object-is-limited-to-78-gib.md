# No object in S3 could exceed 78 GiB

**Found by** a review (by a model) of the assumptions about libraries. It was not run at that size.

**How it shows.** A larger base image fails at part 10,001 in every attempt, and so does the copy of such an archive by `backup set-store`.

**Cause.** A streamed upload had parts of 8 MiB, and S3 allows 10,000.

**Fix.** The part size follows from the expected size of an image, an import, a compaction or a copied object, and leaves room for four times as much.

**Cost.** An upload buffers three parts. Above 20 GiB, that is 0.12% of the expected size.

**Test.** `TestCopyOfALargeObjectFitsInThePartsOfAnUpload`.
