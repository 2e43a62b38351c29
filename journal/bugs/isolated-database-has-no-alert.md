# An unavailable isolated database raised no alert

**Found by** an independent tester (a model) of the operator's tools.

**Cause.** `DatabasesUnavailable` sums the hash width of the led ranges, which is zero for a range within one database.

**Fix.** Each node also exports the sum of hash(end) - hash(start) over its led ranges. The cluster's total is zero only if the ranges leave no gap, and a second rule of
the same alert fires on a constant other value. Alerting on leaderless replicas was rejected: it misses a range whose nodes are all down, and fires for a node that is only cut off.

**Cost.** Operators must load the new `deploy/alerts.yml`.

**Tests.** `deploy/alerts_test.yml`; test/bugs/operations/unavailable_isolated_database_has_no_alert, which now evaluates both metrics and requires a silent alert before the failure.
