# Large jsonb input exceeded the node's memory

**Found by** an independent tester (a model).

**How it showed.** One database repeatedly cast an array of 6.6 MB to `jsonb`. A query node with `--memory 256MiB` reached 300 MiB.

**Cause.** The parser kept 32 bytes for each entry of an open container, outside the account.

**Fix.** It encodes each 256 elements of an open array at once, and reserves working memory as it advances.

**Cost.** A document needs about twice its size in its database's account, and 64 bytes for each member of its largest object. The elements of a long array are copied once more.
An HTTP request also holds 8 times its body. With `--memory 1GiB`, a parameter with 500,000 members (8.3 MB) therefore fits in the database's 128 MiB, and one with 550,000 (9.1 MB) gets `53200`; over the wire protocol, 600,000 fit.
The charges are estimates, and stay: without the parser's, the request with 600,000 members raised a node's resident memory by 115 MiB.

**Tests.** `TestJSONBInputIsCharged`, "concurrent jsonb input" in test/containment, and containment/jsonb_input_exceeds_node_memory.
