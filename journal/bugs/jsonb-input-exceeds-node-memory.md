# Large jsonb input exceeded the node's memory

**Found by** an independent tester (a model).

**How it showed.** One database repeatedly cast an array of 6.6 MB to `jsonb`. A query node with `--memory 256MiB` reached 300 MiB.

**Cause.** The parser kept 32 bytes for each entry of an open container, outside the account.

**Fix.** It encodes each 256 elements of an open array at once, and reserves working memory as it advances.

**Cost.** A document needs about twice its size in its database's account, and 64 bytes for each member of its largest object. The elements of a long array are copied once more.
An HTTP request held 8 times its body meanwhile, so with `--memory 1GiB` a parameter of 9.1 MB got `53200`, where 063643c6 accepts 14.3 MB. It now returns all but 3 times its body once that is decoded.
Objects, arrays of small objects and strings then fit up to at least the same size as on 063643c6, in steps of about 1 MB.
The charges are estimates, and stay: without the parser's, the request with 600,000 members raised a node's resident memory by 115 MiB.

**Tests.** `TestJSONBInputIsCharged`, `TestDecodedRequestLeavesMemoryToItsParameter`, "concurrent jsonb input" in test/containment, and containment/jsonb_input_exceeds_node_memory.
