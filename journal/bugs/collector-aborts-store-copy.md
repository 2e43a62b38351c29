# The collector aborted the uploads of a store's copy

**Found by** a review (by a model) of the assumptions about libraries.

**How it shows.** Each hourly collection restarted the old archives that `backup set-store` was copying, so one that needed over an hour never arrived.

**Cause.** An unfinished upload counts as abandoned by the time in its name, which a copy keeps.

**Fix.** The collector leaves the unfinished uploads of the copy's target until that is the current store.

**Test.** `TestCollectionAbortsNoUploadOfACopy`.
