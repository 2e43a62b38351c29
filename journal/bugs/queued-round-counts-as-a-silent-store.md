# A round that queued behind an upload released the waiting commits

**Found by** an independent tester (a model) of the operator's tools. On a steady link of 2 MB/s with a queue of 0.75 s, a `COPY` of 80 MB was acknowledged after 6 s, and a lost cluster lacked 33 s of commits.

**Cause.** The store counted as silent once a round was 1 s late, and no commit waits for a silent store. A round makes two requests in sequence, and each waited in the link's queue.

**Fix.** A late round means silence only if no request has sent bytes or got a response for 5 s. A longer timeout for the round was rejected, since it would hold commits for longer in a real outage.

**Cost.** A store that goes silent during an upload holds commits for up to 5 s from then. A directory store records no progress, so its rounds still have 1 s.

**Test.** `TestLateRoundMeansASilentStoreOnlyWithoutProgress`.
