# A refusal discards the cost of earlier statements

**Found by** an independent tester (a model).

**How it shows.** While a database's expensive statements are refused, its cheap statements on the same connections are not charged.

**Cause,** as read in the code. `Session.admitWork` (`internal/sql/budget.go`) makes a refusal free by discarding all of the meter's unreported cost, which includes up to 200 RU of earlier,
successful statements.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/containment/refusal_discards_cost_of_cheap_statements.
