# HTTP parameters exceeded the node's memory

**Found by** an independent tester (a model).

**How it showed.** Four HTTP requests within the body limit took a query node about 50% beyond `--memory`.

**Cause.** A body is charged 8 times its size, but a short element of `params` or `queries` decoded to 30 times its size.

**Fix.** Parameters stay encoded until their query runs. A long list is first counted, limited to the protocol's 65,535, and charged. The decoding of a batch ends at an element without a query.

**Cost.** The JSON of a batch and of parameters is scanned up to three more times.

**Tests.** `TestShortElementsAreNotDecodedAtOnce`, `TestLongParameterListIsBound`, and clients/http_parameters_exceed_node_memory.
