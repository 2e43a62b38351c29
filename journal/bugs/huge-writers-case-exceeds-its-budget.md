# The neighbor of huge writers exceeded its own budget

**Found by** an independent tester (a model). The test was wrong.

**How it showed.** In test/bugs/containment/huge_writers_starve_neighbor, the neighbor's last update got `53400` in 2 of 3 runs.

**Cause.** The case assumed that the default burst of 100,000 request units covers 16 writes of 4.5 MB. Each costs about 8,400, so it passed only if the writers delayed the neighbor enough for a refill.
Its control, without any writer, failed in the same way on 808e25a9 and 063643c6.

**Fix.** The neighbor has a burst of 150,000. It repeats the default autoscaling fields, which `burst_ru` alone sets to zero.
The workload and the bound of 5 s per update are unchanged. The case and its control then passed once each.
