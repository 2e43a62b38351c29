# Compiled patterns and JSON escapes exceeded their charges

**Found by** an independent tester (a model) of containment. 120 patterns like `^[class]{250}$` took a query node of 1 GiB to 1,135 MiB, and three HTTP
results of 60 MB of control characters took it to 1,864 MiB.

**Cause.** Go's one-pass matcher copies a class into each instruction, while the cache weighed it once. The HTTP encoder grew its output sixfold
before the charge.

**Fix.** The weight includes the one-pass form, and a leading empty group prevents that form where it could exceed 1 MiB. The encoder measures a
value's escapes and reserves their space first.

**Cost.** Such patterns use Go's slower matchers. The encoder reads each text twice.

**Tests.** test/bugs/containment/regex_cache_memory and http_result_memory.
