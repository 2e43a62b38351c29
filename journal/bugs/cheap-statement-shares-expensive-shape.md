# A cheap statement shares the shape of an expensive one

**Found by** an independent tester (a model).

**How it showed.** On the default budget, one runaway ORM query makes the same model's reads by primary key fail with `53400`. Under the default budget, one customer with many rows makes an
app's query fail for every other customer, although each of those calls costs a few RU.

**Cause.** While the debt lasts, the query node refuses a statement by its shape. `hashShape` in `internal/admission/classifier.go` covers only the first 1,024 bytes of
the text, and no argument. A refused statement never runs, so it cannot reset that shape's count.

**Fix.** `statementHistory` replaces the rule. Two expensive executions refuse only the same text with the same arguments. A shape covers 64 KiB of a text, and ignores the length
of lists. It is refused only after 32 expensive executions that have cost 5,000 RU more than its cheap ones. Each counts as at most 200 RU, because the expensive bucket decides on the rest.

**Cost.** A runaway whose arguments vary starts 32 times in each period of debt, instead of twice. After that its text is refused with cheap arguments too: only an execution could tell them apart.

**Replaced test.** `TestClassifierLearnsExpensiveShapesWhileTheyAreRefused` required the refusal of a shape after two executions, which is the bug.

**Tests.** `TestExpensiveStatementSparesOtherArgumentsAndOtherEndings`, `TestExpensiveArgumentSparesOtherArguments`, test/bugs/containment/long_query_prefix_refuses_key_reads and test/bugs/containment/expensive_argument_refuses_cheap_calls.
