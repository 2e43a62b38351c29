# Large jsonb input exceeds the node's memory

**Found by** an independent tester (a model). 063643c6 has it too.

**How it shows.** One database repeatedly casts an array of 6.6 MB to `jsonb` beside a busy neighbor. A query node with `--memory 256MiB` reaches 290 to 300 MiB.

**Cause,** not confirmed. The input function allocates outside the database's account, and the watchdog sees that only after a collection.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/containment/jsonb_input_exceeds_node_memory.
