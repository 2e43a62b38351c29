# WebSocket pipelines exceed the node's memory

**Found by** an independent tester (a model).

**How it shows.** WebSocket connections within the connection limits, each with a pipeline behind a waiting statement, take a query node beyond `--memory`.

**Cause,** as read in the code. A tunnel (`forwardChunks`, `internal/sqlhttp/tunnel.go`) holds up to two queues of `maxQueuedSize` with the spare capacity of append, and the session another
64 KiB (`maxRetainedBufferSize`, `internal/pgwire/input.go`). None is charged, while `getMaxNodeConnectionCount` (`internal/sql/connection_limits.go`) assumes 48 KiB for a whole connection.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/clients/websocket_pipelines_exceed_node_memory.
