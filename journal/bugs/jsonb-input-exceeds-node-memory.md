# Large jsonb input exceeded the node's memory

**Found by** an independent tester (a model).

**How it showed.** One database repeatedly cast an array of 6.6 MB to `jsonb`. A query node with `--memory 256MiB` reached 300 MiB.

**Cause.** The parser kept 32 bytes for each entry of an open container, outside the account.

**Fix.** It encodes each 256 elements of an open array at once, and reserves working memory as it advances.

**Cost.** A document needs about twice its size in its database's account, and 64 bytes for each member of its largest object. The elements of a long array are copied once more.

**Tests.** `TestJSONBInputIsCharged`, "concurrent jsonb input" in test/containment, and containment/jsonb_input_exceeds_node_memory.
