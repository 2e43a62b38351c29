# HTTP parameters exceed the node's memory

**Found by** an independent tester (a model).

**How it shows.** Four HTTP requests within the body limit take a query node about 50% beyond `--memory`.

**Cause,** as read in the code. `streamedBody.Read` (`internal/sqlhttp/exchange.go`) charges `decodedSizeFactor` = 8 bytes per byte of the body. `executeRequest` and `executeQuery`
(`internal/sqlhttp/request.go`) turn each 2 bytes "0," into a `json.RawMessage` and a `sql.Argument`, about 30 bytes per byte plus the garbage of the growing slice, before anything compares
the count with the statement's parameters.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/clients/http_parameters_exceed_node_memory.
