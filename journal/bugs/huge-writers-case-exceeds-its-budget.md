# The neighbor of huge writers exceeded its own budget

**Found by** an independent tester (a model). The test was wrong.

**How it showed.** In test/bugs/containment/huge_writers_starve_neighbor, the neighbor's last update got `53400` in 2 of 3 runs.

**Cause.** The case assumed that the default burst of 100,000 request units covers 16 writes of 4.5 MB. Each costs about 8,400, so it passed only if the writers delayed the neighbor enough for a refill.
Its control, without any writer, failed in the same way on 808e25a9 and 063643c6.

**Outcome.** The neighbor had a burst of 150,000 for a while, which a review found to be weaker than the default budget. The case has its form of 063643c6 again.
On three cores it passed 2 of 2 runs, and its control 5 of 5. That control failed with the binary of 063643c6 at its last update, so its margin is small.
