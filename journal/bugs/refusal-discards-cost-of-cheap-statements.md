# A refusal discards the cost of earlier statements

**Found by** an independent tester (a model).

**How it showed.** While a database's expensive statements are refused, its cheap statements on the same connections are not charged.

**Cause.** `Session.admitWork` (`internal/sql/budget.go`) makes a refusal free by discarding all of the meter's unreported cost, which includes up to 200 RU of earlier,
successful statements.

**Fix.** `Meter.DiscardRefusedCost` discards only the work since the last statement that ran. Home also dropped up to 40 RU that arrived with the refusal of an expensive statement, and now charges them.

**Tests.** `TestRefusalKeepsTheCostOfEarlierStatements` and test/bugs/containment/refusal_discards_cost_of_cheap_statements.
