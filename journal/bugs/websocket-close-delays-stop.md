# A WebSocket delayed the stop of its node

**Found by** an independent tester (a model) of the fixes to sessions, by reading.

**How it showed.** With one WebSocket client that was not reading, a query node took 5 s to stop.

**Cause.** The library waits that long for the peer's Close frame.

**Fix.** The transport gets a deadline of 500 ms first.

**Cost.** A slower client sees the transport close before its own Close frame is read.

**Tests.** `TestShutdownDoesNotAwaitAWebSocketThatIsNotRead`.
