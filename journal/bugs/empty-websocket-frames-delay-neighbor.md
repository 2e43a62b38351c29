# Empty WebSocket frames take a query node's processors

**Found by** an independent tester (a model).

**How it shows.** While 32 connections without a login send empty frames, a neighbor's point read takes hundreds of milliseconds.

**Cause.** Only a frame's payload reached the session, which paces and charges input. Pings, pongs and empty continuations had the same gap.

**Fix.** `frameLimiter` reads the bytes of a connection that its payload does not account for at 1 KiB/s, and counts a pong as 64 bytes. A session is charged 1 µs for each frame with payload.

**Cost.** After a burst of 16 KiB, a connection with more than about 14 pings a second, or with frames of under 3 bytes, is read slowly.

**Tests.** `TestOnlyFramesWithoutPayloadAreLimited` and test/bugs/containment/empty_websocket_frames_delay_neighbor.
