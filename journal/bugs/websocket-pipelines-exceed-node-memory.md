# WebSocket pipelines exceeded the node's memory

**Found by** an independent tester (a model).

**How it showed.** WebSocket connections within the connection limits, each with a pipeline behind a waiting statement, took a query node beyond `--memory`.

**Cause.** A tunnel's read-ahead of up to 200 KiB, a connection's input buffer of 64 KiB and the output buffer of a blocked write had no charge.

**Fix.** A tunnel queues more than one chunk only with a reservation that leaves half of the database's and the node's limits free. An input buffer that has held over 16 KiB, and a full output buffer, are charged. An idle tunnel drops a charged buffer.

**Cost.** Without spare memory, a Close frame behind more than 16 KiB of a pipeline is noticed only when the session reaches it.

**Tests.** `TestTunnelWithoutAccountQueuesOneChunk`, `TestBuffersOfWaitingSessionsAreCharged`, and clients/websocket_pipelines_exceed_node_memory.
